package io.homeward.shard.leader.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.client.ExtentCatalogClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the region that holds an extent. New objects share few extents, so the answers are cached
 * briefly. An event must not wait for another shard's election, so without a timely answer it names
 * the home region, where all bytes arrive.
 */
final class ExtentRegions {
  private static final Duration CACHE_DURATION = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final ExtentCatalogClient catalog;
  private final String homeRegion;
  private final Map<Long, CompletableFuture<String>> regionsByExtentId = new HashMap<>();
  private final Map<Long, CompletableFuture<String>> unsentLookups = new HashMap<>();

  ExtentRegions(Scheduler scheduler, ExtentCatalogClient catalog, String homeRegion) {
    this.scheduler = scheduler;
    this.catalog = catalog;
    this.homeRegion = homeRegion;
  }

  /** Never fails. {@code extentId} is 0 for an event without bytes. */
  CompletableFuture<String> findRegion(long extentId) {
    return extentId == 0
        ? completedFuture(homeRegion)
        : regionsByExtentId.computeIfAbsent(extentId, this::queueLookup);
  }

  private CompletableFuture<String> queueLookup(long extentId) {
    if (unsentLookups.isEmpty()) {
      scheduler.execute(this::sendLookups);
    }
    var region = new CompletableFuture<String>();
    unsentLookups.put(extentId, region);
    return region;
  }

  private void sendLookups() {
    Map<Long, CompletableFuture<String>> lookups = new TreeMap<>(unsentLookups);
    unsentLookups.clear();
    Runnable useHomeRegion = () -> lookups.values().forEach(region -> region.complete(homeRegion));
    scheduler.schedule(TIMEOUT, useHomeRegion);
    scheduler.schedule(CACHE_DURATION, () -> lookups.keySet().forEach(regionsByExtentId::remove));
    // One call per shard, so that a silent shard affects only its own extents.
    for (List<Long> extentIds : ExtentIds.groupByShard(lookups.keySet()).values()) {
      catalog
          .locateForRead(extentIds)
          .thenAccept(
              locations -> {
                Map<Long, ExtentLocation> found =
                    Maps.uniqueIndex(locations, ExtentLocation::getExtentId);
                for (long extentId : extentIds) {
                  ExtentLocation location = found.get(extentId);
                  Objects.requireNonNull(lookups.get(extentId))
                      .complete(location == null ? homeRegion : location.getRegion());
                }
              });
    }
  }
}

package io.homeward.cluster.view;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A restored map with one region may be older than the regions that witnessed later commits. */
public final class RegionDiscovery {
  /** Covers another region's next heartbeat, its offer of the map, and the gossip at home. */
  private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(4);

  private RegionDiscovery() {}

  /** Returns the map that names the witnesses of a resume, on {@code scheduler}. */
  public static CompletableFuture<ClusterSnapshot> awaitSnapshot(
      Supplier<ClusterSnapshot> getSnapshot, Scheduler scheduler) {
    ClusterSnapshot snapshot = getSnapshot.get();
    return snapshot.getRegionNames().size() > 1
        ? CompletableFuture.completedFuture(snapshot)
        : Futures.sleep(scheduler, CONTACT_TIMEOUT).thenApply(_ -> getSnapshot.get());
  }
}

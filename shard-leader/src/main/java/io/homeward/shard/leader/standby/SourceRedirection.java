package io.homeward.shard.leader.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.UnexpectedFailures;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.StandbyQuery;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.client.standby.ObsoleteSources;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.leader.bucket.MapDrivenTask;
import io.homeward.shard.state.ShardQueries;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cycles through the awaited rows of a shard's standbys, and redirects those with {@link
 * ObsoleteSources}. Only a promoted primary ever changes the fragments of a version.
 */
final class SourceRedirection {
  private static final Logger LOG = LoggerFactory.getLogger(SourceRedirection.class);
  private static final Duration PAGE_INTERVAL = Duration.ofMillis(50);

  /** Follows a step that has redirected nothing. */
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(2);

  private static final int PAGE_ROW_COUNT = 2000;

  private final String homeRegion;
  private final ReplicatedGroup<?, ?> group;
  private final IndexRouter router;
  private final ExtentCatalogClient catalog;
  private final Map<Long, Long> lastNumbersByStandbyId = new HashMap<>();

  private SourceRedirection(String homeRegion, ShardLoop loop, ReplicatedGroup<?, ?> group) {
    this.homeRegion = homeRegion;
    this.group = group;
    router = loop.router();
    catalog = loop.createCatalogClient();
  }

  static Cancellable start(String homeRegion, ShardLoop loop, ReplicatedGroup<?, ?> group) {
    return new MapDrivenTask(
        loop.router(), PAGE_INTERVAL, new SourceRedirection(homeRegion, loop, group)::runStep);
  }

  private CompletableFuture<Boolean> runStep(ClusterSnapshot snapshot) {
    List<Bucket> primaries =
        Standbys.listPrimaries(snapshot, homeRegion).stream()
            .filter(Standbys::isPromoted)
            .filter(primary -> !primary.getSettings().getStandby().hasAbandonment())
            .filter(primary -> !snapshot.isRegionLost(primary.getHomeRegion()))
            .toList();
    lastNumbersByStandbyId
        .keySet()
        .retainAll(
            primaries.stream().map(SourceRedirection::getStandbyId).collect(Collectors.toSet()));
    if (primaries.isEmpty() || snapshot.featureVersion() < FeatureVersion.V5) {
      return completedFuture(false);
    }
    return Futures.collectAll(primaries.stream().map(this::redirectNextPage).toList())
        .thenCompose(
            results ->
                results.contains(true)
                    ? completedFuture(null)
                    : Futures.sleep(router.getScheduler(), IDLE_INTERVAL))
        .thenApply(_ -> true);
  }

  /** Returns whether it has redirected a row. A page that fails is repeated in the next cycle. */
  private CompletableFuture<Boolean> redirectNextPage(Bucket primary) {
    long standbyId = getStandbyId(primary);
    var request = StandbyQuery.newBuilder().setBucketId(standbyId);
    request
        .getAwaitedPageBuilder()
        .setAfterNumber(lastNumbersByStandbyId.getOrDefault(standbyId, 0L))
        .setMaxRowCount(PAGE_ROW_COUNT);
    Query query = Query.newBuilder().setStandby(request).build();
    return group
        .readInBackground(
            ReadSize.MANY_ROWS,
            store -> ShardQueries.runQuery(store, query).getStandby().getAwaitedPage())
        .thenCompose(
            page -> {
              lastNumbersByStandbyId.put(
                  standbyId, page.getHasMore() ? page.getRowsList().getLast().getNumber() : 0);
              return new ObsoleteSources(router, catalog, primary).redirectRows(page.getRowsList());
            })
        .exceptionally(
            failure -> {
              UnexpectedFailures.report(failure);
              LOG.debug("Failed to check the awaited rows of standbyId={}", standbyId, failure);
              return false;
            });
  }

  private static long getStandbyId(Bucket primary) {
    return primary.getSettings().getStandby().getId();
  }
}

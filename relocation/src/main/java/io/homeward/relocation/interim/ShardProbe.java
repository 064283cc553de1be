package io.homeward.relocation.interim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Scheduler;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.shard.client.ShardRouter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells whether a shard answers this node. It calls the shard, because node health does not show
 * that a shard has lost its quorum. It belongs to the router's scheduler.
 */
public final class ShardProbe {
  private static final Duration HEALTHY_INTERVAL = Duration.ofSeconds(10);
  private static final Duration SUSPECT_INTERVAL = Duration.ofSeconds(2);
  private static final CatalogRequest REQUEST =
      CatalogRequest.newBuilder().setLocateExtents(ExtentIdList.getDefaultInstance()).build();

  private static final class ShardState {
    CompletableFuture<Boolean> lastProbe = completedFuture(false);
    boolean isUnreachable;
    long probeEndNanos;

    ShardState(long probeEndNanos) {
      this.probeEndNanos = probeEndNanos;
    }
  }

  private final Scheduler scheduler;
  private final ShardRouter router;
  private final ClusterView view;
  private final ClusterHealth health;
  private final Map<Integer, ShardState> statesByShardId = new HashMap<>();

  public ShardProbe(
      Scheduler scheduler, ShardRouter router, ClusterView view, ClusterHealth health) {
    this.scheduler = scheduler;
    this.router = router;
    this.view = view;
    this.health = health;
  }

  /**
   * Returns whether the shard is unreachable, and starts a probe if one is due. The result is
   * immediate while the last probe is recent, and while probes keep failing.
   */
  CompletableFuture<Boolean> checkUnreachable(int shardId) {
    long nowNanos = scheduler.getNanoTime();
    ShardState state =
        statesByShardId.computeIfAbsent(
            shardId, _ -> new ShardState(nowNanos - HEALTHY_INTERVAL.toNanos()));
    long ageNanos = nowNanos - state.probeEndNanos;
    Duration interval =
        state.isUnreachable || !isHomeReachable(shardId) ? SUSPECT_INTERVAL : HEALTHY_INTERVAL;
    if (state.lastProbe.isDone() && ageNanos >= interval.toNanos()) {
      state.isUnreachable &= ageNanos < HEALTHY_INTERVAL.toNanos();
      state.lastProbe =
          router
              .callCatalog(shardId, REQUEST)
              .handle(
                  (_, failure) -> {
                    state.isUnreachable = failure != null;
                    state.probeEndNanos = scheduler.getNanoTime();
                    return state.isUnreachable;
                  });
    }
    return state.isUnreachable ? completedFuture(true) : state.lastProbe;
  }

  private boolean isHomeReachable(int shardId) {
    return view.getSnapshot()
        .findShard(shardId)
        .filter(shard -> health.isRegionReachable(shard.getHomeRegion()))
        .isPresent();
  }
}

package io.homeward.cluster.map;

import io.homeward.cluster.ClusterException;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.ClusterMapOrBuilder;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Changes the map by read, modify and compare-and-set. A proposal that is delayed cannot be ordered
 * after a later change, because that change has moved the version, and it expires before its
 * failure is reported. Changes that wait at the same time share one proposal. Any thread may call;
 * futures complete on the scheduler.
 */
public final class MapUpdater {
  private final MapChangeQueue queue;
  private final Consumer<ClusterMapOrBuilder> precondition;

  public MapUpdater(MapGroupClient groupClient, Scheduler scheduler, RandomGenerator random) {
    this(new MapChangeQueue(groupClient, scheduler, random), _ -> {});
  }

  private MapUpdater(MapChangeQueue queue, Consumer<ClusterMapOrBuilder> precondition) {
    this.queue = queue;
    this.precondition = precondition;
  }

  /**
   * Returns an updater that first runs {@code addedPrecondition} on each map that it tries to
   * change, which includes the earlier changes of the same proposal. An exception fails the change.
   */
  public MapUpdater withPrecondition(Consumer<ClusterMapOrBuilder> addedPrecondition) {
    return new MapUpdater(queue, precondition.andThen(addedPrecondition));
  }

  /**
   * Applies {@code function} to the latest map and returns its result. The function runs on the
   * scheduler, possibly several times. Its argument already has the new version. It refuses the
   * change by throwing a {@link ClusterException}.
   */
  public <T> CompletableFuture<T> updateMap(Function<ClusterMap.Builder, T> function) {
    return queue.queueChange(addPrecondition(function), /* needsRefresh= */ true);
  }

  /**
   * Like {@link #updateMap}, but tries this node's copy first, which saves up to two round trips. A
   * refusal by {@code function} may rest on an outdated map.
   */
  public <T> CompletableFuture<T> updateMapOptimistically(
      Function<ClusterMap.Builder, T> function) {
    return queue.queueChange(addPrecondition(function), /* needsRefresh= */ false);
  }

  private <T> Function<ClusterMap.Builder, T> addPrecondition(
      Function<ClusterMap.Builder, T> function) {
    return map -> {
      precondition.accept(map);
      return function.apply(map);
    };
  }
}

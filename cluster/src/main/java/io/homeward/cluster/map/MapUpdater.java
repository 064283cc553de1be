package io.homeward.cluster.map;

import io.homeward.cluster.ClusterException;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.ClusterMapOrBuilder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Changes the map by read, modify and compare-and-set. A proposal that is delayed cannot be ordered
 * after a later change, because that change has moved the version, and it expires before its
 * failure is reported. Changes that wait at the same time share one proposal. Any thread may call;
 * futures complete on the scheduler.
 */
public final class MapUpdater {
  private final MapChangeQueue queue;
  private final Scheduler scheduler;
  private final Consumer<ClusterMapOrBuilder> precondition;
  private final @Nullable ChangeDeadline deadline;

  public MapUpdater(MapGroupClient groupClient, Scheduler scheduler, RandomGenerator random) {
    this(new MapChangeQueue(groupClient, scheduler, random), scheduler, _ -> {}, null);
  }

  private MapUpdater(
      MapChangeQueue queue,
      Scheduler scheduler,
      Consumer<ClusterMapOrBuilder> precondition,
      @Nullable ChangeDeadline deadline) {
    this.scheduler = scheduler;
    this.deadline = deadline;
    this.queue = queue;
    this.precondition = precondition;
  }

  /**
   * Returns an updater that first runs {@code addedPrecondition} on each map that it tries to
   * change, which includes the earlier changes of the same proposal. An exception fails the change.
   */
  public MapUpdater withPrecondition(Consumer<ClusterMapOrBuilder> addedPrecondition) {
    return new MapUpdater(queue, scheduler, precondition.andThen(addedPrecondition), deadline);
  }

  /** Runs {@code request} with an updater whose changes share a {@link ChangeDeadline}. */
  public <T> CompletableFuture<T> runWithin(
      Duration timeout, Function<MapUpdater, CompletableFuture<T>> request) {
    return Futures.startOn(
        scheduler,
        () -> {
          var newDeadline = new ChangeDeadline(scheduler, queue.getGroupClient(), timeout);
          return newDeadline.limitRequest(
              request.apply(new MapUpdater(queue, scheduler, precondition, newDeadline)));
        });
  }

  /**
   * Applies {@code function} to the latest map and returns its result. The function runs on the
   * scheduler, possibly several times. Its argument already has the new version. It refuses the
   * change by throwing a {@link ClusterException}.
   */
  public <T> CompletableFuture<T> updateMap(Function<ClusterMap.Builder, T> function) {
    return queueChange(function, /* needsRefresh= */ true);
  }

  /**
   * Like {@link #updateMap}, but tries this node's copy first, which saves up to two round trips. A
   * refusal by {@code function} may rest on an outdated map.
   */
  public <T> CompletableFuture<T> updateMapOptimistically(
      Function<ClusterMap.Builder, T> function) {
    return queueChange(function, /* needsRefresh= */ false);
  }

  private <T> CompletableFuture<T> queueChange(
      Function<ClusterMap.Builder, T> function, boolean needsRefresh) {
    return deadline == null
        ? queue.queueChange(addPrecondition(function), needsRefresh)
        : deadline.trackChange(
            addPrecondition(function), tracked -> queue.queueChange(tracked, needsRefresh));
  }

  private <T> Function<ClusterMap.Builder, T> addPrecondition(
      Function<ClusterMap.Builder, T> function) {
    return map -> {
      precondition.accept(map);
      return function.apply(map);
    };
  }
}

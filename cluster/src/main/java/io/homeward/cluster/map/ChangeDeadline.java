package io.homeward.cluster.map;

import io.homeward.cluster.ClusterException;
import io.homeward.common.Cancellable;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.ClusterMap;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * Limits the time of one request that takes several steps, some of which change the map. The
 * request fails at its deadline unless the map's leader answers slowly, which shows that the steps
 * wait for a congested link. It then has no proposal that could still apply, and makes no further
 * one (I3). Use it on the scheduler of the updater.
 */
final class ChangeDeadline {
  /** A request that is older than this reads the map at this period, to measure the link. */
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** With a faster read, the round trips of a request fit into its deadline. */
  private static final Duration MIN_CONGESTED_READ_TIME = Deadlines.GIVE_UP.dividedBy(10);

  private final Scheduler scheduler;
  private final Cancellable probeTimer;
  private final CompletableFuture<Void> expiry = new CompletableFuture<>();
  private long deadlineNanos;
  private int proposalCount;
  private boolean isExpired;
  private Cancellable timer;

  ChangeDeadline(Scheduler scheduler, MapGroupClient groupClient, Duration timeout) {
    this.scheduler = scheduler;
    deadlineNanos = scheduler.getNanoTime() + timeout.toNanos();
    timer = scheduler.schedule(timeout, this::checkDeadline);
    probeTimer = scheduler.scheduleRepeatedly(PROBE_INTERVAL, () -> probeLink(groupClient));
  }

  /** Returns the outcome of {@code request}, or a failure once it has expired. */
  <T> CompletableFuture<T> limitRequest(CompletableFuture<T> request) {
    CompletableFuture<T> result = Futures.completeOn(scheduler, request).copy();
    expiry.thenRun(() -> result.completeExceptionally(createFailure()));
    return result.whenComplete(
        (_, _) -> {
          timer.cancel();
          probeTimer.cancel();
        });
  }

  /** Passes {@code function} to {@code queueChange}, and tracks the proposals that include it. */
  <T> CompletableFuture<T> trackChange(
      Function<ClusterMap.Builder, T> function,
      Function<Function<ClusterMap.Builder, T>, CompletableFuture<T>> queueChange) {
    var isProposed = new AtomicBoolean();
    CompletableFuture<T> change =
        queueChange.apply(
            map -> {
              if (isExpired) {
                throw createFailure();
              }
              proposalCount += isProposed.getAndSet(true) ? 0 : 1;
              extendDeadline(MapGroupClient.REQUEST_TIMEOUT);
              return function.apply(map);
            });
    change.whenComplete(
        (_, _) ->
            scheduler.execute(
                () -> {
                  proposalCount -= isProposed.get() ? 1 : 0;
                  failIfSettled();
                }));
    return change;
  }

  private void probeLink(MapGroupClient groupClient) {
    long startNanos = scheduler.getNanoTime();
    Futures.completeOn(scheduler, groupClient.refresh())
        .thenRun(
            () -> {
              if (scheduler.getNanoTime() - startNanos >= MIN_CONGESTED_READ_TIME.toNanos()) {
                extendDeadline(Deadlines.GIVE_UP);
              }
            });
  }

  private void extendDeadline(Duration minRemainingTime) {
    deadlineNanos +=
        Math.max(0, scheduler.getNanoTime() + minRemainingTime.toNanos() - deadlineNanos);
  }

  private void checkDeadline() {
    long remainingNanos = deadlineNanos - scheduler.getNanoTime();
    if (remainingNanos > 0) {
      timer = scheduler.schedule(Duration.ofNanos(remainingNanos), this::checkDeadline);
    } else {
      isExpired = true;
      failIfSettled();
    }
  }

  private void failIfSettled() {
    if (isExpired && proposalCount == 0) {
      expiry.complete(null);
    }
  }

  private static ClusterException createFailure() {
    return new ClusterException(
        ClusterException.Reason.UNAVAILABLE,
        "The home region did not answer in time, and the change may have taken effect; repeat the request");
  }
}

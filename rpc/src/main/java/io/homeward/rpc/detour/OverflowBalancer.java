package io.homeward.rpc.detour;

import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Divides one client's copies from one region between the direct link and a detour. A copy proceeds
 * in order, so the detour gets as many concurrent calls as it can answer with the direct link's
 * latency. Used only on its scheduler.
 */
public final class OverflowBalancer {
  /** Calls that take this much longer than the round trip have waited behind a backlog. */
  private static final long MIN_QUEUE_NANOS = Duration.ofMillis(400).toNanos();

  private static final double SAMPLE_WEIGHT = 0.2;
  private static final double GAIN = 0.7;

  /** A detour that is too slow for one call is suspended for this multiple of the time lost. */
  private static final int SUSPENSION_FACTOR = 10;

  private static final long MAX_SUSPENSION_NANOS = Duration.ofMinutes(1).toNanos();

  private final Scheduler scheduler;
  private double directLatencyNanos;
  private double maxDetourCallCount = 1;
  private int detourCallCount;
  private long suspensionEndNanos;

  public OverflowBalancer(Scheduler scheduler) {
    this.scheduler = scheduler;
    suspensionEndNanos = scheduler.getNanoTime();
  }

  /** Returns whether the call that will complete {@code result} takes the detour. */
  public boolean assignCall(CompletableFuture<?> result, long directRoundTripNanos) {
    long startNanos = scheduler.getNanoTime();
    boolean takesDetour =
        directLatencyNanos > directRoundTripNanos + MIN_QUEUE_NANOS
            && detourCallCount < Math.round(maxDetourCallCount)
            && startNanos - suspensionEndNanos >= 0;
    detourCallCount += takesDetour ? 1 : 0;
    result.whenComplete(
        (_, failure) -> {
          long latencyNanos = scheduler.getNanoTime() - startNanos;
          if (takesDetour) {
            finishDetourCall(latencyNanos, failure == null);
          } else if (failure == null) {
            directLatencyNanos += SAMPLE_WEIGHT * (latencyNanos - directLatencyNanos);
          }
        });
    return takesDetour;
  }

  private void finishDetourCall(long latencyNanos, boolean hasSucceeded) {
    double step = hasSucceeded ? Math.max(-1, GAIN * (1 - latencyNanos / directLatencyNanos)) : -1;
    if (step < 0 || detourCallCount >= maxDetourCallCount - 1) {
      maxDetourCallCount = Math.max(1, maxDetourCallCount + step);
    }
    detourCallCount--;
    long lostNanos = (long) (latencyNanos - 2 * directLatencyNanos);
    if (maxDetourCallCount == 1 && lostNanos > 0) {
      suspensionEndNanos =
          scheduler.getNanoTime() + Math.min(SUSPENSION_FACTOR * lostNanos, MAX_SUSPENSION_NANOS);
    }
  }
}

package io.homeward.storage.copy;

import com.google.common.math.LongMath;
import io.homeward.common.Scheduler;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Limits a node's repairs and moves to the spare capacity of the disks, the network and the CPUs. A
 * unit's reads and its sync pass the same queues as clients' requests, so its latency above the
 * lowest one measures their queueing delay. See journal/decisions/repair-throttle.md.
 */
final class RepairThrottle {
  private static final Duration TARGET_QUEUE_DELAY = Duration.ofMillis(5);

  // The limit is steady while 8% of the units exceed the target.
  private static final double INCREASE_FACTOR = 1.02;
  private static final double DECREASE_FACTOR = 0.8;

  private static final double STARTING_INCREASE_FACTOR = 1.1;

  // Repair never stops, because the next loss does not wait for an idle hour.
  private static final double MIN_CONCURRENCY = 0.125;
  private static final Duration MAX_PAUSE = Duration.ofMillis(100);

  private static final double MAX_CONCURRENCY = 32;

  private final Scheduler scheduler;
  private final Runnable pauseEndListener;

  /** By the binary logarithm of a unit's size, which depends on the layout. */
  private final Map<Integer, Long> minLatencyNanosBySizeClass = new HashMap<>();

  /**
   * The mean number of units in flight. Below 1, a pause follows each unit. It starts low, because
   * all nodes start together, and would take each other's queue for the lowest latency.
   */
  private double concurrency = MIN_CONCURRENCY;

  /** Until the first unit exceeds the target. */
  private boolean isStarting = true;

  /** Includes the units whose pause is running. */
  private int unitCount;

  RepairThrottle(Scheduler scheduler, Runnable pauseEndListener) {
    this.scheduler = scheduler;
    this.pauseEndListener = pauseEndListener;
  }

  boolean mayStartUnit() {
    return unitCount < Math.max(1, (int) concurrency);
  }

  /** Like {@link Transfer#startNextUnit}. */
  CompletableFuture<Boolean> startUnit(Transfer transfer) {
    long unitBytes = transfer.getNextUnitBytes();
    long startNanos = scheduler.getNanoTime();
    unitCount++;
    return transfer
        .startNextUnit()
        .thenApply(
            isSynced -> {
              if (isSynced) {
                finishUnit(unitBytes, scheduler.getNanoTime() - startNanos);
              } else {
                unitCount--;
              }
              return isSynced;
            });
  }

  private void finishUnit(long unitBytes, long latencyNanos) {
    long minLatencyNanos =
        minLatencyNanosBySizeClass.merge(
            LongMath.log2(Math.max(1, unitBytes), RoundingMode.CEILING), latencyNanos, Math::min);
    if (latencyNanos - minLatencyNanos > TARGET_QUEUE_DELAY.toNanos()) {
      concurrency = Math.max(MIN_CONCURRENCY, concurrency * DECREASE_FACTOR);
      isStarting = false;
    } else if (!mayStartUnit()) {
      concurrency =
          Math.min(
              MAX_CONCURRENCY,
              concurrency * (isStarting ? STARTING_INCREASE_FACTOR : INCREASE_FACTOR));
    }
    if (concurrency >= 1) {
      unitCount--;
      return;
    }
    long pauseNanos = (long) (latencyNanos * (1 / concurrency - 1));
    scheduler.schedule(
        Duration.ofNanos(Math.min(pauseNanos, MAX_PAUSE.toNanos())),
        () -> {
          unitCount--;
          pauseEndListener.run();
        });
  }
}

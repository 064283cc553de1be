package io.homeward.consensus.raft;

import io.homeward.common.Scheduler;
import java.time.Duration;

/**
 * Limits a group's entries, or its rounds of reads, to one per interval. The intervals of all
 * groups begin together, so that their batches share wake-ups, packets and syncs.
 */
final class BatchPace {
  private final Scheduler scheduler;
  private long nextBatchNanos;

  BatchPace(Scheduler scheduler) {
    this.scheduler = scheduler;
    nextBatchNanos = scheduler.getNanoTime();
  }

  /**
   * Even without a delay, requests that arrive in the same pass of the event loop share the batch.
   */
  void scheduleBatch(Runnable startBatch) {
    long delayNanos = nextBatchNanos - scheduler.getNanoTime();
    if (delayNanos > 0) {
      scheduler.schedule(Duration.ofNanos(delayNanos), startBatch);
    } else {
      scheduler.execute(startBatch);
    }
  }

  /** Delays the next batch until the current interval of this length ends. */
  void recordBatch(long intervalNanos) {
    long nowNanos = scheduler.getNanoTime();
    nextBatchNanos = nowNanos + intervalNanos - Math.floorMod(nowNanos, Math.max(1, intervalNanos));
  }
}

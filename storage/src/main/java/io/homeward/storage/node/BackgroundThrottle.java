package io.homeward.storage.node;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.load.DelayMeter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Slows the reads of copies home while the uploads' syncs queue for the disk. A backlog drains
 * later, whereas a saturated disk fails uploads. See journal/decisions/one-write-per-byte.md.
 */
final class BackgroundThrottle {
  /** Up to this mean delay of the syncs, reads are not limited. */
  private static final Duration TOLERATED_DELAY = Duration.ofMillis(3);

  /** From this one on, they have their lowest rate. */
  private static final Duration SATURATED_DELAY = Duration.ofMillis(15);

  /** The copies never stop. */
  static final long MIN_BYTES_PER_SECOND = 10 << 20;

  private static final long TRANSFER_NANOS_PER_BYTE = 2;

  private final Scheduler scheduler;
  private final DelayMeter syncDelay = new DelayMeter(Duration.ofMillis(200));
  private long nextReadNanos;

  BackgroundThrottle(Scheduler scheduler) {
    this.scheduler = scheduler;
    nextReadNanos = scheduler.getNanoTime();
  }

  /** Records the time from an upload's append until its sync, on a device that can be fast. */
  void recordUploadSync(int byteCount, long durationNanos) {
    syncDelay.addSample(
        Math.max(0, durationNanos - byteCount * TRANSFER_NANOS_PER_BYTE), scheduler.getNanoTime());
  }

  /** Completes when a read of {@code byteCount} bytes may start. */
  CompletableFuture<Void> awaitTurn(long byteCount) {
    long nowNanos = scheduler.getNanoTime();
    double saturation =
        Math.clamp(
            (double) (syncDelay.getNanos(nowNanos) - TOLERATED_DELAY.toNanos())
                / SATURATED_DELAY.minus(TOLERATED_DELAY).toNanos(),
            0,
            1);
    long waitNanos = Math.max(0, nextReadNanos - nowNanos);
    nextReadNanos =
        nowNanos + waitNanos + (long) (saturation * byteCount * 1e9 / MIN_BYTES_PER_SECOND);
    return waitNanos == 0
        ? CompletableFuture.completedFuture(null)
        : Futures.sleep(scheduler, Duration.ofNanos(waitNanos));
  }
}

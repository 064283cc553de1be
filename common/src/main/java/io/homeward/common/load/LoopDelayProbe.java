package io.homeward.common.load;

import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * Measures how long a task waits for a scheduler, which is also how long a request waits unseen in
 * its socket. It probes only when asked, so an idle loop stays asleep. Use it on one thread, which
 * need not be that of the scheduler.
 */
public final class LoopDelayProbe {
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final long PENDING = -1;

  private final Scheduler target;
  private final LongConsumer onSample;
  private final DelayMeter meter = new DelayMeter();
  private long startNanos;
  private boolean isProbing;
  private volatile long resultNanos;

  public LoopDelayProbe(Scheduler target, LongConsumer onSample) {
    this.target = target;
    this.onSample = onSample;
    startNanos = target.getNanoTime() - MIN_INTERVAL_NANOS;
  }

  /** Returns the recent delay, and starts another probe if one is due. */
  public long pollNanos(long nowNanos) {
    if (isProbing) {
      long sampleNanos = resultNanos;
      if (sampleNanos == PENDING) {
        return Math.max(nowNanos - startNanos, meter.getNanos(nowNanos));
      }
      isProbing = false;
      meter.addSample(sampleNanos, Math.min(nowNanos, startNanos + sampleNanos));
      onSample.accept(sampleNanos);
    }
    if (nowNanos - startNanos >= MIN_INTERVAL_NANOS) {
      isProbing = true;
      startNanos = nowNanos;
      resultNanos = PENDING;
      target.execute(() -> resultNanos = Math.max(0, target.getNanoTime() - nowNanos));
    }
    return meter.getNanos(nowNanos);
  }
}

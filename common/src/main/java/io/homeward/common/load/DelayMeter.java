package io.homeward.common.load;

import java.time.Duration;

/** The mean of recent delays. Without samples it falls to zero within about ten time constants. */
public final class DelayMeter {
  /** The weight of a permanent sample of zero. */
  private static final double IDLE_WEIGHT = 0.01;

  private final DecayingSum delayNanos;
  private final DecayingSum sampleCount;

  /** Averages over about 60 ms. */
  public DelayMeter() {
    this(Duration.ofMillis(60));
  }

  public DelayMeter(Duration timeConstant) {
    delayNanos = new DecayingSum(timeConstant);
    sampleCount = new DecayingSum(timeConstant);
  }

  public void addSample(long sampleNanos, long nowNanos) {
    delayNanos.add((double) sampleNanos, nowNanos);
    sampleCount.add(1, nowNanos);
  }

  public long getNanos(long nowNanos) {
    return (long) (delayNanos.getValue(nowNanos) / (sampleCount.getValue(nowNanos) + IDLE_WEIGHT));
  }
}

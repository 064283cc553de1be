package io.homeward.common.load;

import io.homeward.common.Deadlines;
import java.time.Duration;

/**
 * Estimates when a call is late, as TCP does for retransmissions: the smoothed latency plus four
 * mean deviations. Under general overload the estimate grows, so hedges add little load.
 */
public final class LatencyEstimator {
  private static final long MAX_DELAY_NANOS = Deadlines.REFUSAL.toNanos();

  private final long minDelayNanos;
  private final long minMarginNanos;
  private long meanNanos;
  private long deviationNanos;
  private boolean hasSample;

  /**
   * Creates an estimator without samples.
   *
   * @param initialLatency is assumed until the first sample
   * @param minDelay the least hedge delay
   * @param minMargin the least distance of the hedge delay from the mean
   */
  public LatencyEstimator(Duration initialLatency, Duration minDelay, Duration minMargin) {
    meanNanos = initialLatency.toNanos();
    minDelayNanos = minDelay.toNanos();
    minMarginNanos = minMargin.toNanos();
  }

  public long getMeanNanos() {
    return meanNanos;
  }

  public long getHedgeDelayNanos() {
    long delayNanos = meanNanos + Math.max(minMarginNanos, 4 * deviationNanos);
    return Math.max(minDelayNanos, Math.min(MAX_DELAY_NANOS, delayNanos));
  }

  /** A sample counts for at most twice the delay, so that one paused node does not inflate it. */
  public void addSample(long latencyNanos) {
    long sampleNanos = Math.min(latencyNanos, 2 * getHedgeDelayNanos());
    if (!hasSample) {
      hasSample = true;
      meanNanos = sampleNanos;
    }
    deviationNanos += (Math.abs(sampleNanos - meanNanos) - deviationNanos) / 16;
    meanNanos += (sampleNanos - meanNanos) / 16;
  }
}

package io.homeward.gateway.session;

import java.time.Duration;

/**
 * Estimates when an append is late, as TCP does for retransmissions: the smoothed latency plus four
 * mean deviations. Under general overload the delay grows, so hedges add little load.
 */
final class HedgeDelay {
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  private final long minDelayNanos;
  private long smoothedNanos;
  private long deviationNanos;

  HedgeDelay(Duration minDelay) {
    minDelayNanos = minDelay.toNanos();
  }

  long getNanos() {
    return Math.max(minDelayNanos, Math.min(MAX_DELAY_NANOS, smoothedNanos + 4 * deviationNanos));
  }

  /** A sample counts for at most twice the delay, so that one paused node does not inflate it. */
  void addSample(long latencyNanos) {
    long error = Math.min(latencyNanos, 2 * getNanos()) - smoothedNanos;
    smoothedNanos += error / 32;
    deviationNanos += (Math.abs(error) - deviationNanos) / 16;
  }
}

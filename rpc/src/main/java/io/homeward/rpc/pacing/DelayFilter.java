package io.homeward.rpc.pacing;

/**
 * Turns one-way delays, which include an unknown clock offset and scheduling noise, into queueing
 * delays: the excess over the lowest delay of the last 10 to 20 seconds.
 */
final class DelayFilter {
  private static final long BUCKET_NANOS = 10_000_000_000L;
  private static final double MAX_NOISE_SAMPLE_NANOS = 10e6;
  private static final double NOISE_GAIN = 0.05;

  private long currentMinimum = Long.MAX_VALUE;
  private long previousMinimum = Long.MAX_VALUE;
  private long bucketStartNanos;
  private double noiseNanos = 500_000;

  /** Records the lowest and the mean delay of one window, and returns its queueing delay. */
  long recordWindow(long minimumDelayNanos, double meanExcessNanos, long nowNanos) {
    long bucketAgeNanos = nowNanos - bucketStartNanos;
    if (bucketAgeNanos > BUCKET_NANOS) {
      // After a long idle time the clocks have drifted apart, so the old minimum is void.
      previousMinimum = bucketAgeNanos > 2 * BUCKET_NANOS ? Long.MAX_VALUE : currentMinimum;
      currentMinimum = Long.MAX_VALUE;
      bucketStartNanos = nowNanos;
    }
    currentMinimum = Math.min(currentMinimum, minimumDelayNanos);
    noiseNanos += NOISE_GAIN * (Math.min(meanExcessNanos, MAX_NOISE_SAMPLE_NANOS) - noiseNanos);
    return minimumDelayNanos - Math.min(currentMinimum, previousMinimum);
  }

  /** Returns how far the delays within a window typically lie above its lowest. */
  double getNoiseNanos() {
    return noiseNanos;
  }

  void forgetMinimum() {
    currentMinimum = Long.MAX_VALUE;
    previousMinimum = Long.MAX_VALUE;
  }
}

package io.homeward.common;

/**
 * Bounds another node's monotonic clock by this one's. It assumes only that their rates differ by
 * less than 10%, which covers the fastest slewing of NTP daemons.
 */
public final class ClockRates {
  private static final double MAX_RATE_ERROR = 0.1;

  private ClockRates() {}

  /** Returns the least that another clock advances while this one advances {@code millis}. */
  public static long getMinElapsedMillis(double millis) {
    return (long) (millis * (1 - MAX_RATE_ERROR)) - 1;
  }

  /** Like {@link #getMinElapsedMillis}, for readings without rounding. It may be negative. */
  public static long getMinElapsedNanos(long nanos) {
    return nanos - (long) Math.ceil(Math.abs((double) nanos) * MAX_RATE_ERROR);
  }

  /** Returns the most that another clock advances while this one advances {@code millis}. */
  public static double getMaxElapsedMillis(double millis) {
    return millis * (1 + MAX_RATE_ERROR) + 1;
  }
}

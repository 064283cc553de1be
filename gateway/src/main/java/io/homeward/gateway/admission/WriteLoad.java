package io.homeward.gateway.admission;

/**
 * The sum of some flows of small uploads.
 *
 * @param queuedCount the sum of each flow's rate times its present delay
 * @param usualDelaySeconds the shortest among the flows; infinite without any
 */
record WriteLoad(double rate, double usualRate, double queuedCount, double usualDelaySeconds) {
  static final WriteLoad NONE = new WriteLoad(0, 0, 0, Double.POSITIVE_INFINITY);

  /** Fewer uploads per second give too few samples of their delay. */
  private static final double MIN_RATE = 0.5;

  WriteLoad add(WriteLoad other) {
    return new WriteLoad(
        rate + other.rate,
        usualRate + other.usualRate,
        queuedCount + other.queuedCount,
        Math.min(usualDelaySeconds, other.usualDelaySeconds));
  }

  boolean isActive() {
    return rate > MIN_RATE;
  }

  /** Returns the rate divided by the usual rate, and at least 1. */
  double getGrowth() {
    return rate > usualRate ? rate / usualRate : 1;
  }

  double getDelaySeconds() {
    return isActive() ? queuedCount / rate : 0;
  }
}

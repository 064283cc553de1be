package io.homeward.rpc.pacing;

/** What passed through one bottleneck lately, so that a late signal can be matched to its cause. */
final class TrafficHistory {
  /** The traffic of this last period may not have been reported yet. */
  static final long REPORT_DELAY_NANOS = 30_000_000;

  /** A link that fails to deliver this share of its input is overloaded beyond doubt. */
  static final double OVERLOAD_FRACTION = 0.05;

  /** The controller ends an overload sooner, so a loss that lasts this long is the path's. */
  private static final long PATH_LOSS_AGE_NANOS = 1_500_000_000;

  /** Keeps one lost packet among few from counting as an overload. */
  private static final double MIN_LOST_BYTES = 64 << 10;

  /**
   * The mean bytes per second of an interval.
   *
   * @param requested the part of {@code allowed} for which senders had bytes and room in a socket
   * @param lost beyond the path's own loss, or 0 if that is too little to show an overload
   */
  record Rates(double allowed, double requested, double sent, double lost) {}

  private final ByteHistory allowedBytes;
  private final ByteHistory requestedBytes;
  private final ByteHistory sentBytes;
  private final ByteHistory resentBytes;

  TrafficHistory(long nowNanos) {
    allowedBytes = new ByteHistory(nowNanos);
    requestedBytes = new ByteHistory(nowNanos);
    sentBytes = new ByteHistory(nowNanos);
    resentBytes = new ByteHistory(nowNanos);
  }

  void recordAllowance(double allowedRate, double demand, long startNanos, long endNanos) {
    double seconds = (endNanos - startNanos) / 1e9;
    allowedBytes.addBytes(allowedRate * seconds, startNanos, endNanos);
    requestedBytes.addBytes(Math.min(allowedRate, demand) * seconds, startNanos, endNanos);
  }

  void recordTraffic(long sentByteCount, long resentByteCount, long startNanos, long endNanos) {
    sentBytes.addBytes((double) sentByteCount, startNanos, endNanos);
    resentBytes.addBytes((double) resentByteCount, startNanos, endNanos);
  }

  double getSentRate(long startNanos, long endNanos) {
    return sentBytes.getBytesPerSecond(startNanos, endNanos);
  }

  /** Returns the sent rate without retransmissions. */
  double getPayloadRate(long startNanos, long endNanos) {
    return getSentRate(startNanos, endNanos) - resentBytes.getBytesPerSecond(startNanos, endNanos);
  }

  /** The interval must have ended about a round trip before {@code nowNanos}. */
  Rates getRates(long startNanos, long endNanos, long nowNanos) {
    double sentRate = getSentRate(startNanos, endNanos);
    // Bytes are resent a round trip after they were lost.
    long lagNanos = nowNanos - REPORT_DELAY_NANOS - endNanos;
    double lostRate = resentBytes.getBytesPerSecond(startNanos + lagNanos, endNanos + lagNanos);
    long pastStartNanos = startNanos - PATH_LOSS_AGE_NANOS;
    long pastEndNanos = endNanos - PATH_LOSS_AGE_NANOS;
    double pathLostRate =
        sentRate
            * resentBytes.getBytesPerSecond(pastStartNanos, pastEndNanos)
            / Math.max(1, getSentRate(pastStartNanos, pastEndNanos));
    double minLostRate =
        OVERLOAD_FRACTION * sentRate + MIN_LOST_BYTES * 1e9 / (endNanos - startNanos);
    return new Rates(
        allowedBytes.getBytesPerSecond(startNanos, endNanos),
        requestedBytes.getBytesPerSecond(startNanos, endNanos),
        sentRate,
        lostRate - pathLostRate > minLostRate ? Math.min(lostRate, sentRate / 2) : 0);
  }
}

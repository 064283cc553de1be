package io.homeward.rpc.pacing;

/** Bytes over the last seconds, from which a late signal finds the traffic that caused it. */
final class ByteHistory {
  private static final long BIN_NANOS = 10_000_000;
  private static final int BIN_COUNT = 512;

  private final double[] bytesByBin = new double[BIN_COUNT];
  private long lastBin;

  ByteHistory(long nowNanos) {
    lastBin = Math.floorDiv(nowNanos, BIN_NANOS);
  }

  /** Spreads {@code sizeBytes} evenly over an interval. */
  void addBytes(double sizeBytes, long startNanos, long endNanos) {
    long endBin = Math.floorDiv(endNanos, BIN_NANOS);
    for (long bin = Math.max(lastBin, endBin - BIN_COUNT) + 1; bin <= endBin; bin++) {
      bytesByBin[Math.floorMod(bin, BIN_COUNT)] = 0;
    }
    lastBin = Math.max(lastBin, endBin);
    long firstNanos = Math.min(startNanos, endNanos - 1);
    for (long bin = findFirstBin(firstNanos); bin <= endBin; bin++) {
      bytesByBin[Math.floorMod(bin, BIN_COUNT)] +=
          sizeBytes * getOverlapNanos(bin, firstNanos, endNanos) / (endNanos - firstNanos);
    }
  }

  double getBytesPerSecond(long startNanos, long endNanos) {
    double sizeBytes = 0;
    for (long bin = findFirstBin(startNanos); bin <= lastBin && bin * BIN_NANOS < endNanos; bin++) {
      sizeBytes +=
          bytesByBin[Math.floorMod(bin, BIN_COUNT)]
              * getOverlapNanos(bin, startNanos, endNanos)
              / BIN_NANOS;
    }
    return sizeBytes * 1e9 / Math.max(1, endNanos - startNanos);
  }

  private long findFirstBin(long startNanos) {
    return Math.max(Math.floorDiv(startNanos, BIN_NANOS), lastBin - BIN_COUNT + 1);
  }

  private static long getOverlapNanos(long bin, long startNanos, long endNanos) {
    return Math.min(endNanos, (bin + 1) * BIN_NANOS) - Math.max(startNanos, bin * BIN_NANOS);
  }
}

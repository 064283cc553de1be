package io.homeward.rpc.pacing;

/**
 * Limits one kind of a node's traffic on one link. The node's threads take turns by reserving
 * positions in the byte stream, so a change of rate also moves the turns already reserved.
 */
final class TokenBucket {
  private double bytesPerSecond;
  private double burstBytes;
  private double allowedBytes;
  private long reservedBytes;
  private long updatedNanos;

  TokenBucket(long nowNanos) {
    updatedNanos = nowNanos;
  }

  /** {@code newBurstBytes} bounds what a late thread may make up for. */
  synchronized void setRate(double newBytesPerSecond, double newBurstBytes, long nowNanos) {
    refill(nowNanos);
    bytesPerSecond = newBytesPerSecond;
    burstBytes = newBurstBytes;
  }

  synchronized double getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Returns the position of the reserved bytes, for {@link #getWaitSeconds}. */
  synchronized long reserve(long sizeBytes, long nowNanos) {
    refill(nowNanos);
    reservedBytes += sizeBytes;
    return reservedBytes - sizeBytes;
  }

  /** Reserves bytes that leave at once, unless the debt would exceed {@code maxDebtBytes}. */
  synchronized boolean tryOverdraw(int sizeBytes, double maxDebtBytes, long nowNanos) {
    if (getDebtBytes(nowNanos) + sizeBytes > maxDebtBytes) {
      return false;
    }
    reservedBytes += sizeBytes;
    return true;
  }

  /** Returns 0 once the bytes at {@code position} may leave, and infinity while the rate is 0. */
  synchronized double getWaitSeconds(long position, long nowNanos) {
    refill(nowNanos);
    return position <= allowedBytes ? 0 : (position - allowedBytes) / bytesPerSecond;
  }

  synchronized long getDebtBytes(long nowNanos) {
    refill(nowNanos);
    return (long) Math.max(0, Math.ceil(reservedBytes - allowedBytes));
  }

  synchronized void deposit(long sizeBytes) {
    allowedBytes += sizeBytes;
  }

  private void refill(long nowNanos) {
    double seconds = Math.max(0, nowNanos - updatedNanos) / 1e9;
    updatedNanos = Math.max(updatedNanos, nowNanos);
    allowedBytes = Math.min(allowedBytes + bytesPerSecond * seconds, reservedBytes + burstBytes);
  }
}

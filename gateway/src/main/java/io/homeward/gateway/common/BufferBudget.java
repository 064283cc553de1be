package io.homeward.gateway.common;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the memory that one node's uploads hold: chunks being filled, and chunks in flight.
 * Thread-safe.
 */
public final class BufferBudget {
  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicInteger uploadCount = new AtomicInteger();

  public BufferBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  public void addUploads(int count) {
    uploadCount.addAndGet(count);
  }

  public double getUsedRatio() {
    return (double) usedBytes.get() / maxBytes;
  }

  /** Returns whether each upload must make do with one chunk of {@link #getFairShareBytes}. */
  public boolean isUnderPressure() {
    return usedBytes.get() > maxBytes / 2;
  }

  public long getFairShareBytes() {
    return maxBytes / 8 / Math.max(1, uploadCount.get());
  }
}

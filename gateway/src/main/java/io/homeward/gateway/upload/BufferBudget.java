package io.homeward.gateway.upload;

/** Counts the memory that one gateway's uploads hold: chunks being filled, and chunks in flight. */
final class BufferBudget {
  private final long maxBytes;
  private long usedBytes;
  private int uploadCount;

  BufferBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  void addBytes(long byteCount) {
    usedBytes += byteCount;
  }

  void addUploads(int count) {
    uploadCount += count;
  }

  double getUsedRatio() {
    return (double) usedBytes / maxBytes;
  }

  /** Returns whether each upload must make do with one chunk of {@link #getFairShareBytes}. */
  boolean isUnderPressure() {
    return usedBytes > maxBytes / 2;
  }

  long getFairShareBytes() {
    return maxBytes / 8 / Math.max(1, uploadCount);
  }
}

package io.homeward.s3.http;

/**
 * Counts the bytes that the connections of one event loop hold in one direction. New work is
 * refused at three quarters of the limit, which leaves the rest to transfers in progress.
 */
final class BufferBudget {
  private final long maxBytes;
  private long usedBytes;

  BufferBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  void add(long byteCount) {
    usedBytes += byteCount;
  }

  void remove(long byteCount) {
    usedBytes -= byteCount;
  }

  boolean canAdmit() {
    return usedBytes < maxBytes / 4 * 3;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  double getUsedRatio() {
    return (double) usedBytes / maxBytes;
  }

  boolean isExceeded() {
    return usedBytes > maxBytes;
  }
}

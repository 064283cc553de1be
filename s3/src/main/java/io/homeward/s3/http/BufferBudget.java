package io.homeward.s3.http;

/**
 * Counts the bytes that the connections of one event loop hold. New work is refused at half the
 * limit, which leaves the other half to transfers in progress.
 */
public final class BufferBudget {
  private final long maxBytes;
  private long usedBytes;

  public BufferBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  void add(long byteCount) {
    usedBytes += byteCount;
  }

  void remove(long byteCount) {
    usedBytes -= byteCount;
  }

  boolean canAdmit() {
    return usedBytes < maxBytes / 2;
  }

  boolean isExceeded() {
    return usedBytes > maxBytes;
  }
}

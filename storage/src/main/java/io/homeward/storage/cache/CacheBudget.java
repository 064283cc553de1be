package io.homeward.storage.cache;

import io.homeward.common.DirectMemoryLimit;

/** Counts the bytes that a node holds in memory for cache reads and pushes. */
final class CacheBudget {
  private final long maxBytes = DirectMemoryLimit.CACHE_READS.getBytes();
  private long usedBytes;

  boolean hasRoomForRead(long byteCount) {
    return usedBytes + byteCount <= maxBytes;
  }

  /** Pushes are optional, so they leave half of the budget to reads. */
  boolean hasRoomForPush(long byteCount) {
    return usedBytes + byteCount <= maxBytes / 2;
  }

  void addBytes(long byteCount) {
    usedBytes += byteCount;
  }

  void removeBytes(long byteCount) {
    usedBytes -= byteCount;
  }
}

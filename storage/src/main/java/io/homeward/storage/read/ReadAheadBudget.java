package io.homeward.storage.read;

import io.homeward.storage.MemoryLimits;

/** The memory that the streams of one reader share for bytes that nobody has asked for yet. */
final class ReadAheadBudget {
  private final long maxBytes = MemoryLimits.getDirectMemoryShare(8, 256 << 20);
  private long availableBytes = maxBytes;

  /** Returns whether so many streams are open that a new one should not read ahead on trust. */
  boolean isContended() {
    return availableBytes < maxBytes / 4 * 3;
  }

  boolean tryAcquire(int bytes) {
    if (bytes > availableBytes) {
      return false;
    }
    availableBytes -= bytes;
    return true;
  }

  void release(int bytes) {
    availableBytes += bytes;
  }
}

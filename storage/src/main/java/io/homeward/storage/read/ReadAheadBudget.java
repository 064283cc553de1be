package io.homeward.storage.read;

import io.homeward.storage.MemoryLimits;

/** The memory that the streams of one reader share for bytes that nobody has asked for yet. */
final class ReadAheadBudget {
  private long availableBytes = MemoryLimits.getDirectMemoryShare(8, 256 << 20);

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

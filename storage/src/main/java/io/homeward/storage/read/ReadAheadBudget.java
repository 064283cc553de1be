package io.homeward.storage.read;

import io.homeward.common.DirectMemoryLimit;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that the streams of a node's event loops share for read-ahead. Thread-safe. */
public final class ReadAheadBudget {
  private final long maxBytes;
  private final AtomicLong availableBytes;

  public ReadAheadBudget() {
    this(DirectMemoryLimit.READ_AHEAD.getBytes());
  }

  ReadAheadBudget(long maxBytes) {
    this.maxBytes = maxBytes;
    availableBytes = new AtomicLong(maxBytes);
  }

  /** Returns whether so many streams are open that a new one should not read ahead on trust. */
  boolean isContended() {
    return availableBytes.get() < maxBytes / 4 * 3;
  }

  boolean tryAcquire(int bytes) {
    return availableBytes.getAndUpdate(
            available -> available >= bytes ? available - bytes : available)
        >= bytes;
  }

  void release(int bytes) {
    availableBytes.addAndGet(bytes);
  }
}

package io.homeward.storage.read;

import io.homeward.common.load.LinkQueues;
import java.util.concurrent.atomic.AtomicLong;

/** What the readers of a node's event loops share. Thread-safe. */
public final class SharedReadState {
  /** One cache node's part of the read-ahead of a fast download. */
  private static final long INITIAL_WINDOW_BYTES = 16 << 20;

  private static final int HEAP_SHARE_DIVISOR = 32;

  final ReadAheadBudget readAheadBudget = new ReadAheadBudget();
  final HotChunkCache hotChunks =
      new HotChunkCache(Runtime.getRuntime().maxMemory() / HEAP_SHARE_DIVISOR);
  final LinkQueues linkQueues = new LinkQueues(INITIAL_WINDOW_BYTES);
  private final AtomicLong lastStreamId = new AtomicLong();

  /** Drops the object bytes that are cached in memory. */
  public void clearCaches(long nowNanos) {
    hotChunks.clear(nowNanos);
  }

  long createStreamId() {
    return lastStreamId.incrementAndGet();
  }
}

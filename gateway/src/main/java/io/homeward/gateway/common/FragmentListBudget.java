package io.homeward.gateway.common;

import io.homeward.protocol.index.LookupResult;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap for the fragment lists and extent locations of one node's downloads and copies.
 * Thread-safe.
 */
public final class FragmentListBudget {
  /** An estimate for parsed messages and the lists that refer to them. */
  private static final long HEAP_BYTES_PER_SERIALIZED_BYTE = 6;

  /** The limit on connections bounds lists up to this size, so long lists cannot block them. */
  private static final long MAX_UNCOUNTED_BYTES = 8 << 10;

  private final AtomicLong availableBytes;

  public FragmentListBudget(long maxBytes) {
    availableBytes = new AtomicLong(maxBytes);
  }

  /** Reserves the memory of a read's first {@code page}, and returns whether it fits. */
  public boolean tryReserve(LookupResult page) {
    long heapBytes = countBytes(page);
    return heapBytes == 0
        || availableBytes.getAndUpdate(left -> left >= heapBytes ? left - heapBytes : left)
            >= heapBytes;
  }

  /** Never fails a running read. A page with a successor is full, so the sum hardly grows. */
  public void replacePage(LookupResult page, LookupResult nextPage) {
    availableBytes.addAndGet(countBytes(page) - countBytes(nextPage));
  }

  public void releasePage(LookupResult page) {
    availableBytes.addAndGet(countBytes(page));
  }

  private static long countBytes(LookupResult page) {
    int listBytes = page.getSerializedSize() - page.getInfo().getSerializedSize();
    return Math.max(0, listBytes * HEAP_BYTES_PER_SERIALIZED_BYTE - MAX_UNCOUNTED_BYTES);
  }
}

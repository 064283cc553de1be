package io.homeward.gateway.common;

import io.homeward.protocol.index.LookupResult;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the heap for the fragment lists and extent locations of one node's downloads and copies.
 * Thread-safe.
 */
public final class FragmentListBudget {
  /** An estimate for parsed messages and the lists that refer to them. */
  private static final long HEAP_BYTES_PER_SERIALIZED_BYTE = 6;

  /** The limit on connections bounds lists up to this size, so long lists cannot block them. */
  private static final long MAX_UNCOUNTED_BYTES = 8 << 10;

  /** An access key leaves this fraction of what it holds free for other keys. */
  private static final int HEADROOM_DIVISOR = 4;

  private final Map<String, Long> reservedBytesByKeyId = new HashMap<>();
  private long availableBytes;

  public FragmentListBudget(long maxBytes) {
    availableBytes = maxBytes;
  }

  /** Reserves {@code heapBytes}, and returns whether they fit. */
  public boolean tryReserveBytes(String accessKeyId, long heapBytes) {
    if (heapBytes == 0) {
      return true;
    }
    synchronized (this) {
      long headroomBytes = reservedBytesByKeyId.getOrDefault(accessKeyId, 0L) / HEADROOM_DIVISOR;
      if (heapBytes + headroomBytes > availableBytes) {
        return false;
      }
      addBytes(accessKeyId, heapBytes);
      return true;
    }
  }

  public void releaseBytes(String accessKeyId, long heapBytes) {
    addBytes(accessKeyId, -heapBytes);
  }

  private void addBytes(String accessKeyId, long heapBytes) {
    if (heapBytes != 0) {
      synchronized (this) {
        availableBytes -= heapBytes;
        reservedBytesByKeyId.merge(
            accessKeyId, heapBytes, (held, added) -> held + added == 0 ? null : held + added);
      }
    }
  }

  /** Returns the memory that a read must reserve for the parsed {@code page}. */
  public static long countBytes(LookupResult page) {
    int listBytes = page.getSerializedSize() - page.getInfo().getSerializedSize();
    return Math.max(0, listBytes * HEAP_BYTES_PER_SERIALIZED_BYTE - MAX_UNCOUNTED_BYTES);
  }
}

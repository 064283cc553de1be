package io.homeward.shard.leader.changes;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits the memory of the changes that a node has read for the standbys in each region. Nobody
 * waits for it: pages shrink as it runs out. Any thread may call it.
 */
public final class PageBudget {
  static final long BYTES_PER_REGION = 32 << 20;
  static final long MIN_PAGE_BYTES = 8 << 10;
  private static final long MAX_PAGE_BYTES = 4 << 20;

  private final Map<String, Long> heldBytesByRegion = new HashMap<>();

  /** Returns the bytes that the next page may have, which count as held. */
  synchronized long reserveBytes(String region) {
    long freeBytes = BYTES_PER_REGION - heldBytesByRegion.getOrDefault(region, 0L);
    long bytes = Math.clamp(freeBytes / 8, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    heldBytesByRegion.merge(region, bytes, Long::sum);
    return bytes;
  }

  synchronized void releaseBytes(String region, long bytes) {
    heldBytesByRegion.merge(region, -bytes, Long::sum);
  }
}

package io.homeward.shard.leader.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import com.google.common.hash.Hashing;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.storage.Placements;
import java.time.Duration;

/**
 * Estimates which bytes a region's cache holds, from what that region has looked up. An error costs
 * a round trip or a repeated transfer.
 */
final class ReadHistory {
  /** The default retention of the regional caches. A read is kept for one to two periods. */
  private static final long PERIOD_NANOS = Duration.ofMinutes(10).toNanos();

  private static final int MAX_ENTRY_COUNT = 500_000;
  private static final int BLOCK_BYTES = 256 << 10;

  /** A longer range is recorded as a read of the whole version. */
  private static final int MAX_BLOCK_COUNT = 32;

  private BloomFilter<Long> currentFilter = createFilter();
  private BloomFilter<Long> previousFilter = createFilter();
  private long periodStartNanos;
  private int entryCount;

  ReadHistory(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  /** Returns a hash that identifies one region's reads of one version. */
  static long hashVersion(String region, String key, long version) {
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(version)
        .putInt(region.length())
        .putString(region, UTF_8)
        .putString(key, UTF_8)
        .hash()
        .asLong();
  }

  /** Returns whether most of {@code range} was read before. */
  boolean recordRead(long versionHash, ByteRange range, long nowNanos) {
    rotateIfDue(nowNanos);
    long firstBlock = range.getOffset() / BLOCK_BYTES;
    long blockCount = (Placements.getEndOffset(range) - 1) / BLOCK_BYTES - firstBlock + 1;
    if (blockCount > MAX_BLOCK_COUNT) {
      return addEntry(versionHash);
    }
    int knownCount = 0;
    for (long index = 0; index < blockCount; index++) {
      knownCount += addEntry(versionHash + 1 + firstBlock + index) ? 1 : 0;
    }
    return 2L * knownCount > blockCount
        || currentFilter.mightContain(versionHash)
        || previousFilter.mightContain(versionHash);
  }

  /** Returns whether the entry was known. */
  private boolean addEntry(long entry) {
    if (!currentFilter.put(entry)) {
      return true;
    }
    entryCount++;
    return previousFilter.mightContain(entry);
  }

  private void rotateIfDue(long nowNanos) {
    long ageNanos = nowNanos - periodStartNanos;
    if (ageNanos >= PERIOD_NANOS || entryCount >= MAX_ENTRY_COUNT) {
      previousFilter = ageNanos >= 2 * PERIOD_NANOS ? createFilter() : currentFilter;
      currentFilter = createFilter();
      periodStartNanos = nowNanos;
      entryCount = 0;
    }
  }

  private static BloomFilter<Long> createFilter() {
    return BloomFilter.create(Funnels.longFunnel(), MAX_ENTRY_COUNT, 0.005);
  }
}

package io.homeward.shard.api;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * An extent id is the id of the shard that holds its row, and a number that the shard allocates.
 */
public final class ExtentIds {
  private static final int NUMBER_BITS = 48;

  /** A resume skips at least this many replica ids, over twice as many as are ever allocated. */
  public static final long MIN_REPLICA_SKIP = 1L << 40;

  private ExtentIds() {}

  /**
   * Returns whether a shard whose counter is {@code nextNumber} has resumed since it issued {@code
   * replicaId}.
   */
  public static boolean predatesResume(long replicaId, long nextNumber) {
    return replicaId >= nextNumber || nextNumber - replicaId > MIN_REPLICA_SKIP / 2;
  }

  public static long create(int shardId, long number) {
    return (long) shardId << NUMBER_BITS | number;
  }

  public static int getShardId(long extentId) {
    return (int) (extentId >>> NUMBER_BITS);
  }

  public static Map<Integer, List<Long>> groupByShard(Collection<Long> extentIds) {
    return extentIds.stream()
        .distinct()
        .collect(Collectors.groupingBy(ExtentIds::getShardId, TreeMap::new, Collectors.toList()));
  }
}

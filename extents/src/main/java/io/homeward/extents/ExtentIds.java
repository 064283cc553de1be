package io.homeward.extents;

/**
 * An extent id is the id of the shard that holds its row, and a number that the shard allocates.
 */
public final class ExtentIds {
  private static final int NUMBER_BITS = 48;

  private ExtentIds() {}

  public static long create(int shardId, long number) {
    return (long) shardId << NUMBER_BITS | number;
  }

  public static int getShardId(long extentId) {
    return (int) (extentId >>> NUMBER_BITS);
  }
}

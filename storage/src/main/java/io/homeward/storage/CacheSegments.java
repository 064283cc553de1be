package io.homeward.storage;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.function.IntPredicate;

/** Assigns each segment of an extent to one cache node of a region. */
public final class CacheSegments {
  public static final int SEGMENT_BYTES = 4 << 20;

  private CacheSegments() {}

  /** Returns the end of the segment that holds the byte at {@code offset}. */
  public static long getSegmentEnd(long offset) {
    return (offset / SEGMENT_BYTES + 1) * SEGMENT_BYTES;
  }

  /** Uses rendezvous hashing, so a node's failure moves only its own segments. 0 means none. */
  public static int selectNode(
      List<Integer> nodeIds, IntPredicate isUsable, long extentId, long offset) {
    int bestNodeId = 0;
    long bestScore = Long.MIN_VALUE;
    for (int nodeId : nodeIds) {
      long score =
          Hashing.murmur3_32_fixed()
              .newHasher()
              .putLong(extentId)
              .putLong(offset / SEGMENT_BYTES)
              .putInt(nodeId)
              .hash()
              .asInt();
      if (score > bestScore && isUsable.test(nodeId)) {
        bestNodeId = nodeId;
        bestScore = score;
      }
    }
    return bestNodeId;
  }
}

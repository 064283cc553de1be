package io.homeward.shard.api;

import com.google.common.math.IntMath;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.Shard;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A session id is a gateway slot and a session epoch, and is unique within its home region. A slot
 * is a node id and the index of one of that node's writers.
 */
public final class SessionIds {
  private static final int WRITER_INDEX_BITS = 8;

  private SessionIds() {}

  /** Returns the slot of writer {@code writerIndex}, from 0 to 255, on node {@code nodeId}. */
  public static int createSlot(int nodeId, int writerIndex) {
    return nodeId << WRITER_INDEX_BITS | writerIndex;
  }

  public static long create(int slot, int sessionEpoch) {
    return (long) slot << Integer.SIZE | sessionEpoch;
  }

  public static int getSlot(long sessionId) {
    return (int) (sessionId >>> Integer.SIZE);
  }

  /** Returns a positive number that grows with every session of the slot. */
  public static int getSessionEpoch(long sessionId) {
    return (int) sessionId;
  }

  public static int getNodeId(long sessionId) {
    return getSlot(sessionId) >>> WRITER_INDEX_BITS;
  }

  /** Returns the shard that holds the slot's sessions and their extent rows. It never changes. */
  public static int getShardId(ClusterSnapshot snapshot, String homeRegion, int slot) {
    List<Shard> shards = snapshot.getShards(homeRegion);
    int nodeId = slot >>> WRITER_INDEX_BITS;
    int writerIndex = slot & ((1 << WRITER_INDEX_BITS) - 1);
    return shards.get((nodeId + writerIndex) % shards.size()).getId();
  }

  /**
   * Returns the slots of one event loop, each in another shard of {@code homeRegion}. The first is
   * the loop's usual one. No two of a node's {@code loopCount} loops share a slot.
   */
  public static List<Integer> listSlots(
      ClusterSnapshot snapshot, String homeRegion, int nodeId, int loopIndex, int loopCount) {
    int shardCount = snapshot.getShards(homeRegion).size();
    // A stride that is coprime to shardCount visits every shard.
    int stride =
        IntStream.iterate(loopCount, each -> each + 1)
            .filter(each -> IntMath.gcd(each, Math.max(1, shardCount)) == 1)
            .findFirst()
            .orElseThrow();
    return IntStream.iterate(
            loopIndex, index -> index < 1 << WRITER_INDEX_BITS, index -> index + stride)
        .limit(shardCount)
        .mapToObj(index -> createSlot(nodeId, index))
        .toList();
  }
}

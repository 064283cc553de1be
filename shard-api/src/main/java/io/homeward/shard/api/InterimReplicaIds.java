package io.homeward.shard.api;

import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Replica;
import java.util.random.RandomGenerator;

/**
 * The ids of interim replicas, which a region writes while the extent's shard does not answer. They
 * lie above every id that a shard allocates, and tell the shard all that it needs to adopt them.
 * From the highest bit: 0111, 20 bits of the extent's nonce, 32 random bits, and the code index.
 */
public final class InterimReplicaIds {
  public static final long MIN_ID = 7L << 60;

  private static final int CODE_INDEX_BITS = 8;
  private static final int NONCE_SHIFT = CODE_INDEX_BITS + Integer.SIZE;
  private static final int NONCE_BITS = 20;

  private InterimReplicaIds() {}

  public static long createId(ExtentLocation extent, int codeIndex, RandomGenerator random) {
    return getPrefix(extent)
        | Integer.toUnsignedLong(random.nextInt()) << CODE_INDEX_BITS
        | codeIndex;
  }

  public static boolean isInterim(long replicaId) {
    return replicaId >= MIN_ID;
  }

  /**
   * Returns whether {@code replicaId} was created for {@code extent}, and not another of its id.
   */
  public static boolean belongsTo(long replicaId, ExtentLocation extent) {
    return replicaId >>> NONCE_SHIFT == getPrefix(extent) >>> NONCE_SHIFT;
  }

  public static Replica createReplica(int nodeId, long replicaId) {
    return Replica.newBuilder()
        .setNodeId(nodeId)
        .setReplicaId(replicaId)
        .setCodeIndex((int) (replicaId % (1 << CODE_INDEX_BITS)))
        .build();
  }

  private static long getPrefix(ExtentLocation extent) {
    return MIN_ID | extent.getNonce() >>> (Long.SIZE - NONCE_BITS) << NONCE_SHIFT;
  }
}

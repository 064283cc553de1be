package io.homeward.storage.node;

import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.storage.Placements;
import io.homeward.storage.disk.BlockFormat;

/** The compact form of a {@link ReplicaKey}, in inventory order. */
record ReplicaId(long extentId, long replicaId) implements Comparable<ReplicaId> {
  static ReplicaId of(ReplicaKey key) {
    return new ReplicaId(key.getExtentId(), key.getReplicaId());
  }

  ReplicaKey toKey() {
    return Placements.createKey(extentId, replicaId);
  }

  BlockFormat getFormat() {
    return new BlockFormat(extentId, replicaId);
  }

  @Override
  public int compareTo(ReplicaId other) {
    int order = Long.compare(extentId, other.extentId);
    return order != 0 ? order : Long.compare(replicaId, other.replicaId);
  }
}

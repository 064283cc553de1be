package io.homeward.shard.leader.placement;

import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.state.catalog.CatalogReader;
import java.util.List;
import java.util.stream.Stream;

/** Cycles through the replicas on one node, across several reads of the catalog. */
final class ReferenceCursor {
  private final int nodeId;
  private ReplicaKey lastKey = ReplicaKey.getDefaultInstance();
  private long visitedCount;

  ReferenceCursor(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns up to {@code limit} distinct keys after the position, and wraps around at the end. */
  List<ReplicaKey> listNextKeys(CatalogReader catalog, int limit) {
    List<ReplicaKey> tail = catalog.listReferences(nodeId, lastKey, limit);
    List<ReplicaKey> head =
        catalog.listReferences(nodeId, ReplicaKey.getDefaultInstance(), limit - tail.size());
    return Stream.concat(tail.stream(), head.stream()).distinct().toList();
  }

  void advanceTo(ReplicaKey key) {
    lastKey = key;
    visitedCount++;
  }

  void startCycle() {
    visitedCount = 0;
  }

  boolean hasCompletedCycle(CatalogReader catalog) {
    return visitedCount >= catalog.getNodeUsage(nodeId).getCount();
  }
}

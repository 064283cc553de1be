package io.homeward.shard.leader.placement;

import io.homeward.shard.leader.catalog.NodeStates;
import io.homeward.shard.state.catalog.CatalogReader;
import java.util.HashMap;
import java.util.Map;

/**
 * The bytes of one shard's replicas on each node. Unlike a disk report, it includes the targets of
 * running tasks. Shards that each spread their own replicas need no coordination.
 */
final class NodeLoad {
  private final NodeStates nodes;
  private final Map<Integer, Long> bytesByNodeId = new HashMap<>();

  NodeLoad(CatalogReader catalog, NodeStates nodes) {
    this.nodes = nodes;
    catalog.getUsageByNodeId().forEach((nodeId, usage) -> addBytes(nodeId, usage.getBytes()));
  }

  long getBytes(int nodeId) {
    return bytesByNodeId.getOrDefault(nodeId, 0L);
  }

  /** Returns the node's bytes, with {@code addedBytes} more, over its capacity. */
  double getFillRatio(int nodeId, long addedBytes) {
    return (double) (getBytes(nodeId) + addedBytes) / Math.max(1, nodes.getCapacityBytes(nodeId));
  }

  /** Accounts for a planned move. */
  void addBytes(int nodeId, long bytes) {
    bytesByNodeId.merge(nodeId, bytes, Long::sum);
  }
}

package io.homeward.relocation;

import io.homeward.protocol.extents.NodeShare;
import io.homeward.protocol.extents.RebalanceState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The state of a region's rebalancing.
 *
 * @param surplusBytes what the nodes hold above their share of the region's home extents
 * @param movingExtentCount extents with a replica that is being moved
 * @param isScanning a shard has not examined every replica that might move, or every live node
 * @param shareRatiosByNodeId each node's bytes over its share
 */
public record RebalanceProgress(
    long surplusBytes,
    long movingExtentCount,
    boolean isScanning,
    Map<Integer, Double> shareRatiosByNodeId) {
  static RebalanceProgress sumShards(List<RebalanceState> shards, List<Integer> liveNodeIds) {
    boolean isScanning = shards.stream().anyMatch(RebalanceState::getIsScanning);
    Map<Integer, Double> shareRatios = new TreeMap<>();
    if (shards.stream().allMatch(shard -> shard.getNodesCount() > 0)) {
      for (int nodeId : liveNodeIds) {
        List<NodeShare> shares =
            shards.stream()
                .filter(shard -> shard.containsNodes(nodeId))
                .map(shard -> shard.getNodesOrThrow(nodeId))
                .toList();
        isScanning |= shares.size() < shards.size();
        long storedBytes = shares.stream().mapToLong(NodeShare::getStoredBytes).sum();
        long shareBytes = shares.stream().mapToLong(NodeShare::getShareBytes).sum();
        shareRatios.put(nodeId, shareBytes == 0 ? 1 : (double) storedBytes / shareBytes);
      }
    }
    return new RebalanceProgress(
        shards.stream().mapToLong(RebalanceState::getSurplusBytes).sum(),
        shards.stream().mapToLong(RebalanceState::getMovingExtentCount).sum(),
        isScanning,
        shareRatios);
  }

  /** Returns whether no further move would make the disks more even. */
  public boolean isDone() {
    return movingExtentCount == 0 && !isScanning;
  }
}

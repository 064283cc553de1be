package io.homeward.extents.leader;

import io.homeward.extents.ExtentRows;
import io.homeward.extents.catalog.CatalogReader;
import io.homeward.extents.catalog.ExtentFlag;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.RebalanceState;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaKey;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Plans the moves that fill the home nodes in proportion to their capacity, in rounds. The moves
 * are marked in the extent rows and each round starts from the present state, so rebalancing
 * resumes from any interruption. Each move leaves its target emptier than its source was, so the
 * rounds end.
 */
final class RebalancePlanner {
  record Round(List<ReplicaKey> evictedKeys, RebalanceState progress) {}

  /** A node within this fraction above the mean is left alone. */
  private static final double TOLERANCE = 0.05;

  private static final int MAX_MOVES_PER_ROUND = 128;
  private static final int MAX_EXAMINED_PER_NODE = 256;

  private final NodeStates nodes;
  private final LeasePlanner leasePlanner;
  private final String homeRegion;

  RebalancePlanner(NodeStates nodes, LeasePlanner leasePlanner, String homeRegion) {
    this.nodes = nodes;
    this.leasePlanner = leasePlanner;
    this.homeRegion = homeRegion;
  }

  /** Plans no move while those of the previous round are running. */
  Round planRound(CatalogReader catalog) {
    var load = new NodeLoad(catalog, nodes);
    List<Integer> nodeIds =
        nodes.listWorkingNodes(homeRegion).stream()
            .map(Node::getId)
            .sorted(Comparator.comparingDouble(nodeId -> -load.getFillRatio(nodeId, 0)))
            .toList();
    double meanRatio =
        (double) nodeIds.stream().mapToLong(load::getBytes).sum()
            / Math.max(1, nodeIds.stream().mapToLong(nodes::getCapacityBytes).sum());
    long surplusBytes =
        nodeIds.stream()
            .mapToLong(
                id -> load.getBytes(id) - (long) (meanRatio * (double) nodes.getCapacityBytes(id)))
            .filter(surplus -> surplus > 0)
            .sum();
    long movingCount = catalog.countFlaggedExtents(ExtentFlag.EVICTING);
    Map<Long, ReplicaKey> keysByExtentId = new LinkedHashMap<>();
    if (movingCount == 0) {
      nodeIds.forEach(
          nodeId -> planMoves(catalog, load, nodeId, meanRatio * (1 + TOLERANCE), keysByExtentId));
    }
    return new Round(
        List.copyOf(keysByExtentId.values()),
        RebalanceState.newBuilder()
            .setSurplusBytes(surplusBytes)
            .setMovingExtentCount(movingCount + keysByExtentId.size())
            .build());
  }

  private void planMoves(
      CatalogReader catalog,
      NodeLoad load,
      int nodeId,
      double maxRatio,
      Map<Long, ReplicaKey> keysByExtentId) {
    if (load.getFillRatio(nodeId, 0) <= maxRatio || keysByExtentId.size() >= MAX_MOVES_PER_ROUND) {
      return;
    }
    for (ReplicaKey key :
        catalog.listReferences(nodeId, ReplicaKey.getDefaultInstance(), MAX_EXAMINED_PER_NODE)) {
      if (!keysByExtentId.containsKey(key.getExtentId())
          && planMove(catalog.findExtent(key.getExtentId()).orElseThrow(), nodeId, load)) {
        keysByExtentId.put(key.getExtentId(), key);
        if (load.getFillRatio(nodeId, 0) <= maxRatio
            || keysByExtentId.size() >= MAX_MOVES_PER_ROUND) {
          return;
        }
      }
    }
  }

  /** Records in {@code load} the move of the extent's replica off the node, if that helps. */
  private boolean planMove(ExtentRow row, int nodeId, NodeLoad load) {
    if (!ExtentRows.hasLiveBytes(row) || row.hasLease()) {
      return false;
    }
    long length = ExtentRows.getReplicaLength(row);
    Optional<Replica> replica =
        ExtentRows.getPlacement(row).getReplicasList().stream()
            .filter(each -> each.getNodeId() == nodeId)
            .findFirst();
    Optional<Integer> target =
        replica
            .flatMap(each -> leasePlanner.findMoveTarget(row, each, load))
            .filter(targetId -> load.getFillRatio(targetId, length) < load.getFillRatio(nodeId, 0));
    target.ifPresent(
        targetId -> {
          load.addBytes(nodeId, -length);
          load.addBytes(targetId, length);
        });
    return target.isPresent();
  }
}

package io.homeward.shard.leader.placement;

import static java.util.Objects.requireNonNull;

import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.NodeShare;
import io.homeward.protocol.extents.RebalanceState;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.leader.catalog.NodeStates;
import io.homeward.shard.state.catalog.CatalogReader;
import io.homeward.shard.state.catalog.ExtentFlag;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Plans the moves that fill the home nodes in proportion to their capacity, in rounds. The moves
 * are marked in the extent rows and each round starts from the present state, so rebalancing
 * resumes from any interruption. Each move leaves its target emptier than its source was, so the
 * rounds end.
 */
public final class RebalancePlanner {
  public record Round(List<ReplicaKey> evictedKeys, RebalanceState progress) {}

  /** Nothing moves while every node is within this fraction of the mean. */
  private static final double TOLERANCE = 0.05;

  private static final int MAX_MOVES_PER_ROUND = 128;
  private static final int MAX_EXAMINED_PER_NODE = 256;

  /**
   * A round after a longer pause belongs to a new rebalance, which examines every replica again.
   */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final NodeStates nodes;
  private final LeasePlanner leasePlanner;
  private final String homeRegion;
  private final LongSupplier nanoClock;
  private final Map<Integer, ReferenceCursor> cursorsByNodeId = new HashMap<>();
  private long lastRoundNanos;

  public RebalancePlanner(
      NodeStates nodes, LeasePlanner leasePlanner, String homeRegion, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.nodes = nodes;
    this.leasePlanner = leasePlanner;
    this.homeRegion = homeRegion;
  }

  /** Plans no move while those of the previous round are running. It may run on any thread. */
  public synchronized Round planRound(CatalogReader catalog) {
    var load = new NodeLoad(catalog, nodes);
    List<Integer> nodeIds =
        nodes.listWorkingNodes(homeRegion).stream()
            .map(Node::getId)
            .sorted(Comparator.comparingDouble(nodeId -> -load.getFillRatio(nodeId, 0)))
            .toList();
    resetStaleCursors(nodeIds);
    double meanRatio =
        (double) nodeIds.stream().mapToLong(load::getBytes).sum()
            / Math.max(1, nodeIds.stream().mapToLong(nodes::getCapacityBytes).sum());
    RebalanceState.Builder progress = describeShares(load, nodeIds, meanRatio);
    long movingCount = catalog.countFlaggedExtents(ExtentFlag.EVICTING);
    Map<Long, ReplicaKey> keysByExtentId = new LinkedHashMap<>();
    if (movingCount == 0) {
      for (int nodeId : nodeIds) {
        double maxRatio = getMaxRatio(load, nodeIds, meanRatio);
        if (load.getFillRatio(nodeId, 0) > maxRatio
            && keysByExtentId.size() < MAX_MOVES_PER_ROUND
            && !planMoves(catalog, load, nodeId, maxRatio, keysByExtentId)) {
          progress.setIsScanning(true);
        }
      }
    }
    progress.setMovingExtentCount(movingCount + keysByExtentId.size());
    if (progress.getMovingExtentCount() > 0) {
      cursorsByNodeId.values().forEach(ReferenceCursor::startCycle);
    }
    return new Round(List.copyOf(keysByExtentId.values()), progress.build());
  }

  private void resetStaleCursors(List<Integer> nodeIds) {
    long nowNanos = nanoClock.getAsLong();
    if (!cursorsByNodeId.keySet().equals(Set.copyOf(nodeIds))
        || nowNanos - lastRoundNanos > IDLE_TIMEOUT.toNanos()) {
      cursorsByNodeId.clear();
      nodeIds.forEach(nodeId -> cursorsByNodeId.put(nodeId, new ReferenceCursor(nodeId)));
    }
    lastRoundNanos = nowNanos;
  }

  private RebalanceState.Builder describeShares(
      NodeLoad load, List<Integer> nodeIds, double meanRatio) {
    RebalanceState.Builder progress = RebalanceState.newBuilder();
    long surplusBytes = 0;
    for (int nodeId : nodeIds) {
      long shareBytes = (long) (meanRatio * (double) nodes.getCapacityBytes(nodeId));
      surplusBytes += Math.max(0, load.getBytes(nodeId) - shareBytes);
      progress.putNodes(
          nodeId,
          NodeShare.newBuilder()
              .setStoredBytes(load.getBytes(nodeId))
              .setShareBytes(shareBytes)
              .build());
    }
    return progress.setSurplusBytes(surplusBytes);
  }

  /** In a large region, one empty node lowers the mean by less than the tolerance. */
  private double getMaxRatio(NodeLoad load, List<Integer> nodeIds, double meanRatio) {
    boolean hasUnderfilledNode =
        nodeIds.stream()
            .filter(nodeId -> nodes.getCapacityBytes(nodeId) > 0)
            .anyMatch(nodeId -> load.getFillRatio(nodeId, 0) < meanRatio * (1 - TOLERANCE));
    return hasUnderfilledNode ? meanRatio : meanRatio * (1 + TOLERANCE);
  }

  /** Returns whether every replica on the node has been examined since the last move. */
  private boolean planMoves(
      CatalogReader catalog,
      NodeLoad load,
      int nodeId,
      double maxRatio,
      Map<Long, ReplicaKey> keysByExtentId) {
    ReferenceCursor cursor = requireNonNull(cursorsByNodeId.get(nodeId));
    for (ReplicaKey key : cursor.listNextKeys(catalog, MAX_EXAMINED_PER_NODE)) {
      cursor.advanceTo(key);
      if (!keysByExtentId.containsKey(key.getExtentId())
          && planMove(catalog.findExtent(key.getExtentId()).orElseThrow(), nodeId, load)) {
        keysByExtentId.put(key.getExtentId(), key);
        if (load.getFillRatio(nodeId, 0) <= maxRatio
            || keysByExtentId.size() >= MAX_MOVES_PER_ROUND) {
          break;
        }
      }
    }
    return cursor.hasCompletedCycle(catalog);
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

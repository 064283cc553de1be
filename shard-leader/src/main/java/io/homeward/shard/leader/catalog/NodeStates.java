package io.homeward.shard.leader.catalog;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterView;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.ExtentRows;
import java.time.Duration;
import java.util.List;

/**
 * Combines the cluster map with node health, to plan tasks. A node of unknown health counts as
 * working, so this is no evidence that bytes exist; see {@link RedundancyChecker}.
 */
public record NodeStates(ClusterView view, ClusterHealth health) {
  public boolean isRemoved(int nodeId) {
    return hasState(nodeId, NodeState.NODE_STATE_REMOVED);
  }

  public boolean isDecommissioning(int nodeId) {
    return hasState(nodeId, NodeState.NODE_STATE_DECOMMISSIONING);
  }

  /** Returns whether the node is removed, or has been down for at least {@code duration}. */
  public boolean isGoneFor(int nodeId, Duration duration) {
    return isRemoved(nodeId) || health.getHealth(nodeId).isDownFor(duration);
  }

  public boolean isGone(int nodeId) {
    return isGoneFor(nodeId, Duration.ZERO);
  }

  public boolean isIntact(ExtentRow row, Replica replica) {
    return !isGone(replica.getNodeId()) && !ExtentRows.isDamaged(row, replica);
  }

  /** Returns how many further losses the extent survives. */
  public int countSpareReplicas(ExtentRow row) {
    return ExtentRows.countSpareReplicas(
        ExtentRows.getPlacement(row), replica -> isIntact(row, replica));
  }

  /** Returns whether the nodes that are not gone have enough replicas, damaged or not. */
  public boolean isReadable(ExtentRow row) {
    return ExtentRows.countSpareReplicas(
            ExtentRows.getPlacement(row), replica -> !isGone(replica.getNodeId()))
        >= 0;
  }

  /** Returns whether the undamaged replicas do not cover the extent, even if all nodes return. */
  boolean lacksUndamagedReplicas(ExtentRow row) {
    return ExtentRows.countSpareReplicas(
            ExtentRows.getPlacement(row),
            replica -> !isRemoved(replica.getNodeId()) && !ExtentRows.isDamaged(row, replica))
        < 0;
  }

  /** Returns the storage nodes that are alive and may receive new work. */
  public List<Node> listWorkingNodes(String region) {
    return view.getSnapshot().getActiveNodes(region, Role.ROLE_STORAGE).stream()
        .filter(node -> health.getHealth(node.getId()).isAlive())
        .toList();
  }

  public long getCapacityBytes(int nodeId) {
    return health.getHealth(nodeId).disk().capacityBytes();
  }

  private boolean hasState(int nodeId, NodeState state) {
    return view.getSnapshot().findNode(nodeId).filter(node -> node.getState() == state).isPresent();
  }
}

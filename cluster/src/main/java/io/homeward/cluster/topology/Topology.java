package io.homeward.cluster.topology;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.health.HealthTable;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.topology.VoterPlanner.VoterMove;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.RegionState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Changes the nodes, regions and group placements in the map. Every operation is idempotent. Any
 * thread may call, and futures fail with a {@link ClusterException}.
 */
public final class Topology {
  /** A region with fewer storage nodes cannot hold data that survives two losses. */
  public static final int MIN_STORAGE_NODE_COUNT = 3;

  private final ClusterView view;
  private final MapUpdater updater;
  private final HealthTable health;

  public Topology(ClusterView view, MapUpdater updater, HealthTable health) {
    this.view = view;
    this.updater = updater;
    this.health = health;
  }

  /** Adds {@code node} and its region, or updates the node's addresses and failure domain. */
  CompletableFuture<ClusterSnapshot> announceNode(Node node) {
    return update(map -> NodeChanges.announceNode(map, node));
  }

  /** Starts to empty a node. Refuses if the others cannot take over its data or its votes. */
  public CompletableFuture<ClusterSnapshot> startDecommission(int nodeId) {
    return update(map -> NodeChanges.startDecommission(map, nodeId));
  }

  public CompletableFuture<ClusterSnapshot> cancelDecommission(int nodeId) {
    return update(map -> NodeChanges.setNodeState(map, nodeId, NodeState.NODE_STATE_ACTIVE));
  }

  /** Removes a node that the caller has found empty, unless its decommission was cancelled. */
  public CompletableFuture<ClusterSnapshot> finishDecommission(int nodeId) {
    return finishDecommission(nodeId, /* hasDeletedIndex= */ false);
  }

  /** {@code hasDeletedIndex} needs feature version 4. */
  public CompletableFuture<ClusterSnapshot> finishDecommission(
      int nodeId, boolean hasDeletedIndex) {
    return update(
        map -> {
          NodeChanges.finishDecommission(map, nodeId);
          if (hasDeletedIndex) {
            NodeChanges.changeNode(map, nodeId, node -> node.setHasDeletedIndex(true));
          }
        });
  }

  /** Records that the disks of the removed nodes called {@code name} hold nothing any more. */
  public CompletableFuture<ClusterSnapshot> markNodeWiped(String name) {
    return update(map -> NodeChanges.markNodeWiped(map, name));
  }

  /**
   * Removes a node for good. Whatever it still holds counts as lost, and is repaired. Refuses if a
   * group needs the node for its quorum, because a removed node can never vote again.
   */
  public CompletableFuture<ClusterSnapshot> removeNode(int nodeId) {
    return update(map -> NodeChanges.removeNode(map, health, nodeId));
  }

  /**
   * Creates {@code shardCount} shards on the live index nodes of {@code region}, unless it already
   * has shards. Fails with {@code UNAVAILABLE} while too few of them are live.
   */
  public CompletableFuture<ClusterSnapshot> addHomeRegion(String region, int shardCount) {
    return update(map -> RegionChanges.addHomeRegion(map, health, region, shardCount));
  }

  /**
   * Moves a region to {@code state}; a home can only become {@code LOST}. Any state but {@code
   * ACTIVE} raises the required map version, so that the region's gateways cannot commit without
   * knowing of it. {@code LOST} and {@code REMOVED} are final, and remove the region's nodes.
   * Another home succeeds the default one. {@link HomeRemoval} first makes sure that a home has
   * stopped.
   */
  public CompletableFuture<ClusterSnapshot> setRegionState(String region, RegionState state) {
    return update(map -> RegionChanges.setRegionState(map, health, region, state));
  }

  /** See {@link RegionChanges#finishRemoval}. */
  CompletableFuture<List<String>> finishRemoval(String home, ClusterSnapshot inspected) {
    return updater.updateMap(map -> RegionChanges.finishRemoval(map, health, home, inspected));
  }

  /** Lets {@code home} obtain leases again, unless its removal has finished. */
  public CompletableFuture<ClusterSnapshot> cancelRemoval(String home) {
    return update(map -> RegionChanges.cancelRemoval(map, home));
  }

  /** Replaces one voter of a group by a live index node, for a shard in the same region. */
  public CompletableFuture<ClusterSnapshot> moveVoter(
      int groupId, int sourceNodeId, int targetNodeId) {
    return update(
        map ->
            PlacementChanges.applyMove(
                map, health, new VoterMove(groupId, sourceNodeId, targetNodeId)));
  }

  /** Starts one move that evens out the shard replicas. Returns false if there is none. */
  public CompletableFuture<Boolean> startBalancingMove() {
    return new VoterPlanner(view.getSnapshot(), health)
        .findBalancingMove()
        .map(
            move ->
                update(map -> PlacementChanges.applyMove(map, health, move)).thenApply(_ -> true))
        .orElse(completedFuture(false));
  }

  /** Applies {@code change} to every node that is not removed. It must keep id, name and state. */
  public CompletableFuture<ClusterSnapshot> changeNodes(UnaryOperator<Node.Builder> change) {
    return update(
        map ->
            new ClusterSnapshot(map.build())
                .getNodes()
                .forEach(node -> NodeChanges.changeNode(map, node.getId(), change)));
  }

  /** Sets the leaving nodes to {@code remainingNodeIds}, unless {@code placement} has changed. */
  public CompletableFuture<ClusterSnapshot> completeMoves(
      int groupId, GroupPlacement placement, List<Integer> remainingNodeIds) {
    return update(map -> PlacementChanges.completeMoves(map, groupId, placement, remainingNodeIds));
  }

  public CompletableFuture<ClusterSnapshot> markEstablished(int groupId) {
    return update(map -> PlacementChanges.markEstablished(map, groupId));
  }

  private CompletableFuture<ClusterSnapshot> update(Consumer<ClusterMap.Builder> change) {
    return updater
        .updateMap(
            map -> {
              change.accept(map);
              return map;
            })
        .thenApply(_ -> view.getSnapshot());
  }

  public static boolean isFinal(RegionState state) {
    return state == RegionState.REGION_STATE_LOST || state == RegionState.REGION_STATE_REMOVED;
  }
}

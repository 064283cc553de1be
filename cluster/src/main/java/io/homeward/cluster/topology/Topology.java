package io.homeward.cluster.topology;

import static io.homeward.cluster.map.MapEntries.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.cluster.health.HealthTable;
import io.homeward.cluster.map.MapEntries;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.topology.VoterPlanner.VoterMove;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Revocations;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Region;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Role;
import java.util.List;
import java.util.Optional;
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
    return update(
        map -> {
          var snapshot = new ClusterSnapshot(map.build());
          Optional<Node> known = snapshot.findNode(node.getId());
          if (known.isPresent()) {
            require(
                known.get().getName().equals(node.getName())
                    && known.get().getRegion().equals(node.getRegion()),
                Reason.INVALID_ARGUMENT,
                "nodeId=%d belongs to node=%s in region=%s"
                    .formatted(node.getId(), known.get().getName(), known.get().getRegion()));
            require(
                !snapshot.isRemoved(node.getId())
                    && (snapshot.featureVersion() < FeatureVersion.V2
                        || node.getCertificateIssuedSeconds()
                            >= known.get().getCertificateIssuedSeconds()),
                Reason.INVALID_ARGUMENT,
                "node=%s has been removed, or its certificate has been replaced"
                    .formatted(node.getName()));
            changeNode(map, node.getId(), entry -> applyConfiguration(entry.build(), node));
            return;
          }
          require(
              snapshot.findNode(node.getName()).isEmpty(),
              Reason.ALREADY_EXISTS,
              "node=%s already exists with another id".formatted(node.getName()));
          Optional<Region> region = snapshot.findRegion(node.getRegion());
          require(
              region.stream().allMatch(Topology::isActive),
              Reason.INVALID_ARGUMENT,
              "region=%s has been drained or lost; use a new name".formatted(node.getRegion()));
          if (region.isEmpty()) {
            map.addRegions(Region.newBuilder().setName(node.getRegion()));
          }
          map.addNodes(node);
        });
  }

  /** Returns {@code entry} with the fields that a restart with {@code configured} may change. */
  static Node.Builder applyConfiguration(Node entry, Node configured) {
    return entry.toBuilder()
        .setFailureDomain(configured.getFailureDomain())
        .setHost(configured.getHost())
        .setPort(configured.getPort())
        .setS3Endpoint(configured.getS3Endpoint())
        .setAdminEndpoint(configured.getAdminEndpoint())
        .setCertificateIssuedSeconds(
            Math.max(
                entry.getCertificateIssuedSeconds(), configured.getCertificateIssuedSeconds()));
  }

  /** Starts to empty a node. Refuses if the others cannot take over its data or its votes. */
  public CompletableFuture<ClusterSnapshot> startDecommission(int nodeId) {
    return update(
        map -> {
          setNodeState(map, nodeId, NodeState.NODE_STATE_DECOMMISSIONING);
          var snapshot = new ClusterSnapshot(map.build());
          Node node = snapshot.getNode(nodeId);
          if (node.getRolesList().contains(Role.ROLE_STORAGE)) {
            requireNodes(snapshot, node.getRegion(), Role.ROLE_STORAGE, MIN_STORAGE_NODE_COUNT);
          }
          if (!snapshot.getHostedGroupIds(nodeId).isEmpty()) {
            requireNodes(snapshot, node.getRegion(), Role.ROLE_INDEX, GroupPlacements.VOTER_COUNT);
          }
        });
  }

  public CompletableFuture<ClusterSnapshot> cancelDecommission(int nodeId) {
    return update(map -> setNodeState(map, nodeId, NodeState.NODE_STATE_ACTIVE));
  }

  /** Removes a node that the caller has found empty, unless its decommission was cancelled. */
  public CompletableFuture<ClusterSnapshot> finishDecommission(int nodeId) {
    return update(
        map -> {
          require(
              new ClusterSnapshot(map.build()).getNode(nodeId).getState()
                  != NodeState.NODE_STATE_ACTIVE,
              Reason.INVALID_ARGUMENT,
              "The decommission of nodeId=%d was cancelled".formatted(nodeId));
          setNodeState(map, nodeId, NodeState.NODE_STATE_REMOVED);
        });
  }

  /**
   * Removes a node for good. Whatever it still holds counts as lost, and is repaired. Refuses if a
   * group needs the node for its quorum, because a removed node can never vote again.
   */
  public CompletableFuture<ClusterSnapshot> removeNode(int nodeId) {
    return update(
        map -> {
          var snapshot = new ClusterSnapshot(map.build());
          if (!snapshot.isRemoved(nodeId)) {
            for (int groupId : snapshot.getHostedGroupIds(nodeId)) {
              requireQuorumWithout(snapshot, groupId, getPlacement(map, groupId), nodeId);
            }
          }
          setNodeState(map, nodeId, NodeState.NODE_STATE_REMOVED);
        });
  }

  /**
   * Leaving nodes count, since their successors may not vote yet. If {@code nodeId} is down, its
   * removal stops no group, so it suffices that the other nodes that are down can return.
   */
  private void requireQuorumWithout(
      ClusterSnapshot snapshot, int groupId, GroupPlacement placement, int nodeId) {
    boolean isRunning = !health.isDown(nodeId);
    List<String> absentNames =
        ClusterSnapshot.getHostNodeIds(placement).stream()
            .filter(
                id -> id == nodeId || snapshot.isRemoved(id) || (isRunning && health.isDown(id)))
            .map(id -> snapshot.getNode(id).getName())
            .toList();
    require(
        2 * absentNames.size() < placement.getVoterNodeIdsCount(),
        Reason.INVALID_ARGUMENT,
        "group=%d would have no quorum without %s. Start the nodes that are down, with empty disks if necessary, or add index nodes and wait until they vote"
            .formatted(groupId, absentNames));
    require(
        placement.getIsEstablished() || InitialVoters.mayOmitNode(snapshot, placement, nodeId),
        Reason.INVALID_ARGUMENT,
        "group=%d has not started, and cannot without node=%s. Start that node, with an empty disk if necessary"
            .formatted(groupId, snapshot.getNode(nodeId).getName()));
  }

  /**
   * Creates {@code shardCount} shards on the live index nodes of {@code region}, unless it already
   * has shards. Fails with {@code UNAVAILABLE} while too few of them are live.
   */
  public CompletableFuture<ClusterSnapshot> addHomeRegion(String region, int shardCount) {
    return update(
        map -> {
          var snapshot = new ClusterSnapshot(map.build());
          require(
              isActive(map.getRegions(getRegionIndex(map, region))),
              Reason.INVALID_ARGUMENT,
              "region=%s is not active".formatted(region));
          require(
              shardCount >= 1 && shardCount <= InitialMap.MAX_SHARDS_PER_REGION,
              Reason.INVALID_ARGUMENT,
              "shardCount=%d must be from 1 to %d"
                  .formatted(shardCount, InitialMap.MAX_SHARDS_PER_REGION));
          if (snapshot.getShards(region).isEmpty()) {
            requireNodes(snapshot, region, Role.ROLE_INDEX, GroupPlacements.VOTER_COUNT);
            requireNodes(snapshot, region, Role.ROLE_STORAGE, MIN_STORAGE_NODE_COUNT);
            List<Node> liveNodes =
                snapshot.getActiveNodes(region, Role.ROLE_INDEX).stream()
                    .filter(node -> health.getHealth(node.getId()).isAlive())
                    .toList();
            require(
                liveNodes.size() >= GroupPlacements.VOTER_COUNT,
                Reason.UNAVAILABLE,
                "region=%s needs %d live index nodes, but has %d"
                    .formatted(region, GroupPlacements.VOTER_COUNT, liveNodes.size()));
            InitialMap.addShards(map, region, shardCount, liveNodes);
          }
        });
  }

  /**
   * Moves a region to {@code state}; a home can only become {@code LOST}. Any state but {@code
   * ACTIVE} raises the required map version, so that the region's gateways cannot commit without
   * knowing of it. {@code LOST} and {@code REMOVED} are final, and remove the region's nodes.
   */
  public CompletableFuture<ClusterSnapshot> setRegionState(String region, RegionState state) {
    return update(
        map -> {
          var snapshot = new ClusterSnapshot(map.build());
          int index = getRegionIndex(map, region);
          RegionState current = map.getRegions(index).getState();
          if (current == state) {
            return;
          }
          if (!snapshot.getShards(region).isEmpty()) {
            requireRemovableHome(snapshot, region, state);
          }
          require(
              !isFinal(current),
              Reason.INVALID_ARGUMENT,
              "region=%s has already been removed".formatted(region));
          require(
              state != RegionState.REGION_STATE_REMOVED
                  || current == RegionState.REGION_STATE_DRAINING,
              Reason.INVALID_ARGUMENT,
              "region=%s must drain before it is removed".formatted(region));
          map.setRegions(index, map.getRegions(index).toBuilder().setState(state));
          if (state != RegionState.REGION_STATE_ACTIVE) {
            Revocations.withdrawAllPrincipals(map);
          }
          if (isFinal(state)) {
            snapshot
                .getNodes(region)
                .forEach(node -> setNodeState(map, node.getId(), NodeState.NODE_STATE_REMOVED));
          }
        });
  }

  private static void requireRemovableHome(
      ClusterSnapshot snapshot, String region, RegionState state) {
    require(
        state == RegionState.REGION_STATE_LOST
            && !region.equals(snapshot.getMap().getDefaultHomeRegion()),
        Reason.INVALID_ARGUMENT,
        "region=%s is a home region, which cannot be removed".formatted(region));
    require(
        snapshot.featureVersion() >= FeatureVersion.V3,
        Reason.INVALID_ARGUMENT,
        "The removal of home region=%s needs feature version 3; start and upgrade all nodes of the other regions"
            .formatted(region));
  }

  /** Replaces one voter of a group by a live index node of the same region. */
  public CompletableFuture<ClusterSnapshot> moveVoter(
      int groupId, int sourceNodeId, int targetNodeId) {
    return update(map -> applyMove(map, new VoterMove(groupId, sourceNodeId, targetNodeId)));
  }

  /** Starts one move that evens out the shard replicas. Returns false if there is none. */
  public CompletableFuture<Boolean> startBalancingMove() {
    return new VoterPlanner(view.getSnapshot(), health)
        .findBalancingMove()
        .map(move -> update(map -> applyMove(map, move)).thenApply(_ -> true))
        .orElse(completedFuture(false));
  }

  /** Applies {@code change} to every node that is not removed. It must keep id, name and state. */
  public CompletableFuture<ClusterSnapshot> changeNodes(UnaryOperator<Node.Builder> change) {
    return update(
        map ->
            new ClusterSnapshot(map.build())
                .getNodes()
                .forEach(node -> changeNode(map, node.getId(), change)));
  }

  /** Sets the leaving nodes to {@code remainingNodeIds}, unless {@code placement} has changed. */
  public CompletableFuture<ClusterSnapshot> completeMoves(
      int groupId, GroupPlacement placement, List<Integer> remainingNodeIds) {
    return update(
        map -> {
          if (getPlacement(map, groupId).equals(placement)) {
            setPlacement(
                map,
                groupId,
                placement.toBuilder()
                    .clearLeavingNodeIds()
                    .addAllLeavingNodeIds(remainingNodeIds)
                    .build());
          }
        });
  }

  public CompletableFuture<ClusterSnapshot> markEstablished(int groupId) {
    return update(
        map ->
            setPlacement(
                map,
                groupId,
                getPlacement(map, groupId).toBuilder().setIsEstablished(true).build()));
  }

  private void applyMove(ClusterMap.Builder map, VoterMove move) {
    var snapshot = new ClusterSnapshot(map.build());
    GroupPlacement placement = getPlacement(map, move.groupId());
    List<Integer> voters = placement.getVoterNodeIdsList();
    if (voters.contains(move.targetNodeId()) && !voters.contains(move.sourceNodeId())) {
      return;
    }
    Node source = snapshot.getNode(move.sourceNodeId());
    Node target = snapshot.getNode(move.targetNodeId());
    require(
        voters.contains(source.getId()),
        Reason.INVALID_ARGUMENT,
        "node=%s is no voter of group=%d".formatted(source.getName(), move.groupId()));
    require(
        snapshot.getActiveNodes(source.getRegion(), Role.ROLE_INDEX).contains(target)
            && !voters.contains(target.getId()),
        Reason.INVALID_ARGUMENT,
        "node=%s must be an active index node of region=%s that is no voter of group=%d"
            .formatted(target.getName(), source.getRegion(), move.groupId()));
    require(
        health.getHealth(target.getId()).isAlive(),
        Reason.UNAVAILABLE,
        "node=%s does not answer".formatted(target.getName()));
    require(
        new VoterPlanner(snapshot, health).mayLeave(placement, source.getId()),
        Reason.UNAVAILABLE,
        "group=%d has not finished its earlier moves".formatted(move.groupId()));
    setPlacement(
        map,
        move.groupId(),
        placement.toBuilder()
            .setVoterNodeIds(voters.indexOf(source.getId()), target.getId())
            .clearLeavingNodeIds()
            .addAllLeavingNodeIds(
                placement.getLeavingNodeIdsList().stream()
                    .filter(nodeId -> nodeId != target.getId())
                    .toList())
            .addLeavingNodeIds(source.getId())
            .build());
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

  private static void requireNodes(ClusterSnapshot snapshot, String region, Role role, int count) {
    int activeCount = snapshot.getActiveNodes(region, role).size();
    require(
        activeCount >= count,
        Reason.INVALID_ARGUMENT,
        "region=%s needs %d active nodes with %s, but would have %d; add a node first"
            .formatted(region, count, role, activeCount));
  }

  private static void setNodeState(ClusterMap.Builder map, int nodeId, NodeState state) {
    changeNode(
        map,
        nodeId,
        node -> {
          require(
              node.getState() != NodeState.NODE_STATE_REMOVED || state == node.getState(),
              Reason.INVALID_ARGUMENT,
              "node=%s has already been removed".formatted(node.getName()));
          return node.setState(state);
        });
  }

  private static void changeNode(
      ClusterMap.Builder map, int nodeId, UnaryOperator<Node.Builder> change) {
    int index =
        MapEntries.getIndex(map.getNodesList(), node -> node.getId() == nodeId, "nodeId=" + nodeId);
    map.setNodes(index, change.apply(map.getNodes(index).toBuilder()));
  }

  private static GroupPlacement getPlacement(ClusterMap.Builder map, int groupId) {
    return groupId == ClusterSnapshot.MAP_GROUP_ID
        ? map.getMapPlacement()
        : map.getShards(getShardIndex(map, groupId)).getPlacement();
  }

  private static void setPlacement(ClusterMap.Builder map, int groupId, GroupPlacement placement) {
    if (groupId == ClusterSnapshot.MAP_GROUP_ID) {
      map.setMapPlacement(placement);
    } else {
      int index = getShardIndex(map, groupId);
      map.setShards(index, map.getShards(index).toBuilder().setPlacement(placement));
    }
  }

  private static int getShardIndex(ClusterMap.Builder map, int shardId) {
    return MapEntries.getIndex(
        map.getShardsList(), shard -> shard.getId() == shardId, "group=" + shardId);
  }

  private static int getRegionIndex(ClusterMap.Builder map, String name) {
    return MapEntries.getIndex(
        map.getRegionsList(), region -> region.getName().equals(name), "region=" + name);
  }

  private static boolean isActive(Region region) {
    return region.getState() == RegionState.REGION_STATE_ACTIVE;
  }

  public static boolean isFinal(RegionState state) {
    return state == RegionState.REGION_STATE_LOST || state == RegionState.REGION_STATE_REMOVED;
  }
}

package io.homeward.cluster.topology;

import static io.homeward.cluster.map.MapEntries.require;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.health.HealthTable;
import io.homeward.cluster.map.MapEntries;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.MapSpread;
import io.homeward.cluster.view.Standbys;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Region;
import io.homeward.protocol.cluster.Role;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/** The changes of {@link Topology} to nodes. Each throws a {@code ClusterException} to refuse. */
final class NodeChanges {
  private NodeChanges() {}

  static void announceNode(ClusterMap.Builder map, Node node) {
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
              && node.getCertificateIssuedSeconds() >= known.get().getCertificateIssuedSeconds(),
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
        region.stream().allMatch(RegionChanges::isActive),
        Reason.INVALID_ARGUMENT,
        "region=%s has been drained or lost; use a new name".formatted(node.getRegion()));
    if (region.isEmpty()) {
      map.addRegions(Region.newBuilder().setName(node.getRegion()));
    }
    map.addNodes(node);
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

  static void startDecommission(ClusterMap.Builder map, int nodeId) {
    setNodeState(map, nodeId, NodeState.NODE_STATE_DECOMMISSIONING);
    var snapshot = new ClusterSnapshot(map.build());
    Node node = snapshot.getNode(nodeId);
    if (node.getRolesList().contains(Role.ROLE_STORAGE)) {
      requireNodes(snapshot, node.getRegion(), Role.ROLE_STORAGE, Topology.MIN_STORAGE_NODE_COUNT);
    }
    // A gateway copies the bytes that its region awaits.
    if (node.getRolesList().contains(Role.ROLE_GATEWAY)
        && !Standbys.listAwaitingCopies(snapshot, node.getRegion()).isEmpty()) {
      requireNodes(snapshot, node.getRegion(), Role.ROLE_GATEWAY, 1);
    }
    if (snapshot.getHostedGroupIds(nodeId).stream()
        .anyMatch(id -> id != ClusterSnapshot.MAP_GROUP_ID || !MapSpread.isEnabled(snapshot))) {
      requireNodes(snapshot, node.getRegion(), Role.ROLE_INDEX, GroupPlacements.VOTER_COUNT);
    }
  }

  static void finishDecommission(ClusterMap.Builder map, int nodeId) {
    require(
        new ClusterSnapshot(map.build()).getNode(nodeId).getState() != NodeState.NODE_STATE_ACTIVE,
        Reason.INVALID_ARGUMENT,
        "The decommission of nodeId=%d was cancelled".formatted(nodeId));
    setNodeState(map, nodeId, NodeState.NODE_STATE_REMOVED);
  }

  static void markNodeWiped(ClusterMap.Builder map, String name) {
    List<Node.Builder> removed =
        map.getNodesBuilderList().stream()
            .filter(node -> node.getName().equals(name))
            .filter(node -> node.getState() == NodeState.NODE_STATE_REMOVED)
            .toList();
    require(
        !removed.isEmpty(),
        Reason.INVALID_ARGUMENT,
        "node=%s is not removed; run `node decommission` or `node remove-lost` first"
            .formatted(name));
    removed.forEach(node -> node.setIsWiped(true));
  }

  static void removeNode(ClusterMap.Builder map, HealthTable health, int nodeId) {
    var snapshot = new ClusterSnapshot(map.build());
    if (!snapshot.isRemoved(nodeId)) {
      for (int groupId : snapshot.getHostedGroupIds(nodeId)) {
        requireQuorumWithout(
            snapshot, health, groupId, PlacementChanges.getPlacement(map, groupId), nodeId);
      }
    }
    setNodeState(map, nodeId, NodeState.NODE_STATE_REMOVED);
  }

  /**
   * Leaving nodes count, since their successors may not vote yet. If {@code nodeId} is down, its
   * removal stops no group, so it suffices that the other nodes that are down can return.
   */
  private static void requireQuorumWithout(
      ClusterSnapshot snapshot,
      HealthTable health,
      int groupId,
      GroupPlacement placement,
      int nodeId) {
    boolean isRunning = !health.isDown(nodeId);
    // Only a node's own region reports it as down, and the map has voters in others.
    IntPredicate isAbsent =
        id ->
            health.isDown(id)
                || (groupId == ClusterSnapshot.MAP_GROUP_ID
                    && MapSpread.spansRegions(snapshot)
                    && !health.isRegionReachable(snapshot.getNode(id).getRegion()));
    List<String> absentNames =
        ClusterSnapshot.getHostNodeIds(placement).stream()
            .filter(
                id -> id == nodeId || snapshot.isRemoved(id) || (isRunning && isAbsent.test(id)))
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

  static void requireNodes(ClusterSnapshot snapshot, String region, Role role, int count) {
    int activeCount = snapshot.getActiveNodes(region, role).size();
    require(
        activeCount >= count,
        Reason.INVALID_ARGUMENT,
        "region=%s needs %d active nodes with %s, but would have %d; add a node first"
            .formatted(region, count, role, activeCount));
  }

  static void setNodeState(ClusterMap.Builder map, int nodeId, NodeState state) {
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

  static void changeNode(ClusterMap.Builder map, int nodeId, UnaryOperator<Node.Builder> change) {
    int index =
        MapEntries.getIndex(map.getNodesList(), node -> node.getId() == nodeId, "nodeId=" + nodeId);
    map.setNodes(index, change.apply(map.getNodes(index).toBuilder()));
  }
}

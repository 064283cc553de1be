package io.homeward.cluster.topology;

import static io.homeward.cluster.map.MapEntries.require;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.health.HealthTable;
import io.homeward.cluster.map.MapEntries;
import io.homeward.cluster.topology.VoterPlanner.VoterMove;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.MapSpread;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import java.util.List;

/**
 * The changes of {@link Topology} to the voters of groups. Each throws a {@code ClusterException}
 * to refuse.
 */
final class PlacementChanges {
  private PlacementChanges() {}

  static void applyMove(ClusterMap.Builder map, HealthTable health, VoterMove move) {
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
    boolean mayChangeRegion =
        move.groupId() == ClusterSnapshot.MAP_GROUP_ID && MapSpread.isEnabled(snapshot);
    List<Node> candidates =
        mayChangeRegion
            ? MapSpread.listCandidates(snapshot)
            : snapshot.getActiveNodes(source.getRegion(), Role.ROLE_INDEX);
    require(
        candidates.contains(target) && !voters.contains(target.getId()),
        Reason.INVALID_ARGUMENT,
        "node=%s must be an active index node of %s that is no voter of group=%d"
            .formatted(
                target.getName(),
                mayChangeRegion ? "an active region" : "region=" + source.getRegion(),
                move.groupId()));
    require(
        health.getHealth(target.getId()).isAlive(),
        Reason.UNAVAILABLE,
        "node=%s does not answer".formatted(target.getName()));
    require(
        new VoterPlanner(snapshot, health).mayLeave(move.groupId(), placement, source.getId()),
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

  static void completeMoves(
      ClusterMap.Builder map,
      int groupId,
      GroupPlacement placement,
      List<Integer> remainingNodeIds) {
    if (getPlacement(map, groupId).equals(placement)) {
      setPlacement(
          map,
          groupId,
          placement.toBuilder()
              .clearLeavingNodeIds()
              .addAllLeavingNodeIds(remainingNodeIds)
              .build());
    }
  }

  static void markEstablished(ClusterMap.Builder map, int groupId) {
    setPlacement(
        map, groupId, getPlacement(map, groupId).toBuilder().setIsEstablished(true).build());
  }

  static GroupPlacement getPlacement(ClusterMap.Builder map, int groupId) {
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
}

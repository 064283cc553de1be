package io.homeward.cluster.topology;

import static io.homeward.cluster.view.ClusterSnapshot.MAP_GROUP_ID;

import com.google.common.collect.Comparators;
import io.homeward.cluster.health.HealthTable;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FailureDomains;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Decides which voter moves to which node of its region. */
public final class VoterPlanner {
  /** At most this many live voters leave at once, so that most intended voters have the data. */
  private static final int MAX_LEAVING_COUNT = 2;

  /** A shard that has not started has nothing to copy, and blocks withdrawals of access. */
  private static final Duration MAX_NEW_SHARD_DOWN_DURATION = Duration.ofSeconds(30);

  public record VoterMove(int groupId, int sourceNodeId, int targetNodeId) {}

  private final ClusterSnapshot snapshot;
  private final HealthTable health;

  public VoterPlanner(ClusterSnapshot snapshot, HealthTable health) {
    this.snapshot = snapshot;
    this.health = health;
  }

  /** Finds a spare for a voter that is leaving the cluster, or absent for {@code downDuration}. */
  public Optional<VoterMove> findReplacement(int groupId, Duration downDuration) {
    GroupPlacement placement = getPlacement(groupId);
    boolean hasLeader = hasLeader(groupId, placement);
    if (!hasLeader && placement.getIsEstablished()) {
      return Optional.empty();
    }
    Duration minDownDuration =
        hasLeader ? downDuration : Comparators.min(downDuration, MAX_NEW_SHARD_DOWN_DURATION);
    return placement.getVoterNodeIdsList().stream()
        .filter(
            nodeId ->
                snapshot.getNode(nodeId).getState() != NodeState.NODE_STATE_ACTIVE
                    || health.isReplicaAbsentFor(nodeId, groupId, minDownDuration))
        .filter(nodeId -> mayLeave(groupId, placement, nodeId))
        .min(Comparator.comparing(health::canHostReplicas))
        .flatMap(nodeId -> findMove(groupId, placement, nodeId));
  }

  /**
   * A dead voter of an established group may always leave: the earlier moves may be waiting for it
   * to catch up.
   */
  boolean mayLeave(int groupId, GroupPlacement placement, int nodeId) {
    if (!placement.getIsEstablished()) {
      return InitialVoters.mayOmitNode(snapshot, placement, nodeId);
    }
    return placement.getLeavingNodeIdsCount() < MAX_LEAVING_COUNT
        || snapshot.getNode(nodeId).getState() == NodeState.NODE_STATE_REMOVED
        || !health.getHealth(nodeId).isAlive()
        || health.isReplicaAbsentFor(nodeId, groupId, Duration.ZERO);
  }

  /**
   * Finds a move that evens out the shard replicas per node, or spreads a group over more domains.
   */
  Optional<VoterMove> findBalancingMove() {
    return snapshot.getGroupIds().stream()
        .flatMap(groupId -> listMoves(groupId).stream())
        .filter(this::isImprovement)
        .max(Comparator.comparingLong(this::getLoadDifference));
  }

  /** Finds a move out of a domain that has a group's majority, unless another group is moving. */
  public Optional<VoterMove> findSpreadingMove() {
    if (snapshot.getGroupIds().stream().anyMatch(this::isMoving)) {
      return Optional.empty();
    }
    return FailureDomains.listConcentratedGroupIds(snapshot).stream()
        .filter(
            groupId ->
                FailureDomains.hasConcentratedVoters(
                    snapshot, getPlacement(groupId).getVoterNodeIdsList()))
        .filter(
            groupId ->
                getPlacement(groupId).getVoterNodeIdsList().stream()
                    .allMatch(health::canHostReplicas))
        .flatMap(groupId -> listMoves(groupId).stream())
        .filter(move -> getDomainGain(move) > 0)
        .max(
            Comparator.comparingLong(this::getDomainGain)
                .thenComparingLong(this::getLoadDifference));
  }

  private boolean isMoving(int groupId) {
    GroupPlacement placement = getPlacement(groupId);
    return placement.getLeavingNodeIdsCount() > 0 && hasLeader(groupId, placement);
  }

  /** Returns the best move of each voter, or none if the group cannot start one. */
  private List<VoterMove> listMoves(int groupId) {
    GroupPlacement placement = getPlacement(groupId);
    if (placement.getLeavingNodeIdsCount() > 0 || !hasLeader(groupId, placement)) {
      return List.of();
    }
    return placement.getVoterNodeIdsList().stream()
        .flatMap(nodeId -> findMove(groupId, placement, nodeId).stream())
        .toList();
  }

  /** The map's voters do not count as load. */
  private boolean isImprovement(VoterMove move) {
    long domainGain = getDomainGain(move);
    return domainGain > 0
        || (domainGain == 0 && move.groupId() != MAP_GROUP_ID && getLoadDifference(move) >= 2);
  }

  /** Returns the other voters in the source's domain, minus those in the target's. */
  private long getDomainGain(VoterMove move) {
    List<Node> others = getOtherVoters(getPlacement(move.groupId()), move.sourceNodeId());
    return FailureDomains.countInSameDomain(others, snapshot.getNode(move.sourceNodeId()))
        - FailureDomains.countInSameDomain(others, snapshot.getNode(move.targetNodeId()));
  }

  private GroupPlacement getPlacement(int groupId) {
    return snapshot.findPlacement(groupId).orElseThrow();
  }

  private long getLoadDifference(VoterMove move) {
    return GroupPlacements.countGroups(snapshot.getMap(), move.sourceNodeId())
        - GroupPlacements.countGroups(snapshot.getMap(), move.targetNodeId());
  }

  private Optional<VoterMove> findMove(int groupId, GroupPlacement placement, int sourceNodeId) {
    // A leaving node that is active again is a spare too, and may be the only one.
    List<Node> spares =
        snapshot
            .getActiveNodes(snapshot.getNode(sourceNodeId).getRegion(), Role.ROLE_INDEX)
            .stream()
            .filter(node -> !placement.getVoterNodeIdsList().contains(node.getId()))
            .filter(node -> health.canHostReplicas(node.getId()))
            .toList();
    return GroupPlacements.chooseVoter(
            snapshot.getMap(), getOtherVoters(placement, sourceNodeId), spares)
        .map(spare -> new VoterMove(groupId, sourceNodeId, spare.getId()));
  }

  private List<Node> getOtherVoters(GroupPlacement placement, int excludedNodeId) {
    return placement.getVoterNodeIdsList().stream()
        .filter(nodeId -> nodeId != excludedNodeId)
        .map(snapshot::getNode)
        .toList();
  }

  /** A group without a leader cannot change its membership, and needs its old voters to resume. */
  private boolean hasLeader(int groupId, GroupPlacement placement) {
    return groupId == MAP_GROUP_ID
        || ClusterSnapshot.getHostNodeIds(placement).stream()
            .anyMatch(nodeId -> health.getLedGroupIds(nodeId).contains(groupId));
  }
}

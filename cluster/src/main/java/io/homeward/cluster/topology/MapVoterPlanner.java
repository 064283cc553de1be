package io.homeward.cluster.topology;

import static io.homeward.cluster.view.ClusterSnapshot.MAP_GROUP_ID;

import io.homeward.cluster.health.HealthTable;
import io.homeward.cluster.topology.VoterPlanner.VoterMove;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FailureDomains;
import io.homeward.cluster.view.MapSpread;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Decides which voter of the map moves to which region, once {@link MapSpread#isEnabled}. */
public final class MapVoterPlanner {
  private final ClusterSnapshot snapshot;
  private final HealthTable health;
  private final GroupPlacement placement;
  private final List<Node> voters;

  public MapVoterPlanner(ClusterSnapshot snapshot, HealthTable health) {
    this.snapshot = snapshot;
    this.health = health;
    placement = snapshot.getMap().getMapPlacement();
    voters = placement.getVoterNodeIdsList().stream().map(snapshot::getNode).toList();
  }

  /** Replaces a voter that is leaving or absent for {@code downDuration}, or else spreads them. */
  public Optional<VoterMove> findMove(Duration downDuration) {
    List<Node> candidates = MapSpread.listCandidates(snapshot);
    return voters.stream()
        .filter(voter -> !candidates.contains(voter) || isAbsentFor(voter, downDuration))
        .filter(this::mayLeave)
        .min(Comparator.comparing(this::canHostReplicas))
        .or(this::findExcessVoter)
        .flatMap(this::findSpare);
  }

  /**
   * Includes the voters of an unreachable region. Without them the group has no margin: the restart
   * of any other voter would end its majority. They move back when their region returns.
   */
  private boolean isAbsentFor(Node voter, Duration duration) {
    return health.isReplicaAbsentFor(voter.getId(), MAP_GROUP_ID, duration)
        || health.isRegionUnreachableFor(voter.getRegion(), duration);
  }

  /** Finds none unless the spread can be completed, and never the leader, to avoid an election. */
  private Optional<Node> findExcessVoter() {
    if (!voters.stream().allMatch(this::canHostReplicas)
        || !MapSpread.isPossible(snapshot, this::canHostReplicas)) {
      return Optional.empty();
    }
    return voters.stream()
        .filter(voter -> countInRegion(voters, voter) > MapSpread.MAX_REGION_VOTER_COUNT)
        .filter(voter -> !health.getLedGroupIds(voter.getId()).contains(MAP_GROUP_ID))
        .filter(this::mayLeave)
        .max(
            Comparator.comparingLong(
                    (Node voter) -> FailureDomains.countInSameDomain(voters, voter))
                .thenComparingInt(Node::getId));
  }

  /** Prefers the region with the fewest other voters, and then that of {@code source}. */
  private Optional<VoterMove> findSpare(Node source) {
    List<Node> others = voters.stream().filter(voter -> !voter.equals(source)).toList();
    return MapSpread.listCandidates(snapshot).stream()
        .filter(node -> !voters.contains(node) && canHostReplicas(node))
        .min(
            Comparator.comparingLong((Node node) -> countInRegion(others, node))
                .thenComparing(node -> !node.getRegion().equals(source.getRegion()))
                .thenComparing(GroupPlacements.getCandidateOrder(snapshot.getMap(), others)))
        .map(spare -> new VoterMove(MAP_GROUP_ID, source.getId(), spare.getId()));
  }

  private boolean mayLeave(Node voter) {
    return new VoterPlanner(snapshot, health).mayLeave(MAP_GROUP_ID, placement, voter.getId());
  }

  private boolean canHostReplicas(Node node) {
    return health.canHostReplicas(node.getId());
  }

  private static long countInRegion(List<Node> nodes, Node member) {
    return nodes.stream().filter(node -> node.getRegion().equals(member.getRegion())).count();
  }
}

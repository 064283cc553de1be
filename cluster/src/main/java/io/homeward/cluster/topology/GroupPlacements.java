package io.homeward.cluster.topology;

import static io.homeward.cluster.view.FailureDomains.countInSameDomain;

import io.homeward.protocol.cluster.ClusterMapOrBuilder;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Chooses the voters of consensus groups. */
public final class GroupPlacements {
  public static final int VOTER_COUNT = 5;

  private GroupPlacements() {}

  /** Chooses up to {@link #VOTER_COUNT} of {@code candidates} for a new group. */
  public static GroupPlacement choosePlacement(ClusterMapOrBuilder map, List<Node> candidates) {
    List<Node> voters = new ArrayList<>();
    while (voters.size() < Math.min(VOTER_COUNT, candidates.size())) {
      voters.add(chooseVoter(map, voters, candidates).orElseThrow());
    }
    return GroupPlacement.newBuilder()
        .addAllVoterNodeIds(voters.stream().map(Node::getId).toList())
        .build();
  }

  static Optional<Node> chooseVoter(
      ClusterMapOrBuilder map, List<Node> voters, List<Node> candidates) {
    return candidates.stream()
        .filter(candidate -> !voters.contains(candidate))
        .min(getCandidateOrder(map, voters));
  }

  /** Puts a failure domain that {@code voters} lack first, and then the node with fewest groups. */
  static Comparator<Node> getCandidateOrder(ClusterMapOrBuilder map, List<Node> voters) {
    return Comparator.comparingLong((Node candidate) -> countInSameDomain(voters, candidate))
        .thenComparingLong(candidate -> countGroups(map, candidate.getId()))
        .thenComparingInt(Node::getId);
  }

  /** Returns the number of shards in which {@code nodeId} is a voter. */
  public static long countGroups(ClusterMapOrBuilder map, int nodeId) {
    return map.getShardsList().stream()
        .filter(shard -> shard.getPlacement().getVoterNodeIdsList().contains(nodeId))
        .count();
  }
}

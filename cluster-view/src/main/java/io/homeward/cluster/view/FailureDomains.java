package io.homeward.cluster.view;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Counts nodes by failure domain. */
public final class FailureDomains {
  /** With fewer domains, no placement survives the loss of each. */
  public static final int MIN_DOMAIN_COUNT = 3;

  /** Regions may use the same names for their domains. */
  private record Domain(String region, String name) {
    static Domain of(Node node) {
      return new Domain(node.getRegion(), ClusterSnapshot.getFailureDomain(node));
    }
  }

  private FailureDomains() {}

  public static int countDomains(Collection<Node> nodes) {
    return (int) nodes.stream().map(Domain::of).distinct().count();
  }

  public static long countInSameDomain(Collection<Node> nodes, Node candidate) {
    Domain domain = Domain.of(candidate);
    return nodes.stream().map(Domain::of).filter(domain::equals).count();
  }

  /** Returns the {@code nodes} that follow the first {@code domainLimit} of their domain. */
  public static List<Node> listExcessNodes(Collection<Node> nodes, int domainLimit) {
    Multiset<Domain> domains = HashMultiset.create();
    List<Node> excessNodes = new ArrayList<>();
    for (Node node : nodes) {
      if (domains.add(Domain.of(node), 1) >= domainLimit) {
        excessNodes.add(node);
      }
    }
    return excessNodes;
  }

  /** Returns how many of {@code nodes} can be used with at most {@code domainLimit} per domain. */
  public static int countUsableNodes(Collection<Node> nodes, int domainLimit) {
    return nodes.size() - listExcessNodes(nodes, domainLimit).size();
  }

  /**
   * Returns whether the loss of one domain would leave {@code voterNodeIds} without a majority,
   * although the active index nodes of their regions allow a placement that survives it.
   */
  public static boolean hasConcentratedVoters(
      ClusterSnapshot snapshot, List<Integer> voterNodeIds) {
    return dependsOnOneDomain(snapshot, voterNodeIds)
        && countUsableNodes(listIndexNodes(snapshot, voterNodeIds), getVoterLimit(voterNodeIds))
            >= voterNodeIds.size();
  }

  /**
   * Returns the groups that the loss of one domain stops, whether or not a move can change that.
   */
  public static List<Integer> listConcentratedGroupIds(ClusterSnapshot snapshot) {
    return snapshot.getGroupIds().stream()
        .filter(id -> dependsOnOneDomain(snapshot, getVoterNodeIds(snapshot, id)))
        .toList();
  }

  /** Counts the domains of the active index nodes in the regions of {@code groupId}. */
  public static int countIndexDomains(ClusterSnapshot snapshot, int groupId) {
    return countDomains(listIndexNodes(snapshot, getVoterNodeIds(snapshot, groupId)));
  }

  private static boolean dependsOnOneDomain(ClusterSnapshot snapshot, List<Integer> voterNodeIds) {
    List<Node> voters = voterNodeIds.stream().map(snapshot::getNode).toList();
    return !listExcessNodes(voters, getVoterLimit(voterNodeIds)).isEmpty();
  }

  private static int getVoterLimit(List<Integer> voterNodeIds) {
    return (voterNodeIds.size() - 1) / 2;
  }

  private static List<Integer> getVoterNodeIds(ClusterSnapshot snapshot, int groupId) {
    return snapshot.findPlacement(groupId).orElseThrow().getVoterNodeIdsList();
  }

  private static List<Node> listIndexNodes(ClusterSnapshot snapshot, List<Integer> voterNodeIds) {
    return MapSpread.countByRegion(snapshot, voterNodeIds).keySet().stream()
        .flatMap(region -> snapshot.getActiveNodes(region, Role.ROLE_INDEX).stream())
        .toList();
  }
}

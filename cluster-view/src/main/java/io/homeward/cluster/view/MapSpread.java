package io.homeward.cluster.view;

import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Role;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The regions of the map's voters. They start in the first home. With index nodes in three regions,
 * no region keeps more than two, so that the others have a majority.
 */
public final class MapSpread {
  public static final int MAX_REGION_VOTER_COUNT = 2;

  private MapSpread() {}

  /** Returns whether the map's voters and leaving nodes are in more than one region. */
  public static boolean spansRegions(ClusterSnapshot snapshot) {
    List<Integer> hostIds = ClusterSnapshot.getHostNodeIds(snapshot.getMap().getMapPlacement());
    return countByRegion(snapshot, hostIds).size() > 1;
  }

  /** Returns whether the map's voters have ever begun to move between regions. */
  public static boolean hasEverSpread(ClusterSnapshot snapshot) {
    return snapshot.getMap().getPlacementTerm() != 0;
  }

  /** Returns whether no region has more than {@link #MAX_REGION_VOTER_COUNT} of the voters. */
  public static boolean survivesAnyRegion(ClusterSnapshot snapshot, List<Integer> voterNodeIds) {
    return countByRegion(snapshot, voterNodeIds).values().stream()
        .allMatch(count -> count <= MAX_REGION_VOTER_COUNT);
  }

  /** Leaving nodes count as absent voters, since their successors may not vote yet. */
  public static boolean hasQuorumWithout(ClusterSnapshot snapshot, String region) {
    GroupPlacement placement = snapshot.getMap().getMapPlacement();
    return 2
            * countByRegion(snapshot, ClusterSnapshot.getHostNodeIds(placement))
                .getOrDefault(region, 0)
        < placement.getVoterNodeIdsCount();
  }

  /** Returns whether the candidates that match {@code isUsable} allow such a placement. */
  public static boolean isPossible(ClusterSnapshot snapshot, Predicate<Node> isUsable) {
    List<Integer> nodeIds =
        listCandidates(snapshot).stream().filter(isUsable).map(Node::getId).toList();
    int usableCount =
        countByRegion(snapshot, nodeIds).values().stream()
            .mapToInt(count -> Math.min(count, MAX_REGION_VOTER_COUNT))
            .sum();
    return usableCount > 2 * MAX_REGION_VOTER_COUNT;
  }

  /** Returns whether the map's voters may move between regions. */
  public static boolean isEnabled(ClusterSnapshot snapshot) {
    return spansRegions(snapshot) || isPossible(snapshot, _ -> true);
  }

  /** Returns the active index nodes of the active regions. */
  public static List<Node> listCandidates(ClusterSnapshot snapshot) {
    return snapshot.getMap().getRegionsList().stream()
        .filter(region -> region.getState() == RegionState.REGION_STATE_ACTIVE)
        .flatMap(region -> snapshot.getActiveNodes(region.getName(), Role.ROLE_INDEX).stream())
        .toList();
  }

  /** Counts {@code nodeIds} by region, in the order of the regions' names. */
  public static Map<String, Integer> countByRegion(
      ClusterSnapshot snapshot, List<Integer> nodeIds) {
    Map<String, Integer> counts = new TreeMap<>();
    nodeIds.forEach(id -> counts.merge(snapshot.getNode(id).getRegion(), 1, Integer::sum));
    return counts;
  }
}

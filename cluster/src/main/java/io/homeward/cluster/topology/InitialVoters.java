package io.homeward.cluster.topology;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.GroupPlacement;
import java.util.List;

/**
 * Decides which nodes must answer before a shard that is not established starts from empty logs.
 *
 * <p>Such a shard may have committed before the map recorded its first leader. Every commit is on
 * three disks, so a start that omits at most two of the shard's nodes finds it.
 */
public final class InitialVoters {
  private static final int MAX_OMITTED_COUNT = 2;

  /** The fewest voters whose majority is three disks. */
  private static final int MIN_VOTER_COUNT = 4;

  private InitialVoters() {}

  /** Returns the nodes of {@code placement}, without the leaving and removed ones if it is safe. */
  public static List<Integer> listNodeIds(ClusterSnapshot snapshot, GroupPlacement placement) {
    List<Integer> hostIds = ClusterSnapshot.getHostNodeIds(placement);
    List<Integer> remainingIds = listRemainingNodeIds(snapshot, placement);
    return remainingIds.size() >= Math.max(MIN_VOTER_COUNT, hostIds.size() - MAX_OMITTED_COUNT)
        ? remainingIds
        : hostIds;
  }

  /** Returns whether a start may omit {@code nodeId} as well as the leaving and removed nodes. */
  static boolean mayOmitNode(ClusterSnapshot snapshot, GroupPlacement placement, int nodeId) {
    long remainingCount =
        listRemainingNodeIds(snapshot, placement).stream().filter(id -> id != nodeId).count();
    return ClusterSnapshot.getHostNodeIds(placement).size() - remainingCount <= MAX_OMITTED_COUNT;
  }

  private static List<Integer> listRemainingNodeIds(
      ClusterSnapshot snapshot, GroupPlacement placement) {
    return placement.getVoterNodeIdsList().stream().filter(id -> !snapshot.isRemoved(id)).toList();
  }
}

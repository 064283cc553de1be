package io.homeward.cluster.view;

import java.util.List;

/** Decides from the nodes' heartbeats whether a home region's index may grow. */
public final class IndexSpace {
  /** One voter can fail without harm. The second would leave none to spare. */
  private static final int MAX_UNUSABLE_VOTER_COUNT = 1;

  private IndexSpace() {}

  /** Returns whether more rows would endanger the quorum that deleting rows needs. */
  public static boolean isFull(ClusterSnapshot snapshot, ClusterHealth health, String homeRegion) {
    return health.mayHaveFullIndex()
        && snapshot.getShards(homeRegion).stream()
            .anyMatch(shard -> isFull(shard.getPlacement().getVoterNodeIdsList(), health));
  }

  private static boolean isFull(List<Integer> voterNodeIds, ClusterHealth health) {
    long downCount = voterNodeIds.stream().filter(health::isDown).count();
    long fullCount =
        voterNodeIds.stream()
            .filter(id -> !health.isDown(id) && health.getHealth(id).disk().isIndexFull())
            .count();
    return fullCount > 0 && fullCount + downCount > MAX_UNUSABLE_VOTER_COUNT;
  }
}

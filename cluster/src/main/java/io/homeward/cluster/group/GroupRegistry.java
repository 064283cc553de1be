package io.homeward.cluster.group;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.cluster.GroupPlacement;

/**
 * Keeps this node's replicas in line with the map: updates their options, moves their membership
 * and balances their leaders. Any thread may call.
 */
@FunctionalInterface
public interface GroupRegistry {
  /**
   * Returns the options with which to open a replica. Only the registry lets it create its group.
   */
  static GroupOptions createOptions(int groupId, GroupPlacement placement) {
    return new GroupOptions(
        groupId, ClusterSnapshot.getHostNodeIds(placement), /* mayCreate= */ false);
  }

  /** Manages {@code group}, which runs on {@code scheduler}. Cancel before closing the group. */
  Cancellable register(int groupId, Scheduler scheduler, ReplicatedGroup<?, ?> group);

  /** Counts work of this node's shard leaders, by which they are gathered or spread. */
  default void recordLeaderRequests(long requestCount) {}
}

package io.homeward.cluster.view;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.function.IntConsumer;

/**
 * The health of all nodes: about 1 s old within this region and 2 s old for other regions. Any
 * thread may call, and no call waits.
 */
public interface ClusterHealth {
  NodeHealth getHealth(int nodeId);

  default boolean isDown(int nodeId) {
    return getHealth(nodeId).liveness() == NodeHealth.Liveness.DOWN;
  }

  /** Returns false only if no node's health reports a full index. It visits no node. */
  default boolean mayHaveFullIndex() {
    return true;
  }

  /** Returns whether reports from {@code region} arrive. This node's region is reachable. */
  boolean isRegionReachable(String region);

  /**
   * Returns whether no report from {@code region} has arrived for 3.5 s. It may still be reachable.
   */
  default boolean isRegionSilent(String region) {
    return !isRegionReachable(region);
  }

  /** Returns whether this node hears no other node of its region, and cannot tell who is down. */
  default boolean isIsolated() {
    return false;
  }

  /** Returns the last measured round trip from this node's region to {@code region}. */
  Optional<Duration> findRoundTripTime(String region);

  /** Invokes {@code listener} with the id of a node whose liveness or boot id has changed. */
  Cancellable addListener(Scheduler scheduler, IntConsumer listener);
}

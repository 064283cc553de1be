package io.homeward.cluster.group;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupHost;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which replicas this node runs. The map alone does not justify a deletion: after a restore
 * of old disks, former voters may have the only copies. So a replica that the map has moved away
 * runs until its group's leader confirms the departure. Runs on one scheduler.
 */
public final class ReplicaRetention {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRetention.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration LISTING_RETRY_DELAY = Duration.ofSeconds(5);

  private final int nodeId;
  private final Supplier<ClusterSnapshot> getSnapshot;
  private final Scheduler scheduler;
  private final IntFunction<CompletableFuture<Boolean>> confirmDeparture;
  private final Runnable onChange;
  private final Set<Integer> storedGroupIds = new HashSet<>();
  private final Set<Integer> confirmingGroupIds = new HashSet<>();
  private volatile boolean isStopped;

  /**
   * @param confirmDeparture calls this node's open replica of a group
   * @param onChange runs when {@link #shouldRun} may have another result for the same map
   */
  public ReplicaRetention(
      int nodeId,
      Supplier<ClusterSnapshot> getSnapshot,
      Scheduler scheduler,
      IntFunction<CompletableFuture<Boolean>> confirmDeparture,
      Runnable onChange) {
    this.nodeId = nodeId;
    this.getSnapshot = getSnapshot;
    this.scheduler = scheduler;
    this.confirmDeparture = confirmDeparture;
    this.onChange = onChange;
  }

  /**
   * Finds the replicas that an earlier process has left in {@code host}. Retries after a failure.
   */
  public void start(GroupHost host) {
    Futures.completeOn(scheduler, host.listStoredGroupIds())
        .whenComplete(
            (groupIds, failure) -> {
              if (failure != null) {
                LOG.warn("Cannot list the stored replicas: {}", failure.toString());
                if (!isStopped) {
                  scheduler.schedule(LISTING_RETRY_DELAY, () -> start(host));
                }
              } else if (!isStopped && storedGroupIds.addAll(groupIds)) {
                onChange.run();
              }
            });
  }

  /** Runs a replica that the map does not place here, until its group's leader confirms that. */
  public void retainReplica(int groupId) {
    if (storedGroupIds.add(groupId)) {
      onChange.run();
    }
  }

  /** Any thread may call it. */
  public void stop() {
    isStopped = true;
  }

  /**
   * The caller opens the replica of {@code groupId} if this is true, and else deletes an open one.
   */
  public boolean shouldRun(ClusterSnapshot snapshot, int groupId) {
    if (isHost(snapshot, groupId)) {
      storedGroupIds.add(groupId);
      return true;
    }
    // A removed node cannot ask a leader. It deletes only a replica that left while it was a
    // member.
    boolean isRemoved = snapshot.isRemoved(nodeId);
    if (isRemoved && confirmingGroupIds.contains(groupId)) {
      storedGroupIds.remove(groupId);
    }
    if (!isRemoved && storedGroupIds.contains(groupId) && confirmingGroupIds.add(groupId)) {
      scheduler.execute(() -> requestConfirmation(groupId));
    }
    return storedGroupIds.contains(groupId);
  }

  private boolean isHost(ClusterSnapshot snapshot, int groupId) {
    return snapshot.findPlacement(groupId).stream()
        .anyMatch(placement -> ClusterSnapshot.getHostNodeIds(placement).contains(nodeId));
  }

  private void requestConfirmation(int groupId) {
    if (isStopped || !storedGroupIds.contains(groupId) || isHost(getSnapshot.get(), groupId)) {
      confirmingGroupIds.remove(groupId);
      return;
    }
    Futures.completeOn(scheduler, confirmDeparture.apply(groupId))
        .exceptionally(_ -> false)
        .thenAccept(
            isConfirmed -> {
              if (isConfirmed && !isStopped) {
                confirmingGroupIds.remove(groupId);
                storedGroupIds.remove(groupId);
                onChange.run();
              } else {
                scheduler.schedule(RETRY_DELAY, () -> requestConfirmation(groupId));
              }
            });
  }
}

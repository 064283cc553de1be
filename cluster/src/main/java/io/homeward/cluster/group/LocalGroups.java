package io.homeward.cluster.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.BackgroundTasks;
import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.map.LeaseProtocol;
import io.homeward.cluster.map.MapCopy;
import io.homeward.cluster.topology.InitialVoters;
import io.homeward.cluster.topology.Topology;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.MapSpread;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.GroupStatus;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.cluster.GroupPlacement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/** This node's replicas of the map group and of the shards. Any thread may call. */
public final class LocalGroups implements GroupRegistry {
  private record Replica(Scheduler scheduler, ReplicatedGroup<?, ?> group) {}

  /** Covers two round trips between regions, and the retransmission of a lost packet. */
  private static final Duration SPREAD_ELECTION_TIMEOUT = Duration.ofMillis(1500);

  private final MapCopy copy;
  private final ClusterView view;
  private final Topology topology;
  private final LeaseProtocol leases;
  private final Map<Integer, Replica> replicas = new ConcurrentSkipListMap<>();
  private final LeaderLoad leaderLoad = new LeaderLoad();
  private final BackgroundTasks tasks = new BackgroundTasks();

  /**
   * Whether this process has read the map linearizably, so that it predates no loss of its disk.
   */
  private volatile boolean hasRefreshedMap;

  public LocalGroups(MapCopy copy, ClusterView view, Topology topology, LeaseProtocol leases) {
    this.copy = copy;
    this.view = view;
    this.topology = topology;
    this.leases = leases;
  }

  @Override
  public Cancellable register(int groupId, Scheduler scheduler, ReplicatedGroup<?, ?> group) {
    var replica = new Replica(scheduler, group);
    replicas.put(groupId, replica);
    Runnable updateOptions = () -> updateOptions(groupId, replica);
    Cancellable subscription = view.addListener(scheduler, _ -> updateOptions.run());
    scheduler.dispatch(updateOptions);
    return () -> {
      subscription.cancel();
      replicas.remove(groupId, replica);
    };
  }

  @Override
  public void recordLeaderRequests(long requestCount) {
    leaderLoad.addRequests(requestCount);
  }

  /** Returns the work of the shards' leaders since the previous call. Call it on one thread. */
  public int pollLeaderRequestRate(long nowNanos) {
    replicas
        .values()
        .forEach(replica -> leaderLoad.addUncachedReads(replica.group().pollUncachedReadCount()));
    return leaderLoad.pollRate(nowNanos);
  }

  public List<Integer> getGroupIds() {
    return List.copyOf(replicas.keySet());
  }

  public List<Integer> getLedGroupIds() {
    return replicas.entrySet().stream()
        .filter(entry -> entry.getValue().group().getLeadership().isLeader())
        .map(Map.Entry::getKey)
        .toList();
  }

  public CompletableFuture<GroupStatus> getStatus(int groupId) {
    return callGroup(groupId, group -> completedFuture(group.getStatus()));
  }

  public CompletableFuture<Optional<String>> findDiskFault(int groupId) {
    return callGroup(groupId, group -> completedFuture(group.findDiskFault()));
  }

  boolean isDiskUnusable(int groupId) {
    Replica replica = replicas.get(groupId);
    return replica != null && replica.group().isDiskUnusable();
  }

  /** See {@link ReplicatedGroup#verifyFiles}. */
  public CompletableFuture<Optional<String>> verifyFiles(int groupId) {
    return callGroup(groupId, ReplicatedGroup::verifyFiles);
  }

  /**
   * See {@link ReplicatedGroup#forceResume}: commits that only absent voters hold are lost.
   *
   * @param voterNodeIds if not empty, the voters of a group that has lost most of its own. They
   *     include the remaining ones, and have open replicas.
   */
  public CompletableFuture<Void> forceResume(int groupId, List<Integer> voterNodeIds) {
    if (voterNodeIds.isEmpty()) {
      return callGroup(groupId, ReplicatedGroup::forceResume);
    }
    return callGroup(
        groupId,
        group -> {
          group.updateOptions(new GroupOptions(groupId, voterNodeIds, /* mayCreate= */ false));
          return group
              .forceResume()
              .whenComplete(
                  (_, _) ->
                      Optional.ofNullable(replicas.get(groupId))
                          .ifPresent(replica -> updateOptions(groupId, replica)));
        });
  }

  /** See {@link ReplicatedGroup#forceResumeOrRecreate}. Only {@code init} creates the map. */
  public CompletableFuture<Void> forceResumeOrRecreate(int groupId) {
    return groupId == ClusterSnapshot.MAP_GROUP_ID
        ? callGroup(groupId, ReplicatedGroup::forceResume)
        : callGroup(groupId, ReplicatedGroup::forceResumeOrRecreate);
  }

  CompletableFuture<Void> transferLeadership(int groupId, int nodeId) {
    return callGroup(groupId, group -> group.transferLeadership(nodeId));
  }

  /** Advances the groups that this node leads towards their placements in the map. */
  public void reconcileLedGroups() {
    for (int groupId : getLedGroupIds()) {
      tasks.startUnlessRunning(
          "reconcile group=" + groupId, () -> callGroup(groupId, _ -> reconcileGroup(groupId)));
    }
  }

  private void updateOptions(int groupId, Replica replica) {
    // Read before the snapshot, which is then at least as new as the refresh.
    boolean isMapCurrent = hasRefreshedMap;
    view.getSnapshot()
        .findSharedSettings()
        .ifPresent(
            shared ->
                replica
                    .group()
                    .setEraseDeadline(Duration.ofMillis(shared.getEraseDeadlineMillis())));
    ClusterSnapshot snapshot = view.getSnapshot();
    if (groupId == ClusterSnapshot.MAP_GROUP_ID) {
      replica
          .group()
          .setMinElectionTimeout(
              MapSpread.spansRegions(snapshot) ? SPREAD_ELECTION_TIMEOUT : Duration.ZERO);
    }
    snapshot
        .findPlacement(groupId)
        .ifPresent(
            placement -> {
              boolean mayCreate =
                  groupId == ClusterSnapshot.MAP_GROUP_ID
                      ? copy.findBootstrapMap().isPresent()
                      : isMapCurrent && !placement.getIsEstablished();
              List<Integer> nodeIds =
                  mayCreate && groupId != ClusterSnapshot.MAP_GROUP_ID
                      ? InitialVoters.listNodeIds(snapshot, placement)
                      : ClusterSnapshot.getHostNodeIds(placement);
              replica.group().updateOptions(new GroupOptions(groupId, nodeIds, mayCreate));
              if (!isMapCurrent && !placement.getIsEstablished()) {
                confirmNewShards();
              }
            });
  }

  /** An old map calls a shard new although it has data, so only the map's leader is believed. */
  public void confirmNewShards() {
    boolean hasNewShard =
        view.getSnapshot().getShards().stream()
            .anyMatch(
                shard ->
                    replicas.containsKey(shard.getId())
                        && !shard.getPlacement().getIsEstablished());
    if (hasNewShard && !hasRefreshedMap && copy.isFounded()) {
      tasks.startUnlessRunning(
          "confirm new shards",
          () ->
              view.refresh()
                  .thenRun(
                      () -> {
                        hasRefreshedMap = true;
                        replicas.forEach(
                            (groupId, replica) ->
                                replica.scheduler().execute(() -> updateOptions(groupId, replica)));
                      }));
    }
  }

  private CompletableFuture<?> reconcileGroup(int groupId) {
    GroupPlacement placement = view.getSnapshot().findPlacement(groupId).orElseThrow();
    if (!placement.getIsEstablished()) {
      return topology.markEstablished(groupId);
    }
    return getStatus(groupId)
        .thenCompose(
            status ->
                placement.getLeavingNodeIdsCount() == 0
                        && matchesVoters(status.targetVoterNodeIds(), placement)
                        && listLeavingVoters(status, placement).isEmpty()
                    ? completedFuture(null)
                    : moveVoters(groupId, status.leadership().term()));
  }

  /**
   * A leaving node deletes its replica once the map drops it. So this acts only on a map that was
   * read, and a membership that was confirmed, within one term of this node's leadership.
   */
  private CompletableFuture<Void> moveVoters(int groupId, long term) {
    return view.refresh()
        .thenApply(snapshot -> snapshot.findPlacement(groupId).orElseThrow())
        .thenCompose(
            placement ->
                callGroup(
                    groupId,
                    group ->
                        group
                            .read(_ -> group.getStatus())
                            .thenCompose(
                                status ->
                                    status.leadership().term() == term
                                        ? advanceMove(groupId, group, status, placement)
                                        : completedFuture(null))));
  }

  private CompletableFuture<Void> advanceMove(
      int groupId, ReplicatedGroup<?, ?> group, GroupStatus status, GroupPlacement placement) {
    List<Integer> leavingNodeIds = listLeavingVoters(status, placement);
    // A restored log may have voters that the map has dropped. Clients and new voters need their
    // ids.
    boolean hasUnlistedVoter = !placement.getLeavingNodeIdsList().containsAll(leavingNodeIds);
    if (!matchesVoters(status.targetVoterNodeIds(), placement) && !hasUnlistedVoter) {
      return groupId == ClusterSnapshot.MAP_GROUP_ID
          ? setMapVoters(status, placement)
          : group.setVoters(placement.getVoterNodeIdsList());
    }
    return Set.copyOf(leavingNodeIds).equals(Set.copyOf(placement.getLeavingNodeIdsList()))
        ? completedFuture(null)
        : topology.completeMoves(groupId, placement, leavingNodeIds).thenAccept(_ -> {});
  }

  /** Does nothing while the present voters could grant leases under an earlier placement. */
  private CompletableFuture<Void> setMapVoters(GroupStatus status, GroupPlacement placement) {
    return leases
        .mayReplaceVoters(status.voterNodeIds())
        .thenCompose(
            mayReplace ->
                callGroup(
                    ClusterSnapshot.MAP_GROUP_ID,
                    group ->
                        mayReplace && group.getLeadership().term() == status.leadership().term()
                            ? group.setVoters(placement.getVoterNodeIdsList())
                            : completedFuture(null)));
  }

  /** Returns the group's voters that are known nodes, but no voters of {@code placement}. */
  private List<Integer> listLeavingVoters(GroupStatus status, GroupPlacement placement) {
    return status.voterNodeIds().stream()
        .filter(nodeId -> !placement.getVoterNodeIdsList().contains(nodeId))
        .filter(nodeId -> view.getSnapshot().findNode(nodeId).isPresent())
        .toList();
  }

  private static boolean matchesVoters(List<Integer> nodeIds, GroupPlacement placement) {
    return Set.copyOf(nodeIds).equals(Set.copyOf(placement.getVoterNodeIdsList()));
  }

  private <T> CompletableFuture<T> callGroup(
      int groupId, Function<ReplicatedGroup<?, ?>, CompletableFuture<T>> call) {
    Replica replica = replicas.get(groupId);
    if (replica == null) {
      return CompletableFuture.failedFuture(
          new ClusterException(Reason.NOT_FOUND, "This node has no replica of group=" + groupId));
    }
    return Futures.startOn(replica.scheduler(), () -> call.apply(replica.group()));
  }
}

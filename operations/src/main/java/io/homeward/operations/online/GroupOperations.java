package io.homeward.operations.online;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FailureDomains;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.MapSpread;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.common.Units;
import io.homeward.consensus.ConsensusException;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.OperationsMethods;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMessages.VoterMove;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import io.homeward.operations.api.Progress;
import io.homeward.operations.http.AdminRouter;
import io.homeward.operations.status.NodeReports;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.operations.ForceResumeRequest;
import io.homeward.protocol.operations.ForceResumeResponse;
import io.homeward.relocation.RebalanceProgress;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The steps that move index replicas and extents, and resume a group by force. They block. */
public final class GroupOperations {
  static final CallOptions RESUME_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(20));

  /** A node with less than this fraction of its share is reported as unbalanced. */
  private static final double MIN_SHARE_RATIO = 0.9;

  /** The checkpoint of a run that has seen its move in progress. */
  private static final long MOVE_STARTED = 1;

  private final OperationsContext context;

  public GroupOperations(OperationsContext context) {
    this.context = context;
  }

  public void registerRoutes(AdminRouter router) {
    router.addMethod(AdminMethods.MOVE_VOTER, this::moveVoter);
    router.addMethod(
        AdminMethods.FORCE_RESUME,
        request -> forceResume(List.of(request.groupId()), request.withoutImport()));
    router.addMethod(
        AdminMethods.FORCE_RESUME_ALL,
        request -> forceResume(context.getSnapshot().getGroupIds(), request.withoutImport()));
    router.addMethod(
        AdminMethods.REBALANCE,
        _ ->
            rebalanceRegions(
                context.getSnapshot().getHomeRegionNames(),
                "Index replicas and disks are balanced."));
  }

  /**
   * Moves index replicas one at a time, and then the home extents of {@code regions}. It ends with
   * {@code balancedMessage} only if every storage node has its share.
   */
  Progress rebalanceRegions(List<String> regions, String balancedMessage) {
    ClusterSnapshot snapshot = context.getSnapshot();
    List<String> homeRegions =
        regions.stream().filter(snapshot.getHomeRegionNames()::contains).toList();
    if (!homeRegions.isEmpty()) {
      Optional<Integer> movingGroupId =
          snapshot.getGroupIds().stream()
              .filter(groupId -> getPlacement(groupId).getLeavingNodeIdsCount() > 0)
              .findFirst();
      if (movingGroupId.isPresent()) {
        return Progress.createRunning(
            "Moving a replica of shard %d.".formatted(movingGroupId.get()));
      }
      if (context.services().topology().startBalancingMove().join()) {
        return Progress.createRunning("Starting to move an index replica.");
      }
    }
    List<String> shortfalls = new ArrayList<>();
    for (String region : homeRegions) {
      RebalanceProgress progress = context.callReplication(admin -> admin.rebalance(region)).join();
      if (!progress.isDone()) {
        return Progress.createRunning(
            "Rebalancing %s: %d extents are moving; nodes hold %s above their share."
                .formatted(
                    region,
                    progress.movingExtentCount(),
                    Units.formatSize(progress.surplusBytes())));
      }
      shortfalls.addAll(listShortfalls(region, progress));
    }
    return Progress.createDone(
        shortfalls.isEmpty()
            ? balancedMessage
            : "No further move helps, given the running nodes, failure domains and extent sizes: %s."
                .formatted(String.join(", ", shortfalls)));
  }

  private List<String> listShortfalls(String region, RebalanceProgress progress) {
    List<String> shortfalls = new ArrayList<>();
    for (Node node : context.getSnapshot().getActiveNodes(region, Role.ROLE_STORAGE)) {
      Double ratio = progress.shareRatiosByNodeId().get(node.getId());
      if (ratio == null) {
        shortfalls.add("the share of %s is unknown".formatted(node.getName()));
      } else if (ratio < MIN_SHARE_RATIO) {
        shortfalls.add("%s holds %d%% of its share".formatted(node.getName(), (int) (100 * ratio)));
      }
    }
    return shortfalls;
  }

  private Progress moveVoter(VoterMove move) {
    int sourceNodeId = context.getNode(move.from()).getId();
    int targetNodeId = context.getNode(move.to()).getId();
    List<Integer> voters = getPlacement(move.groupId()).getVoterNodeIdsList();
    Progress moved =
        Progress.createDone(
            "Shard %d is on %s instead of %s.".formatted(move.groupId(), move.to(), move.from()));
    if (voters.contains(targetNodeId)
        && !ClusterSnapshot.getHostNodeIds(getPlacement(move.groupId())).contains(sourceNodeId)) {
      // Only the checkpoint tells a move's last step from a request whose source never was a voter.
      return move.checkpoint() == MOVE_STARTED
          ? moved
          : Progress.createDone(
              "Nothing is left to move: %s is a voter of shard %d, and %s is not."
                  .formatted(move.to(), move.groupId(), move.from()));
    }
    if (voters.contains(sourceNodeId) || !voters.contains(targetNodeId)) {
      List<Integer> movedVoters =
          voters.stream().map(id -> id == sourceNodeId ? targetNodeId : id).toList();
      checkArgument(
          !FailureDomains.hasConcentratedVoters(context.getSnapshot(), movedVoters)
              || FailureDomains.hasConcentratedVoters(context.getSnapshot(), voters),
          "A move to node=%s would put a majority of the voters of shard=%s into one failure domain",
          move.to(),
          move.groupId());
      checkArgument(
          MapSpread.survivesAnyRegion(context.getSnapshot(), movedVoters)
              || !MapSpread.survivesAnyRegion(context.getSnapshot(), voters)
              || move.groupId() != ClusterSnapshot.MAP_GROUP_ID,
          "A move to node=%s would put a majority of the map's voters into one region",
          move.to());
      context.services().topology().moveVoter(move.groupId(), sourceNodeId, targetNodeId).join();
    }
    return getPlacement(move.groupId()).getLeavingNodeIdsList().contains(sourceNodeId)
        ? Progress.createRunning(
            "Copying shard %d to %s.".formatted(move.groupId(), move.to()), MOVE_STARTED)
        : moved;
  }

  /** Resumes every group that can be resumed before it refuses for one that cannot. */
  private Progress forceResume(List<Integer> groupIds, boolean isWithoutImport) {
    groupIds.forEach(this::getPlacement);
    NodeReports reports = NodeReports.collect(context);
    reports.requireSingleHistory(groupIds);
    if (!isWithoutImport) {
      reports.requireImport(groupIds);
    }
    Futures.collectAll(groupIds.stream().map(id -> acceptLoss(reports, id)).toList()).join();
    List<GroupStatus> groups = groupIds.stream().map(reports::describeGroup).toList();
    List<GroupStatus> leaderless = groups.stream().filter(each -> each.leader() == null).toList();
    if (leaderless.isEmpty()) {
      return Progress.createDone(
          groups.stream()
              .map(group -> "Shard %d is led by %s.".formatted(group.id(), group.leader()))
              .collect(joining(" ")));
    }
    List<Integer> resumableIds = listResumableGroupIds(reports, leaderless);
    List<Integer> idsWithLog =
        resumableIds.stream().filter(id -> !reports.seemsWithoutLog(id)).toList();
    if (idsWithLog.isEmpty()) {
      // Consent for one home must not empty another, whose disks may only be unmounted.
      resumeWithoutLogs(reports, resumableIds, isWithoutImport && groupIds.size() == 1);
    } else {
      Futures.collectAll(
              idsWithLog.stream()
                  .map(id -> sendForceResume(reports, id, /* mayStartEmpty= */ false))
                  .toList())
          .join();
    }
    return Progress.createRunning("Waiting for a leader of the shards %s.".formatted(resumableIds));
  }

  /**
   * Starts the shards empty if their home has no data by the current map, or the operator says that
   * their logs are gone. Otherwise their disks may only be unmounted, or their replicas not
   * imported.
   */
  private void resumeWithoutLogs(NodeReports reports, List<Integer> shardIds, boolean areLogsGone) {
    ClusterSnapshot snapshot = context.cluster().getView().refresh().join();
    for (int shardId : shardIds) {
      String region = snapshot.findShard(shardId).orElseThrow().getHomeRegion();
      boolean mayStartEmpty =
          snapshot.featureVersion() >= FeatureVersion.V5
              && (areLogsGone || !Standbys.hasCopies(snapshot, region));
      try {
        sendForceResume(reports, shardId, mayStartEmpty).join();
      } catch (CompletionException e) {
        if (mayStartEmpty || !String.valueOf(e.getMessage()).contains(ConsensusException.NO_LOG)) {
          throw e;
        }
        throw new IllegalArgumentException(
            "No voter of shard=%d has a log. Mount their disks, or run `homeward shard import` with the backups of removed voters. If region=%s has no backup, name the shard and add --without-import to start it empty, which needs feature version 5"
                .formatted(shardId, region),
            e);
      }
    }
  }

  /** Fails if there is none. That is retryable, since a busy node can miss a survey. */
  static List<Integer> listResumableGroupIds(NodeReports reports, List<GroupStatus> leaderless) {
    List<Integer> resumableIds =
        leaderless.stream()
            .filter(group -> reports.getReplicas(group.id()).size() > group.voters().size() / 2)
            .map(GroupStatus::id)
            .toList();
    if (resumableIds.isEmpty()) {
      throw new AdminException(
          AdminException.UNAVAILABLE,
          "A majority of the voters of shard=%d must run, but %s do not answer%s"
              .formatted(
                  leaderless.getFirst().id(),
                  leaderless.getFirst().unavailableVoters(),
                  leaderless.getFirst().id() == ClusterSnapshot.MAP_GROUP_ID
                          && MapSpread.spansRegions(reports.snapshot())
                      ? ". If they are gone for good, run `homeward shard force-resume 0 --accept-data-loss --without-majority`"
                      : ""));
    }
    return resumableIds;
  }

  private CompletableFuture<List<ForceResumeResponse>> acceptLoss(
      NodeReports reports, int groupId) {
    var request = ForceResumeRequest.newBuilder().setGroupId(groupId).build();
    return Futures.collectAll(
        reports.listLossWitnessIds(groupId).stream()
            .map(
                id ->
                    context.rpc().call(id, OperationsMethods.ACCEPT_LOSS, request, RESUME_OPTIONS))
            .toList());
  }

  private CompletableFuture<Void> sendForceResume(
      NodeReports reports, int groupId, boolean mayStartEmpty) {
    var request =
        ForceResumeRequest.newBuilder().setGroupId(groupId).setMayStartEmpty(mayStartEmpty).build();
    return reports
        .findAwaitingReplica(groupId)
        .map(
            replica ->
                context
                    .rpc()
                    .call(replica.getKey(), OperationsMethods.FORCE_RESUME, request, RESUME_OPTIONS)
                    .thenAccept(_ -> {}))
        .orElseGet(() -> CompletableFuture.completedFuture(null));
  }

  private GroupPlacement getPlacement(int groupId) {
    return context
        .getSnapshot()
        .findPlacement(groupId)
        .orElseThrow(
            () ->
                new AdminException(
                    AdminException.NOT_FOUND, "shard=%d does not exist".formatted(groupId)));
  }
}

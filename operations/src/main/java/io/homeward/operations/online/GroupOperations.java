package io.homeward.operations.online;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cluster.ClusterSnapshot;
import io.homeward.common.Units;
import io.homeward.consensus.GroupStatus.State;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.OperationsMethods;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMessages.GroupId;
import io.homeward.operations.api.AdminMessages.VoterMove;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import io.homeward.operations.api.Progress;
import io.homeward.operations.http.AdminRouter;
import io.homeward.operations.status.NodeSurvey;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.operations.ForceResumeRequest;
import io.homeward.replication.RebalanceProgress;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The steps that move index replicas and extents, and resume a group by force. They block. */
public final class GroupOperations {
  private static final CallOptions RESUME_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(20));

  private final OperationsContext context;

  public GroupOperations(OperationsContext context) {
    this.context = context;
  }

  public void registerRoutes(AdminRouter router) {
    router.addMethod(AdminMethods.MOVE_VOTER, this::moveVoter);
    router.addMethod(AdminMethods.FORCE_RESUME, this::forceResume);
    router.addMethod(
        AdminMethods.REBALANCE, _ -> rebalanceRegions(context.getSnapshot().getHomeRegionNames()));
  }

  /** Moves index replicas one at a time, and then the home extents of {@code regions}. */
  Progress rebalanceRegions(List<String> regions) {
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
      if (context.cluster().getTopology().startBalancingMove().join()) {
        return Progress.createRunning("Starting to move an index replica.");
      }
    }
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
    }
    return Progress.createDone("Index replicas and disks are balanced.");
  }

  private Progress moveVoter(VoterMove move) {
    int sourceNodeId = context.getNode(move.from()).getId();
    int targetNodeId = context.getNode(move.to()).getId();
    List<Integer> voters = getPlacement(move.groupId()).getVoterNodeIdsList();
    if (voters.contains(sourceNodeId) || !voters.contains(targetNodeId)) {
      context.cluster().getTopology().moveVoter(move.groupId(), sourceNodeId, targetNodeId).join();
    }
    return getPlacement(move.groupId()).getLeavingNodeIdsList().contains(sourceNodeId)
        ? Progress.createRunning("Copying shard %d to %s.".formatted(move.groupId(), move.to()))
        : Progress.createDone(
            "Shard %d is on %s instead of %s.".formatted(move.groupId(), move.to(), move.from()));
  }

  private Progress forceResume(GroupId request) {
    int groupId = request.groupId();
    int voterCount = getPlacement(groupId).getVoterNodeIdsCount();
    NodeSurvey survey = NodeSurvey.collect(context);
    GroupStatus group = survey.describeGroup(groupId);
    if (group.leader() != null) {
      return Progress.createDone("Shard %d is led by %s.".formatted(groupId, group.leader()));
    }
    checkArgument(
        survey.getReplicas(groupId).size() > voterCount / 2,
        "A majority of the voters of shard=%s must run, but %s are unreachable",
        groupId,
        group.unavailableVoters());
    survey.getReplicas(groupId).entrySet().stream()
        .filter(replica -> replica.getValue().getState().equals(State.AWAITING_VOTERS.name()))
        .map(Map.Entry::getKey)
        .findFirst()
        .ifPresent(nodeId -> sendForceResume(nodeId, groupId));
    return Progress.createRunning("Waiting for a leader of shard %d.".formatted(groupId));
  }

  private void sendForceResume(int nodeId, int groupId) {
    var request = ForceResumeRequest.newBuilder().setGroupId(groupId).build();
    context.rpc().call(nodeId, OperationsMethods.FORCE_RESUME, request, RESUME_OPTIONS).join();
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

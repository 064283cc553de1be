package io.homeward.operations.online;

import static com.google.common.base.Preconditions.checkArgument;
import static io.homeward.cluster.view.ClusterSnapshot.MAP_GROUP_ID;

import com.google.protobuf.Empty;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.topology.GroupPlacements;
import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.MapSpread;
import io.homeward.common.Futures;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.OperationsMethods;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import io.homeward.operations.api.Progress;
import io.homeward.operations.http.AdminRouter;
import io.homeward.operations.status.NodeReports;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.operations.ForceResumeRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Resumes a spread map that has lost most of its voters, as with two regions. Running index nodes
 * replace them, and continue from the newest copy of the map. Its steps block.
 */
public final class MapRecovery {
  /** The fewest voters whose majority is three disks. */
  private static final int MIN_VOTER_COUNT = 4;

  private final OperationsContext context;

  public MapRecovery(OperationsContext context) {
    this.context = context;
  }

  public void registerRoutes(AdminRouter router) {
    router.addMethod(AdminMethods.RECOVER_MAP, _ -> runStep());
  }

  private Progress runStep() {
    NodeReports reports = NodeReports.collect(context);
    GroupStatus group = reports.describeGroup(MAP_GROUP_ID);
    if (group.leader() != null) {
      return Progress.createDone("Shard 0 is led by %s.".formatted(group.leader()));
    }
    reports.requireSingleHistory(List.of(MAP_GROUP_ID));
    List<Integer> voterIds = chooseVoters(reports, context.cluster().getHealth());
    Optional<Integer> coordinatorId =
        reports.findAwaitingReplica(MAP_GROUP_ID).map(Map.Entry::getKey);
    if (coordinatorId.isPresent()) {
      Futures.collectAll(voterIds.stream().map(this::openReplica).toList()).join();
    }
    // A replica that has just been opened takes part from the next step on.
    if (coordinatorId.isPresent()
        && reports.getReplicas(MAP_GROUP_ID).keySet().containsAll(voterIds)) {
      var request =
          ForceResumeRequest.newBuilder()
              .setGroupId(MAP_GROUP_ID)
              .addAllVoterNodeIds(voterIds)
              .build();
      context
          .rpc()
          .call(
              coordinatorId.get(),
              OperationsMethods.FORCE_RESUME,
              request,
              GroupOperations.RESUME_OPTIONS)
          .join();
    }
    return Progress.createRunning("Waiting for a leader of shard 0.");
  }

  /** Returns the remaining voters and then other index nodes, or refuses the recovery. */
  static List<Integer> chooseVoters(NodeReports reports, ClusterHealth health) {
    ClusterSnapshot snapshot = reports.snapshot();
    checkArgument(
        MapSpread.isEnabled(snapshot),
        "The voters of the cluster map are in one region; omit --without-majority");
    for (int nodeId : snapshot.getMap().getMapPlacement().getVoterNodeIdsList()) {
      Node voter = snapshot.getNode(nodeId);
      checkArgument(
          reports.findState(nodeId).isPresent()
              || snapshot.isRemoved(nodeId)
              || health.isDown(nodeId)
              || !reports.isRegionReached(voter.getRegion()),
          "node=%s does not answer, but may still vote: a node has reached region=%s in the last seconds",
          voter.getName(),
          voter.getRegion());
    }
    List<Integer> survivorIds =
        ClusterSnapshot.getHostNodeIds(snapshot.getMap().getMapPlacement()).stream()
            .filter(reports.getReplicas(MAP_GROUP_ID)::containsKey)
            .toList();
    List<Integer> voterIds =
        snapshot.getIndexNodes().stream()
            .map(Node::getId)
            .filter(nodeId -> reports.findState(nodeId).isPresent())
            .sorted(Comparator.comparing(nodeId -> !survivorIds.contains(nodeId)))
            .limit(GroupPlacements.VOTER_COUNT)
            .toList();
    checkArgument(
        !survivorIds.isEmpty() && voterIds.size() >= MIN_VOTER_COUNT,
        "The cluster map needs one running voter and %s running index nodes, but has %s and %s",
        MIN_VOTER_COUNT,
        survivorIds.size(),
        voterIds.size());
    return voterIds;
  }

  private CompletableFuture<Empty> openReplica(int nodeId) {
    return context
        .rpc()
        .call(
            nodeId,
            ClusterMethods.OPEN_MAP_REPLICA,
            Empty.getDefaultInstance(),
            GroupOperations.RESUME_OPTIONS);
  }
}

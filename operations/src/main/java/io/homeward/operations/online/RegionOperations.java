package io.homeward.operations.online;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cluster.map.HomeLease;
import io.homeward.cluster.topology.Topology;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMessages.LostRemoval;
import io.homeward.operations.api.AdminMessages.NewRegion;
import io.homeward.operations.api.AdminMessages.Step;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import io.homeward.operations.api.Progress;
import io.homeward.operations.http.AdminRouter;
import io.homeward.operations.status.NodeReports;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Region;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.operations.NodeStateResponse;
import io.homeward.relocation.ReplicationAdmin;
import io.homeward.relocation.ReplicationStatus;
import java.util.List;
import java.util.Optional;

/** The steps that add and remove regions. They block. */
public final class RegionOperations {
  private final OperationsContext context;

  public RegionOperations(OperationsContext context) {
    this.context = context;
  }

  public void registerRoutes(AdminRouter router) {
    router.addMethod(AdminMethods.ADD_REGION, this::addRegion);
    router.addMethod(AdminMethods.REMOVE_REGION, this::removeRegion);
    router.addMethod(AdminMethods.CANCEL_REGION_REMOVAL, this::cancelRemoval);
    router.addMethod(AdminMethods.FENCE_LOST_REGION, this::fenceLostRegion);
    router.addMethod(
        AdminMethods.LIST_REGION_KEYS_AT_RISK,
        request -> getDataAtRisk(request.name()).listKeys(request.cursor()));
  }

  private Progress addRegion(NewRegion request) {
    String name = request.name();
    NodeReports reports = NodeReports.collect(context);
    ClusterSnapshot snapshot = reports.snapshot();
    checkArgument(
        snapshot.findRegion(name).map(Region::getState).filter(Topology::isFinal).isEmpty(),
        "region=%s has been removed, and names are never reused; use a new name",
        name);
    int shardCount = snapshot.getShards(name).size();
    checkArgument(
        request.shardCount() == 0 || shardCount == 0 || request.shardCount() == shardCount,
        "region=%s already has %s shards, which cannot be changed to --shards=%s",
        name,
        shardCount,
        request.shardCount());
    List<Node> gateways = snapshot.getActiveNodes(name, Role.ROLE_GATEWAY);
    List<String> downGatewayNames =
        gateways.stream()
            .filter(node -> reports.findState(node.getId()).isEmpty())
            .filter(node -> context.cluster().getHealth().isDown(node.getId()))
            .map(Node::getName)
            .toList();
    String downNotice =
        downGatewayNames.isEmpty()
            ? ""
            : " These gateways are down: %s.".formatted(String.join(", ", downGatewayNames));
    long readyCount =
        reports.getStates(name).stream().filter(NodeStateResponse::getIsReadyForUploads).count();
    int storageCount = snapshot.getActiveNodes(name, Role.ROLE_STORAGE).size();
    if (readyCount < Math.max(1, gateways.size() - downGatewayNames.size())
        || storageCount < Topology.MIN_STORAGE_NODE_COUNT) {
      return Progress.createRunning(
          "Region %s has %d of at least %d storage nodes; %d of its %d gateways accept uploads.%s"
              .formatted(
                  name,
                  storageCount,
                  Topology.MIN_STORAGE_NODE_COUNT,
                  readyCount,
                  gateways.size(),
                  downNotice));
    }
    if (request.shardCount() != 0 && shardCount == 0) {
      context.services().topology().addHomeRegion(name, request.shardCount()).join();
      return Progress.createRunning("Created %d shards.".formatted(request.shardCount()));
    }
    boolean areShardsHealthy =
        snapshot.getShards(name).stream()
            .allMatch(
                shard -> reports.describeGroup(shard.getId()).state().equals(GroupStatus.HEALTHY));
    return areShardsHealthy
        ? Progress.createDone("Region %s accepts uploads.%s".formatted(name, downNotice))
        : Progress.createRunning(
            "Waiting for the shards of region %s.%s".formatted(name, downNotice));
  }

  /** The checkpoint is a map version in which the region is draining. */
  private Progress removeRegion(Step step) {
    String name = step.name();
    RegionState state = getState(name);
    if (state == RegionState.REGION_STATE_ACTIVE) {
      checkArgument(step.checkpoint() == 0, "The removal was cancelled");
      context.services().topology().setRegionState(name, RegionState.REGION_STATE_DRAINING).join();
    }
    ClusterSnapshot snapshot = context.getSnapshot();
    if (!Topology.isFinal(state)) {
      long version = step.checkpoint() == 0 ? snapshot.getVersion() : step.checkpoint();
      NodeDrain drain = NodeDrain.measure(context, snapshot.getNodes(name), version);
      if (!snapshot.isAccessEnforced() || !drain.isComplete()) {
        return Progress.createRunning(
            "Draining %s: %d extent replicas are left to move.%s"
                .formatted(name, drain.extentReplicaCount(), drain.describeObstacle()),
            version);
      }
      context.services().topology().setRegionState(name, RegionState.REGION_STATE_REMOVED).join();
    }
    return Progress.createDone("Region %s is removed; its nodes can be stopped.".formatted(name));
  }

  private Progress cancelRemoval(Step step) {
    context
        .services()
        .topology()
        .setRegionState(step.name(), RegionState.REGION_STATE_ACTIVE)
        .join();
    return Progress.createDone("Region %s is active.".formatted(step.name()));
  }

  private Progress fenceLostRegion(LostRemoval removal) {
    String name = removal.name();
    if (!context.getSnapshot().getShards(name).isEmpty()) {
      checkHomeRemoval(
          NodeReports.collect(context),
          removal,
          removal.acceptDataLoss() && removal.force()
              ? ""
              : getDataAtRisk(name).describeRemainingCopies(name));
      Optional<String> obstacle = context.services().homeRemoval().advanceRemoval(name).join();
      if (obstacle.isPresent()) {
        return Progress.createRunning(obstacle.get());
      }
    } else if (getState(name) != RegionState.REGION_STATE_LOST) {
      checkArgument(
          NodeReports.collect(context).getStates(name).isEmpty(),
          "region=%s is reachable; use `region remove`, which drains it first",
          name);
      getDataAtRisk(name).checkConsent(removal);
      context.services().topology().setRegionState(name, RegionState.REGION_STATE_LOST).join();
    }
    if (!context.getSnapshot().isAccessEnforced()) {
      return Progress.createRunning(describeFencing(NodeReports.collect(context), name));
    }
    ReplicationStatus status = context.callReplication(ReplicationAdmin::getStatus).join();
    ReplicationStatus.Backlog backlog = status.backlogsByRegion().get(name);
    if (backlog == null || backlog.pendingExtentCount() > 0 || status.totals().isEmpty()) {
      return Progress.createRunning("Ending the tasks of the extents in %s.".formatted(name));
    }
    List<String> bucketNames = context.getSnapshot().listBucketNames(name);
    return Progress.createDone(
        "Region %s is fenced. %d extents are lost%s."
            .formatted(
                name,
                status.totals().get().lostExtentCount(),
                bucketNames.isEmpty() ? "" : ", besides all objects of buckets " + bucketNames));
  }

  /** Names the homes that cannot confirm the removal of {@code name}, which may be cut off only. */
  private static String describeFencing(NodeReports reports, String name) {
    String message = "Fencing the gateways of %s in every shard.".formatted(name);
    List<String> silentHomes =
        reports.snapshot().getHomeRegionNames().stream()
            .filter(region -> reports.getStates(region).isEmpty())
            .toList();
    return silentHomes.isEmpty()
        ? message
        : "%s The removal is in effect, but the home regions=%s do not answer. If they are gone for good, remove them too."
            .formatted(message, silentHomes);
  }

  /** A home serves its buckets without the map's leader, so no region may still reach it. */
  static void checkHomeRemoval(NodeReports reports, LostRemoval removal, String otherRisks) {
    String name = removal.name();
    checkArgument(
        !reports.isRegionReached(name),
        "region=%s is a home region that a node has reached in the last seconds, so it cannot be removed",
        name);
    List<String> silentRegions =
        reports.snapshot().getRegionNames().stream()
            .filter(region -> !region.equals(name) && reports.getStates(region).isEmpty())
            .toList();
    // Silent homes are exempt, or two destroyed ones would block each other's removal.
    checkArgument(
        reports.snapshot().getHomeRegionNames().containsAll(silentRegions),
        "regions=%s do not answer, and may still use the home region=%s. Wait until they answer; if they are gone for good, first remove those that are no homes",
        silentRegions,
        name);
    checkArgument(
        removal.acceptDataLoss() && removal.force(),
        "region=%s is a home region: all objects of buckets=%s will be lost even if it returns.%s Stop every node there for good: those that still run serve these buckets %s.%s Confirm with --accept-data-loss --force",
        name,
        reports.snapshot().listBucketNames(name),
        otherRisks,
        HomeLease.isEnabled(reports.snapshot())
            ? "until their lease expires, for which the removal waits; another removed region can renew it, and a home that had most of the map's voters may need none"
            : "until they reach another home, and accept revoked keys",
        silentRegions.isEmpty()
            ? ""
            : " regions=%s do not answer either, and may still use it.".formatted(silentRegions));
  }

  private DataAtRisk getDataAtRisk(String name) {
    return new DataAtRisk(context, context.getSnapshot().getNodes(getRegion(name).getName()));
  }

  private RegionState getState(String name) {
    return getRegion(name).getState();
  }

  private Region getRegion(String name) {
    return context
        .getSnapshot()
        .findRegion(name)
        .orElseThrow(
            () ->
                new AdminException(
                    AdminException.NOT_FOUND, "region=%s does not exist".formatted(name)));
  }
}

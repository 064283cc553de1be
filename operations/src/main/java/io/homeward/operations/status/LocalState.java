package io.homeward.operations.status;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.stream.Collectors.toMap;

import io.homeward.cluster.ClusterNode;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.consensus.GroupHost;
import io.homeward.consensus.GroupStatus;
import io.homeward.operations.LocalRoles;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.operations.GroupState;
import io.homeward.protocol.operations.LinkActivity;
import io.homeward.protocol.operations.NodeStateResponse;
import io.homeward.relocation.inventory.InventoryReconciler;
import io.homeward.relocation.worker.RelocationWorker;
import io.homeward.rpc.detour.PathSelector;
import io.homeward.rpc.quic.QuicTransport;
import io.homeward.rpc.transport.RpcNode;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Describes this node to load balancers and to the node that collects the cluster's status. */
public final class LocalState {
  private static final String UPLOAD_COUNTER_NAME = "homeward.gateway.uploaded.bytes";
  private static final String LINK_COUNTER_NAME = "homeward.link.paced.bytes";
  private static final String LINK_QUEUE_GAUGE_NAME = "homeward.link.queue.seconds";

  /** The pacer's tag for the region that receives the bytes. */
  private static final String LINK_REGION_TAG = "target_region";

  private final ClusterNode cluster;
  private final LocalRoles roles;
  private final MeterRegistry meters;

  public LocalState(ClusterNode cluster, LocalRoles roles, MeterRegistry meters) {
    this.cluster = cluster;
    this.roles = roles;
    this.meters = meters;
  }

  public boolean isReadyForUploads(String homeSelector) {
    return isStaying() && roles.isReadyForUploads().test(homeSelector);
  }

  public boolean isReadyForReads(String homeSelector) {
    return isStaying() && roles.isReadyForReads().test(homeSelector);
  }

  public CompletableFuture<NodeStateResponse> describeNode() {
    ClusterSnapshot snapshot = cluster.getView().getSnapshot();
    DiskUsage disk = roles.diskUsage().get();
    NodeStateResponse.Builder state =
        NodeStateResponse.newBuilder()
            .setBootId(cluster.getBootId())
            .setRelease(Versions.OWN_RELEASE)
            .setSupportedFeatureVersion(FeatureVersion.LATEST)
            .setMapVersion(snapshot.getVersion())
            .setCapacityBytes(disk.capacityBytes())
            .setFreeBytes(disk.freeBytes())
            .addAllStorageFaults(disk.faults())
            .addAllSlowResources(cluster.getSlowness().describeSlowResources())
            .addAllLostCommitShardIds(roles.lossDetector().listLostShardIds())
            .setDivergedCopyCount((int) readGauge(GroupHost.DIVERGED_GAUGE_NAME))
            .setStoredBytes(disk.storedBytes())
            .addAllImportedNodeIds(roles.importedNodeIds())
            .setIsReadyForUploads(isReadyForUploads(/* homeSelector= */ ""))
            .setIsReadyForReads(isReadyForReads(/* homeSelector= */ ""));
    if (cluster.getMapCopy().hasLostCommits()) {
      state.addLostCommitShardIds(ClusterSnapshot.MAP_GROUP_ID);
    }
    for (String region : snapshot.getRegionNames()) {
      cluster
          .getHealth()
          .findRoundTripTime(region)
          .filter(_ -> cluster.getHealth().isRegionReachable(region))
          .ifPresent(time -> state.putRoundTripMicrosByRegion(region, MICROSECONDS.convert(time)));
    }
    addLinks(state);
    if (snapshot.featureVersion() >= FeatureVersion.V5) {
      state.setClockFault(roles.clockFault().get());
    }
    state.setIsBbrRefused(isGaugePositive(RpcNode.BBR_GAUGE_NAME));
    state.setIsInventoryPending(isGaugePositive(InventoryReconciler.UNCHECKED_GAUGE_NAME));
    for (Gauge gauge : meters.find(RelocationWorker.COPIED_GAUGE_NAME).gauges()) {
      state.putCopiedBytesByRegion(
          String.valueOf(gauge.getId().getTag("source_region")), (long) gauge.value());
    }
    for (Gauge gauge : meters.find(PathSelector.DETOUR_GAUGE_NAME).gauges()) {
      if (gauge.value() > 0) {
        state.putTransitRegionsByRegion(
            String.valueOf(gauge.getId().getTag(LINK_REGION_TAG)),
            String.valueOf(gauge.getId().getTag("transit_region")));
      }
    }
    state.putAllQuicPathCountsByRegion(countPaths("quic"));
    state.putAllTcpPathCountsByRegion(countPaths("tcp"));
    Counter uploadCounter = meters.find(UPLOAD_COUNTER_NAME).counter();
    state.setUploadedBytes(uploadCounter == null ? 0 : (long) uploadCounter.count());
    return Futures.collectAll(
            cluster.getGroups().getGroupIds().stream().map(this::describeGroup).toList())
        .thenCombine(
            roles.masterKeys().get(),
            (groups, keys) -> state.setMasterKeys(keys).addAllGroups(groups).build());
  }

  private boolean isGaugePositive(String name) {
    return readGauge(name) > 0;
  }

  private double readGauge(String name) {
    Gauge gauge = meters.find(name).gauge();
    return gauge == null ? 0 : gauge.value();
  }

  private boolean isStaying() {
    return cluster
        .getView()
        .getSnapshot()
        .findNode(cluster.getNodeId())
        .filter(node -> node.getState() == NodeState.NODE_STATE_ACTIVE)
        .filter(node -> !node.getIsRestartImminent())
        .isPresent();
  }

  private CompletableFuture<GroupState> describeGroup(int groupId) {
    return cluster
        .getGroups()
        .getStatus(groupId)
        .thenApply(status -> toMessage(groupId, status))
        .thenCombine(
            cluster.getGroups().findDiskFault(groupId),
            (state, fault) -> state.toBuilder().setDiskFault(fault.orElse("")).build());
  }

  private static GroupState toMessage(int groupId, GroupStatus status) {
    return GroupState.newBuilder()
        .setGroupId(groupId)
        .setState(status.state().name())
        .setTerm(status.leadership().term())
        .setAppliedIndex(status.appliedIndex())
        .addAllVoterNodeIds(status.voterNodeIds())
        .addAllUnavailableNodeIds(status.unavailableNodeIds())
        .addAllDivergedNodeIds(status.divergedNodeIds())
        .setRowBytes(status.rowBytes())
        .setCommandsPerSecond(status.commandsPerSecond())
        .build();
  }

  private Map<String, Integer> countPaths(String transport) {
    return meters.find(QuicTransport.PATH_GAUGE_NAME).tag("transport", transport).gauges().stream()
        .collect(
            toMap(gauge -> gauge.getId().getTag(LINK_REGION_TAG), gauge -> (int) gauge.value()));
  }

  private void addLinks(NodeStateResponse.Builder state) {
    for (Counter counter : meters.find(LINK_COUNTER_NAME).counters()) {
      String region = String.valueOf(counter.getId().getTag(LINK_REGION_TAG));
      Gauge queue = meters.find(LINK_QUEUE_GAUGE_NAME).tag(LINK_REGION_TAG, region).gauge();
      state.addLinks(
          LinkActivity.newBuilder()
              .setTargetRegion(region)
              .setSentBytes((long) counter.count())
              .setQueueSeconds(queue == null || Double.isNaN(queue.value()) ? 0 : queue.value()));
    }
  }
}

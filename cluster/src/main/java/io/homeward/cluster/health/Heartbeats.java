package io.homeward.cluster.health;

import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.map.MapCopy;
import io.homeward.cluster.map.MapGossip;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.HeartbeatRequest;
import io.homeward.protocol.cluster.HeartbeatResponse;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeReport;
import io.homeward.protocol.cluster.RegionReport;
import io.homeward.protocol.cluster.Role;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Exchanges health through hubs: the first two nodes of a region that answer. Every round a node
 * reports to its hubs and receives their table, and every second round a hub fetches the table of
 * each other region. A node therefore sends four calls per second whatever the cluster's size, and
 * only a node's own region can declare it down. A node whose hubs relay no report of a region
 * fetches it itself. Runs on the client's scheduler.
 */
public final class Heartbeats {
  private static final int HUB_COUNT = 2;
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));

  private final Node self;
  private final MapCopy copy;
  private final ClusterView view;
  private final MapGossip gossip;
  private final RpcClient client;
  private final Scheduler scheduler;
  private final HealthTable healthTable;
  private final RegionTable table;
  private final Map<String, RemoteRegion> remoteRegions = new TreeMap<>();
  private final Set<Integer> awaitedNodeIds = new HashSet<>();
  private final Set<Integer> failedNodeIds = new HashSet<>();
  private long round;
  private boolean wasHub;

  /** Whether a partial report has omitted a node that this one does not know to be healthy. */
  private boolean isOutdated = true;

  public Heartbeats(
      Node self,
      MapCopy copy,
      ClusterView view,
      MapGossip gossip,
      RpcClient client,
      HealthTable healthTable) {
    this.view = view;
    this.self = self;
    this.copy = copy;
    this.gossip = gossip;
    this.client = client;
    this.healthTable = healthTable;
    scheduler = client.getScheduler();
    table = new RegionTable(self.getRegion());
  }

  /** Starts the rounds. {@code ownReport} supplies the boot id, disk usage and led groups. */
  public Cancellable start(RpcServer server, Supplier<NodeReport.Builder> ownReport) {
    server.register(ClusterMethods.HEARTBEAT, scheduler, this::handleHeartbeat);
    scheduler.execute(() -> runRound(ownReport.get()));
    return scheduler.scheduleRepeatedly(HealthTable.ROUND_PERIOD, () -> runRound(ownReport.get()));
  }

  private void runRound(NodeReport.Builder ownState) {
    ClusterSnapshot snapshot = copy.getSnapshot();
    List<Node> nodes = snapshot.getNodes(self.getRegion());
    NodeReport ownReport = ownState.setNodeId(self.getId()).setSequence(++round).build();
    table.startRound(nodes, ownReport);
    healthTable.publishReport(table.createReport());
    remoteRegions.forEach(
        (name, region) -> {
          region.startRound();
          healthTable.publishSilence(name, region.isSilent());
          if (!region.isReachable()) {
            healthTable.publishUnreachable(name, region.getAgeRoundCount());
          }
        });
    wasHub = reportToHubs(snapshot, ownReport);
    fetchRemoteReports(snapshot);
  }

  /** Also probes the silent nodes that precede the hubs. Returns whether this node is a hub. */
  private boolean reportToHubs(ClusterSnapshot snapshot, NodeReport ownReport) {
    boolean lacksRemoteRegion =
        !snapshot.getRegionNames().stream().allMatch(healthTable::isRegionReachable);
    HeartbeatRequest request =
        HeartbeatRequest.newBuilder()
            .setSender(ownReport)
            .setMapVersion(snapshot.getVersion())
            .setIncludesRemoteRegions(round % 2 == 0 || lacksRemoteRegion || isOutdated)
            // An index node places replicas and leaders by the latest reports of all nodes.
            .setAcceptsPartialReports(
                !wasHub && !isOutdated && !snapshot.hasRole(self.getId(), Role.ROLE_INDEX))
            .build();
    isOutdated = false;
    int hubCount = 0;
    boolean isHub = false;
    for (Node node : snapshot.getNodes(self.getRegion())) {
      int nodeId = node.getId();
      if (nodeId == self.getId()) {
        isHub = true;
        hubCount++;
      } else if (awaitedNodeIds.add(nodeId)) {
        hubCount += failedNodeIds.contains(nodeId) ? 0 : 1;
        sendHeartbeat(nodeId, request);
      }
      if (hubCount == HUB_COUNT) {
        return isHub;
      }
    }
    return true;
  }

  private void sendHeartbeat(int nodeId, HeartbeatRequest request) {
    client
        .call(nodeId, ClusterMethods.HEARTBEAT, request, OPTIONS)
        .whenComplete(
            (response, failure) -> {
              awaitedNodeIds.remove(nodeId);
              if (failure != null) {
                failedNodeIds.add(nodeId);
                gossip.observeFailure(nodeId, failure);
                return;
              }
              failedNodeIds.remove(nodeId);
              gossip.observeVersion(nodeId, response.getMapVersion());
              acceptOwnRegion(response.getOwnRegion());
              response.getRemoteRegionsList().forEach(this::acceptRemoteRegion);
            });
  }

  private void acceptOwnRegion(RegionReport report) {
    report.getNodesList().forEach(this::mergeReport);
    if (report.getIsPartial()) {
      isOutdated |= !healthTable.agreesWithOmissions(report);
      table.confirmOmittedNodes(PartialReports.getNodeIds(report.getNodesList()));
    }
    healthTable.publishReport(table.createReport());
  }

  private void acceptRemoteRegion(RegionReport report) {
    if (report.getIsPartial() && !healthTable.agreesWithOmissions(report)) {
      isOutdated = true;
    } else if (getRemoteRegion(report.getRegion()).acceptRelayedReport(report)) {
      if (report.getIsPartial()) {
        healthTable.publishPartialReport(report);
      } else {
        healthTable.publishReport(report);
      }
    }
  }

  private void fetchRemoteReports(ClusterSnapshot snapshot) {
    var request = HeartbeatRequest.newBuilder().setMapVersion(snapshot.getVersion()).build();
    for (String name : snapshot.getRegionNames()) {
      if (name.equals(self.getRegion())) {
        continue;
      }
      RemoteRegion region = getRemoteRegion(name);
      if (!wasHub && !region.isRelayOverdue()) {
        continue;
      }
      if (round % 2 == 0 || region.isSourceFailing() || region.isSourceInMinority()) {
        List<Node> nodes = snapshot.getNodes(name);
        int sourceNodeId = region.chooseSource(nodes);
        fetchReport(
            region,
            sourceNodeId,
            request.toBuilder().setIsReceiverSoleSurvivor(region.isSourceSoleSurvivor()).build());
        if (region.isSourceInMinority()) {
          for (Node node : nodes) {
            if (node.getId() != sourceNodeId && awaitedNodeIds.add(node.getId())) {
              fetchReport(region, node.getId(), request)
                  .thenRun(() -> awaitedNodeIds.remove(node.getId()));
            }
          }
        }
      }
    }
  }

  /** Never fails. */
  private CompletableFuture<Void> fetchReport(
      RemoteRegion region, int sourceNodeId, HeartbeatRequest request) {
    long startNanos = scheduler.getNanoTime();
    return client
        .call(sourceNodeId, ClusterMethods.HEARTBEAT, request, OPTIONS)
        .thenAccept(
            response -> {
              long elapsedMicros = (scheduler.getNanoTime() - startNanos) / 1000;
              region
                  .acceptFetchedReport(sourceNodeId, response.getOwnRegion(), elapsedMicros)
                  .ifPresent(healthTable::publishReport);
              gossip.observeVersion(sourceNodeId, response.getMapVersion());
              if (response.getIsCallerUnknown()
                  && response.getMapVersion() < request.getMapVersion()) {
                gossip.offerMap(response.getOwnRegion().getRegion());
              }
            })
        .exceptionally(
            failure -> {
              gossip.observeFailure(sourceNodeId, failure);
              return null;
            });
  }

  private CompletableFuture<HeartbeatResponse> handleHeartbeat(
      int sourceNodeId, HeartbeatRequest request) {
    gossip.observeVersion(sourceNodeId, request.getMapVersion());
    if (request.hasSender()) {
      mergeReport(request.getSender());
    }
    if (request.getIsReceiverSoleSurvivor()) {
      table.confirmSoleSurvivor(self.getId());
    }
    long mapVersion = copy.getSnapshot().getVersion();
    // With another map, the sender would take a node that this one lacks for healthy. Remote
    // reports
    // travel every second round, so the window advances at that pace.
    UnaryOperator<RegionReport> shorten =
        request.getAcceptsPartialReports() && request.getMapVersion() == mapVersion
            ? report ->
                PartialReports.omitHealthyNodes(report, request.getSender().getSequence() / 2)
            : UnaryOperator.identity();
    HeartbeatResponse.Builder response =
        HeartbeatResponse.newBuilder()
            .setMapVersion(mapVersion)
            .setOwnRegion(shorten.apply(table.createReport()));
    response.setSavedMapVersion(copy.getSavedVersion());
    response.setHasMapLeaderContact(copy.hasLeaderContact());
    response.setLacksHomeLease(
        self.getRolesList().contains(Role.ROLE_INDEX) && !view.mayServeHome());
    response.setIsCallerUnknown(copy.getSnapshot().findNode(sourceNodeId).isEmpty());
    if (request.getIncludesRemoteRegions()) {
      remoteRegions
          .values()
          .forEach(
              region ->
                  region.findReportToRelay().map(shorten).ifPresent(response::addRemoteRegions));
    }
    return CompletableFuture.completedFuture(response.build());
  }

  private void mergeReport(NodeReport report) {
    if (report.getNodeId() != self.getId()) {
      table.mergeReport(report);
    }
  }

  private RemoteRegion getRemoteRegion(String name) {
    return remoteRegions.computeIfAbsent(name, _ -> new RemoteRegion());
  }
}

package io.homeward.cluster.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import com.google.protobuf.UInt64Value;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.view.BucketLease;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.MapSpread;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Obtains and grants the {@link BucketLease}, also while the map has no leader. A voter grants it
 * to a node whose map is not older than its own. A forced failover waits until a quorum has saved
 * its map, so every later lease comes with that map. A node with an earlier placement of the voters
 * gets no quorum, because they change only after a majority of them has saved a later map. Runs on
 * the client's scheduler.
 */
public final class LeaseProtocol {
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));

  private final Node self;
  private final MapGroupClient view;
  private final MapGossip gossip;
  private final MapVersionCollector versions;
  private final RpcClient client;
  private CompletableFuture<?> survey = completedFuture(null);

  /**
   * A restarted node may have an old or empty disk, which lacks a map that it has reported as
   * saved.
   */
  private boolean mayGrant;

  public LeaseProtocol(
      Node self,
      MapGroupClient view,
      MapGossip gossip,
      MapVersionCollector versions,
      RpcClient client,
      RpcServer server) {
    this.self = self;
    this.view = view;
    this.gossip = gossip;
    this.versions = versions;
    this.client = client;
    server.register(ClusterMethods.GRANT_LEASE, client.getScheduler(), (_, _) -> grantLease());
  }

  /** Renews the lease, before any bucket needs it, where a failover can be forced. */
  public CompletableFuture<?> renewLease() {
    if (view.isConfirmedWithin(BucketLease.RENEWAL_INTERVAL) || !usesLeases(view.getSnapshot())) {
      return completedFuture(null);
    }
    return view.refresh().thenRun(() -> mayGrant = true).exceptionallyCompose(_ -> askVoters());
  }

  /** Returns whether a quorum grants no lease to a map below {@code version} any longer. */
  public CompletableFuture<Boolean> isSavedByQuorum(long version) {
    return listFencedNodeIds(version).thenApply(this::isQuorum);
  }

  /**
   * Returns whether the map's group may replace some of its present {@code voterNodeIds}. A commit
   * of the move does not suffice: a voter that has only logged it still grants leases to nodes with
   * the earlier placement. Any thread may call.
   */
  public CompletableFuture<Boolean> mayReplaceVoters(List<Integer> voterNodeIds) {
    ClusterSnapshot snapshot = view.getSnapshot();
    return usesLeases(snapshot)
        ? listFencedNodeIds(snapshot.getVersion())
            .thenApply(
                nodeIds ->
                    2 * voterNodeIds.stream().filter(nodeIds::contains).count()
                        > voterNodeIds.size())
        : completedFuture(true);
  }

  private static boolean usesLeases(ClusterSnapshot snapshot) {
    return MapSpread.isEnabled(snapshot)
        || snapshot.getBuckets().stream().anyMatch(Standbys::hasStandby);
  }

  /**
   * Announces this node's map to all nodes. Returns those that have saved {@code version} together
   * with a majority of their region, from which they would get it back after the loss of a disk.
   */
  private CompletableFuture<List<Integer>> listFencedNodeIds(long version) {
    ClusterSnapshot snapshot = view.getSnapshot();
    return versions
        .listLaggingNodes(snapshot.getNodes(), version)
        .thenApply(
            lagging ->
                snapshot.getRegionNames().stream()
                    .flatMap(
                        name -> {
                          List<Node> nodes = snapshot.getNodes(name);
                          List<Node> saved =
                              nodes.stream().filter(node -> !lagging.contains(node)).toList();
                          return 2 * saved.size() > nodes.size() ? saved.stream() : Stream.empty();
                        })
                    .map(Node::getId)
                    .toList());
  }

  private CompletableFuture<Void> askVoters() {
    long startNanos = client.getScheduler().getNanoTime();
    List<Integer> grantingNodeIds = new ArrayList<>();
    return Futures.collectAll(
            ClusterSnapshot.getHostNodeIds(view.getSnapshot().getMap().getMapPlacement()).stream()
                .map(
                    nodeId ->
                        client
                            .call(
                                nodeId,
                                ClusterMethods.GRANT_LEASE,
                                Empty.getDefaultInstance(),
                                OPTIONS)
                            .thenAccept(
                                version -> {
                                  gossip.observeVersion(nodeId, version.getValue());
                                  if (version.getValue() != 0
                                      && version.getValue() <= view.getSnapshot().getVersion()) {
                                    grantingNodeIds.add(nodeId);
                                  }
                                  if (isQuorum(grantingNodeIds)) {
                                    view.confirmSnapshot(view.getSnapshot(), startNanos);
                                  }
                                })
                            .exceptionally(_ -> null))
                .toList())
        .thenRun(() -> {});
  }

  /** While a voter moves, a quorum contains a majority of both the former and the new voters. */
  private boolean isQuorum(List<Integer> nodeIds) {
    GroupPlacement placement = view.getSnapshot().getMap().getMapPlacement();
    long absentCount =
        ClusterSnapshot.getHostNodeIds(placement).stream()
            .filter(id -> !nodeIds.contains(id))
            .count();
    return 2 * absentCount < placement.getVoterNodeIdsCount();
  }

  private CompletableFuture<UInt64Value> grantLease() {
    startSurveyIfNeeded();
    return completedFuture(UInt64Value.of(mayGrant ? view.getSnapshot().getVersion() : 0));
  }

  /**
   * Returns whether this node has every map that a majority of its region has saved before its
   * start.
   */
  CompletableFuture<Boolean> confirmCopy() {
    if (mayGrant) {
      return completedFuture(true);
    }
    startSurveyIfNeeded();
    return CompletableFuture.anyOf(survey, view.refresh().thenRun(() -> mayGrant = true))
        .handle((_, _) -> mayGrant);
  }

  private void startSurveyIfNeeded() {
    if (!mayGrant && survey.isDone()) {
      survey =
          versions
              .installNewestCopy()
              .thenAccept(answers -> mayGrant |= coversRegion(answers.nodes()));
    }
  }

  /** Returns whether every majority of the region has a node in {@code answered} besides this. */
  private boolean coversRegion(List<Node> answered) {
    List<Node> nodes = view.getSnapshot().getNodes(self.getRegion());
    long unknownCount =
        nodes.stream()
            .map(Node::getId)
            .filter(
                id -> id == self.getId() || answered.stream().noneMatch(node -> node.getId() == id))
            .count();
    return 2 * unknownCount <= nodes.size() && !nodes.isEmpty();
  }
}

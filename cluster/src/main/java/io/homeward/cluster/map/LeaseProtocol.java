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

/**
 * Obtains and grants the {@link BucketLease}, also while the map has no leader. A voter grants it
 * to a node whose map is not older than its own. A forced failover waits until a quorum has saved
 * its map, so every later lease comes with that map. Runs on the client's scheduler.
 */
public final class LeaseProtocol {
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));

  private final String region;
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
      String region,
      MapGroupClient view,
      MapGossip gossip,
      MapVersionCollector versions,
      RpcClient client,
      RpcServer server) {
    this.region = region;
    this.view = view;
    this.gossip = gossip;
    this.versions = versions;
    this.client = client;
    server.register(ClusterMethods.GRANT_LEASE, client.getScheduler(), (_, _) -> grantLease());
  }

  /** Renews the lease, before any bucket needs it, where a failover can be forced. */
  public CompletableFuture<?> renewLease() {
    ClusterSnapshot snapshot = view.getSnapshot();
    if (view.isConfirmedWithin(BucketLease.RENEWAL_INTERVAL)
        || !(MapSpread.isEnabled(snapshot)
            || snapshot.getBuckets().stream().anyMatch(Standbys::hasStandby))) {
      return completedFuture(null);
    }
    return view.refresh().thenRun(() -> mayGrant = true).exceptionallyCompose(_ -> askVoters());
  }

  /**
   * Announces this node's map to all nodes, and returns whether a quorum has saved {@code version}.
   */
  public CompletableFuture<Boolean> isSavedByQuorum(long version) {
    List<Node> nodes = view.getSnapshot().getNodes();
    return versions
        .listLaggingNodes(nodes, version)
        .thenApply(
            lagging ->
                isQuorum(
                    nodes.stream()
                        .filter(node -> !lagging.contains(node))
                        .map(Node::getId)
                        .toList()));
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
    if (!mayGrant && survey.isDone()) {
      survey =
          versions
              .installNewestCopy()
              .thenAccept(
                  answers ->
                      mayGrant |=
                          2
                                  * answers.nodes().stream()
                                      .filter(node -> node.getRegion().equals(region))
                                      .count()
                              > view.getSnapshot().getNodes(region).size());
    }
    return completedFuture(UInt64Value.of(mayGrant ? view.getSnapshot().getVersion() : 0));
  }
}

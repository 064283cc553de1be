package io.homeward.cluster.topology;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.map.MapEntries;
import io.homeward.cluster.map.MapGroupClient;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.AnnouncementResponse;
import io.homeward.protocol.cluster.Node;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.PeerIdentity;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Records this node, its addresses and its certificate in the map. The map's leader makes the
 * change, so that no node needs the right to change the list of nodes.
 */
public final class NodeAnnouncer {
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(10));

  private final Node self;
  private final PeerIdentity identity;
  private final MapGroupClient view;
  private final RpcClient client;

  public NodeAnnouncer(
      Node self,
      PeerIdentity identity,
      MapGroupClient view,
      Topology topology,
      RpcClient client,
      RpcServer server) {
    this.self = self;
    this.identity = identity;
    this.view = view;
    this.client = client;
    server.register(
        ClusterMethods.ANNOUNCE_NODE,
        client.getScheduler(),
        (_, node) -> topology.announceNode(node).handle((_, failure) -> createResponse(failure)));
  }

  /** Returns whether the map has this node, but with other addresses or an older certificate. */
  public boolean isEntryOutdated() {
    ClusterSnapshot snapshot = view.getSnapshot();
    return !snapshot.isRemoved(self.getId())
        && snapshot
            .findNode(self.getId())
            .filter(
                entry ->
                    !NodeChanges.applyConfiguration(entry, describeSelf()).build().equals(entry))
            .isPresent();
  }

  /** Completes once this node's copy of the map has the entry. Fails with a ClusterException. */
  public CompletableFuture<ClusterSnapshot> announceSelf() {
    return view.refresh().thenCompose(_ -> askLeader(describeSelf()));
  }

  private CompletableFuture<ClusterSnapshot> askLeader(Node node) {
    MapEntries.require(
        view.getSnapshot().findNode(node.getId()).isPresent()
            || identity.mayJoinWith(node.getRolesList()),
        Reason.INVALID_ARGUMENT,
        "node=%s has roles=%s, but its certificate permits only %s; delete its node.crt and generate again"
            .formatted(node.getName(), node.getRolesList(), identity.certifiedRoles()));
    return client
        .call(view.getLeaderNodeId(), ClusterMethods.ANNOUNCE_NODE, node, OPTIONS)
        .exceptionally(NodeAnnouncer::createResponse)
        .thenCompose(
            response -> {
              if (!response.getFailureReason().isEmpty()) {
                throw new ClusterException(
                    Reason.valueOf(response.getFailureReason()), response.getFailureMessage());
              }
              return view.refresh();
            });
  }

  private Node describeSelf() {
    return self.toBuilder()
        .setCertificateIssuedSeconds(identity.certificateIssuedSeconds())
        .build();
  }

  private static AnnouncementResponse createResponse(@Nullable Throwable failure) {
    if (failure == null) {
      return AnnouncementResponse.getDefaultInstance();
    }
    Throwable cause = Futures.unwrap(failure);
    Reason reason = cause instanceof ClusterException e ? e.getReason() : Reason.UNAVAILABLE;
    return AnnouncementResponse.newBuilder()
        .setFailureReason(reason.name())
        .setFailureMessage(String.valueOf(cause.getMessage()))
        .build();
  }
}

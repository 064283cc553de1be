package io.homeward.rpc.pacing;

import io.homeward.protocol.rpc.ProbeRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.transport.RpcNodeOptions;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses a link's coordinator. Every node of a region ranks the candidates alike, in every
 * release, and uses the first that answers. Two coordinators at once cost only precision.
 */
final class CoordinatorSelector {
  static final CallOptions CALL = new CallOptions(TrafficClass.CONTROL, Duration.ofMillis(800));
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  private final RpcNodeOptions self;
  private final String targetRegion;
  private final PeerDirectory peers;
  private final RpcClient client;
  private final Set<Integer> failedNodeIds = new HashSet<>();
  private int coordinatorId;
  private long nextCheckNanos;

  CoordinatorSelector(
      RpcNodeOptions self, String targetRegion, PeerDirectory peers, RpcClient client) {
    this.self = self;
    this.targetRegion = targetRegion;
    this.peers = peers;
    this.client = client;
    nextCheckNanos = client.getScheduler().getNanoTime();
  }

  int selectCoordinator() {
    long nowNanos = client.getScheduler().getNanoTime();
    if (nowNanos - nextCheckNanos >= 0) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      failedNodeIds.removeIf(id -> peers.findPeer(id).isEmpty());
      List.copyOf(failedNodeIds).forEach(this::checkNode);
      rankCandidates();
    }
    return coordinatorId;
  }

  void markFailed(int nodeId) {
    if (nodeId != self.nodeId() && failedNodeIds.add(nodeId)) {
      rankCandidates();
    }
  }

  private void rankCandidates() {
    // The rank depends on the target, which spreads a region's links over its nodes.
    coordinatorId =
        peers.listPeers(self.region()).stream()
            .map(Peer::nodeId)
            .filter(id -> !failedNodeIds.contains(id))
            .min(Comparator.comparingInt(id -> (id ^ targetRegion.hashCode()) * 0x9E3779B9))
            .orElse(self.nodeId());
  }

  private void checkNode(int nodeId) {
    client
        .call(nodeId, LinkPacer.PROBE, ProbeRequest.getDefaultInstance(), CALL)
        .thenRun(() -> failedNodeIds.remove(nodeId));
  }
}

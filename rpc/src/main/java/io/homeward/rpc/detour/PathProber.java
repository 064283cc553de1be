package io.homeward.rpc.detour;

import io.homeward.protocol.rpc.ProbeRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Peer;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.pacing.LinkPacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Probes the paths to one region. All paths have the same target nodes, so a node's failure does
 * not look like that of a path. Used only on the context's scheduler.
 */
final class PathProber {
  /** Includes the two handshakes of a new detour. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final CallOptions OPTIONS = new CallOptions(TrafficClass.CONTROL, TIMEOUT);
  private static final int TARGET_COUNT = 2;

  private final DetourContext context;
  private final String region;
  private final List<Integer> targetNodeIds = new ArrayList<>();

  /** When each target was sent the first probe after its last response on any path. */
  private final Map<Integer, Long> silenceStartNanosByNodeId = new HashMap<>();

  private int rotationIndex;

  PathProber(DetourContext context, String region) {
    this.context = context;
    this.region = region;
    rotationIndex = context.nodeId();
  }

  boolean hasSilentTarget() {
    return !silenceStartNanosByNodeId.isEmpty();
  }

  /** Replaces the targets that have left the region or answer on no path. */
  void updateTargets() {
    long nowNanos = context.scheduler().getNanoTime();
    List<Integer> nodeIds = context.peers().listPeers(region).stream().map(Peer::nodeId).toList();
    targetNodeIds.removeIf(
        nodeId ->
            !nodeIds.contains(nodeId)
                || nowNanos - silenceStartNanosByNodeId.getOrDefault(nodeId, nowNanos)
                    > TIMEOUT.toNanos());
    silenceStartNanosByNodeId.keySet().retainAll(targetNodeIds);
    while (targetNodeIds.size() < Math.min(TARGET_COUNT, nodeIds.size())) {
      int nodeId = nodeIds.get(Math.floorMod(rotationIndex++, nodeIds.size()));
      if (!targetNodeIds.contains(nodeId)) {
        targetNodeIds.add(nodeId);
      }
    }
  }

  /** Completes with true at the first response, or with false once all probes have failed. */
  CompletableFuture<Boolean> probePath(NetworkPath path) {
    var isAnswered = new CompletableFuture<Boolean>();
    CompletableFuture.allOf(
            targetNodeIds.stream()
                .map(nodeId -> probeTarget(path, nodeId, isAnswered))
                .toArray(CompletableFuture[]::new))
        .thenRun(() -> isAnswered.complete(false));
    return isAnswered;
  }

  private CompletableFuture<?> probeTarget(
      NetworkPath path, int nodeId, CompletableFuture<Boolean> isAnswered) {
    silenceStartNanosByNodeId.putIfAbsent(nodeId, context.scheduler().getNanoTime());
    return context
        .getClient()
        .apply(path)
        .call(nodeId, LinkPacer.PROBE, ProbeRequest.getDefaultInstance(), OPTIONS)
        .handle(
            (_, failure) -> {
              // A refusal has also crossed the path in both directions.
              if (failure == null || !RpcException.isUnanswered(failure)) {
                silenceStartNanosByNodeId.remove(nodeId);
                isAnswered.complete(true);
              }
              return null;
            });
  }
}

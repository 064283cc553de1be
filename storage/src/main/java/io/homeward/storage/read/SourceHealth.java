package io.homeward.storage.read;

import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.InspectReplicasRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.storage.StorageMethods;
import io.homeward.storage.StorageTopology;
import io.homeward.storage.read.HedgePolicy.CallKind;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** What one reader has learned about the nodes that it reads from. */
final class SourceHealth {
  private static final Duration PENALTY_DURATION = Duration.ofSeconds(5);
  private static final Duration PROBE_PERIOD = Duration.ofMillis(500);
  private static final CallOptions LOCAL_PROBE_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofMillis(700));
  private static final CallOptions REMOTE_PROBE_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));

  private record PolicyKey(String region, CallKind kind) {}

  private final RpcClient rpc;
  private final StorageTopology topology;
  private final Map<Integer, Long> penaltyEndNanosByNode = new HashMap<>();
  private final Map<Integer, Long> probeEndNanosByNode = new HashMap<>();
  private final Map<Integer, Long> stoppedEndNanosByNode = new HashMap<>();
  private final Map<Integer, Long> probeAnswerNanosByNode = new HashMap<>();
  private final Map<PolicyKey, HedgePolicy> policies = new HashMap<>();

  SourceHealth(RpcClient rpc, StorageTopology topology) {
    this.rpc = rpc;
    this.topology = topology;
  }

  Scheduler getScheduler() {
    return rpc.getScheduler();
  }

  /** Each region has its own policies, since one link's speed says nothing about another's. */
  HedgePolicy getHedgePolicy(String region, CallKind kind) {
    return policies.computeIfAbsent(new PolicyKey(region, kind), _ -> new HedgePolicy(kind, this));
  }

  /** Returns whether {@code nodeId} is down, or has recently failed or lost against a hedge. */
  boolean isSuspect(int nodeId) {
    return isInFuture(penaltyEndNanosByNode, nodeId) || !topology.isLive(nodeId);
  }

  void penalizeNode(int nodeId) {
    penaltyEndNanosByNode.put(nodeId, getScheduler().getNanoTime() + PENALTY_DURATION.toNanos());
  }

  /**
   * Returns whether {@code nodeId} is down or has just failed to answer an empty request, and sends
   * it another. Probes are never paced, so they tell a stopped node from a congested link.
   */
  boolean probeIsStopped(int nodeId) {
    sendProbeIfDue(nodeId);
    return isInFuture(stoppedEndNanosByNode, nodeId) || !topology.isLive(nodeId);
  }

  /** Returns whether the latest probe of {@code nodeId} has failed, however long ago. */
  boolean hasFailedLastProbe(int nodeId) {
    return stoppedEndNanosByNode.containsKey(nodeId);
  }

  void sendProbeIfDue(int nodeId) {
    if (!isInFuture(probeEndNanosByNode, nodeId)) {
      probeEndNanosByNode.put(nodeId, getScheduler().getNanoTime() + PROBE_PERIOD.toNanos());
      CallOptions options =
          topology.isInLocalRegion(nodeId) ? LOCAL_PROBE_OPTIONS : REMOTE_PROBE_OPTIONS;
      rpc.call(nodeId, StorageMethods.INSPECT, InspectReplicasRequest.getDefaultInstance(), options)
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  stoppedEndNanosByNode.remove(nodeId);
                  probeAnswerNanosByNode.put(nodeId, getScheduler().getNanoTime());
                } else {
                  stoppedEndNanosByNode.put(
                      nodeId, getScheduler().getNanoTime() + PENALTY_DURATION.toNanos());
                }
              });
    }
  }

  boolean hasAnsweredProbeSince(int nodeId, long startNanos) {
    return probeAnswerNanosByNode.getOrDefault(nodeId, startNanos) - startNanos > 0;
  }

  private boolean isInFuture(Map<Integer, Long> nanosByNode, int nodeId) {
    Long nanos = nanosByNode.get(nodeId);
    return nanos != null && nanos - getScheduler().getNanoTime() > 0;
  }
}

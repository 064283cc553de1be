package io.homeward.gateway.placement;

import io.homeward.cluster.ClusterMethods;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.protocol.cluster.HeartbeatRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;

/**
 * Whether this gateway can call a node that its region reports as alive. A late or failed append
 * makes the node a suspect. Only probes decide, since they wait for no disk and behind no append.
 */
final class NodeReachability {
  private static final CallOptions PROBE_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** As long as the silence after which a region reports a node as down. */
  private static final long MIN_SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private final int nodeId;
  private boolean isSuspect;
  private boolean isUnreachable;
  private boolean isProbing;
  private boolean hasFailedProbe;
  private long silenceStartNanos;
  private long probeDueNanos;

  NodeReachability(int nodeId, long nowNanos) {
    this.nodeId = nodeId;
    probeDueNanos = nowNanos;
  }

  boolean isSuspect() {
    return isSuspect;
  }

  boolean isUnreachable() {
    return isUnreachable;
  }

  void markSuspect() {
    isSuspect = true;
  }

  void clearSuspicion() {
    isSuspect = false;
    isUnreachable = false;
    hasFailedProbe = false;
  }

  /** Sends a probe to a suspect, unless one is in flight or was sent within the interval. */
  void probeIfDue(GatewayContext context, long nowNanos) {
    if (!isSuspect || isProbing || nowNanos - probeDueNanos < 0) {
      return;
    }
    isProbing = true;
    probeDueNanos = nowNanos + PROBE_INTERVAL_NANOS;
    context
        .rpc()
        .call(
            nodeId, ClusterMethods.HEARTBEAT, HeartbeatRequest.getDefaultInstance(), PROBE_OPTIONS)
        .whenComplete(
            (_, failure) -> {
              isProbing = false;
              if (failure == null || !RpcException.isUnanswered(failure)) {
                clearSuspicion();
              } else if (isSuspect) {
                recordFailedProbe(nowNanos, context.getNanoTime());
              }
            });
  }

  /** The first failure never decides, since it may be due to a pause of this process. */
  private void recordFailedProbe(long sentNanos, long nowNanos) {
    if (hasFailedProbe) {
      isUnreachable = nowNanos - silenceStartNanos >= MIN_SILENCE_NANOS;
    } else {
      hasFailedProbe = true;
      silenceStartNanos = sentNanos;
    }
  }
}

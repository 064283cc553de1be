package io.homeward.gateway.placement;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.storage.AppendResponse;
import io.homeward.protocol.storage.AppendStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** What one gateway knows about a node to which it may write. Times are the scheduler's. */
public final class NodeStatus {
  private static final long FAILURE_BACKOFF_NANOS = Duration.ofSeconds(1).toNanos();

  /** For this long, the fill ratio of an append's response is newer than the health report's. */
  private static final long RESPONSE_VALIDITY_NANOS = Duration.ofSeconds(1).toNanos();

  private final int id;
  private final NodeLatency latency;
  private final NodeReachability reachability;
  private String failureDomain = "";
  private boolean isLive;
  private boolean isRestartImminent;
  private long capacityBytes;
  private double fillRatio;
  private long responseValidUntilNanos;
  private long backoffUntilNanos;
  private int lateAppendCount;

  NodeStatus(int id, long nowNanos) {
    this.id = id;
    responseValidUntilNanos = nowNanos;
    backoffUntilNanos = nowNanos;
    latency = new NodeLatency(nowNanos);
    reachability = new NodeReachability(id, nowNanos);
  }

  public int getId() {
    return id;
  }

  String getFailureDomain() {
    return failureDomain;
  }

  public boolean isLive() {
    return isLive;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  double getFillRatio() {
    return fillRatio;
  }

  /** Returns whether an append to this node is overdue, or the node is about to restart. */
  public boolean isLate() {
    return lateAppendCount > 0 || isRestartImminent;
  }

  public NodeLatency getLatency() {
    return latency;
  }

  /** Finds out whether the node is reachable. A few seconds of silence end {@link #isLive}. */
  public void probeIfDue(GatewayContext context, long nowNanos) {
    reachability.markSuspect();
    reachability.probeIfDue(context, nowNanos);
  }

  NodeReachability getReachability() {
    return reachability;
  }

  /** Returns how long a small append that is sent now should wait for all of {@code nodes}. */
  public static long getExpectedLatencyNanos(List<NodeStatus> nodes, long nowNanos) {
    long latencyNanos = 0;
    for (int index = 0; index < nodes.size(); index++) {
      latencyNanos = Math.max(latencyNanos, nodes.get(index).latency.getExpectedNanos(nowNanos));
    }
    return latencyNanos;
  }

  /** Unlike a stream, it allocates nothing, which matters because every upload calls it. */
  public static boolean areAll(List<NodeStatus> nodes, Predicate<NodeStatus> condition) {
    for (int index = 0; index < nodes.size(); index++) {
      if (!condition.test(nodes.get(index))) {
        return false;
      }
    }
    return true;
  }

  /** Returns how many failure domains {@code nodes} are in. */
  public static int countFailureDomains(List<NodeStatus> nodes) {
    return (int) nodes.stream().map(NodeStatus::getFailureDomain).distinct().count();
  }

  /** Returns whether the node is live, has not just failed, and is below {@code maxFillRatio}. */
  public boolean isWritable(double maxFillRatio, long nowNanos) {
    return isLive && fillRatio < maxFillRatio && nowNanos - backoffUntilNanos >= 0;
  }

  void markAbsent() {
    isLive = false;
  }

  void markLive(Node node, DiskUsage disk, long nowNanos) {
    isLive = true;
    isRestartImminent = node.getIsRestartImminent();
    failureDomain = ClusterSnapshot.getFailureDomain(node);
    capacityBytes = disk.capacityBytes();
    if (nowNanos - responseValidUntilNanos >= 0) {
      fillRatio = capacityBytes == 0 ? 0 : 1 - (double) disk.freeBytes() / capacityBytes;
    }
  }

  public void addLateAppends(int count) {
    lateAppendCount += count;
    if (count > 0) {
      reachability.markSuspect();
    }
  }

  public void recordResponse(AppendResponse response, long nowNanos) {
    reachability.clearSuspicion();
    if (response.getStatus() == AppendStatus.APPEND_STATUS_OK
        || response.getStatus() == AppendStatus.APPEND_STATUS_NO_SPACE) {
      fillRatio = response.getFillRatio();
    } else {
      // CLOSED concerns one replica, usually after an earlier failure, and not the node.
      if (response.getStatus() != AppendStatus.APPEND_STATUS_CLOSED) {
        recordFailure(nowNanos);
      }
      return;
    }
    responseValidUntilNanos = nowNanos + RESPONSE_VALIDITY_NANOS;
  }

  public void recordFailure(long nowNanos) {
    backoffUntilNanos = nowNanos + FAILURE_BACKOFF_NANOS;
    reachability.markSuspect();
  }
}

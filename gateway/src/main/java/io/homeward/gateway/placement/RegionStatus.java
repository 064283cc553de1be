package io.homeward.gateway.placement;

import com.google.common.math.LongMath;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The nodes of one region that may receive writes, and how full they are. */
public final class RegionStatus {
  public static final int COPY_COUNT = 3;

  private static final long REFRESH_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final GatewayContext context;
  private final String name;
  private final Map<Integer, NodeStatus> nodesById = new HashMap<>();
  private final List<NodeStatus> storageNodes = new ArrayList<>();
  private final List<NodeStatus> gatewayNodes = new ArrayList<>();
  private long refreshDueNanos;
  private boolean isActive;
  private long capacityBytes;
  private double fillRatio;
  private int failureDomainCount;

  RegionStatus(GatewayContext context, String name) {
    this.context = context;
    this.name = name;
    refreshDueNanos = context.getNanoTime();
  }

  public String getName() {
    return name;
  }

  public boolean isLocal() {
    return name.equals(context.region());
  }

  /** Returns whether the region is neither draining nor lost. */
  public boolean isActive() {
    return isActive;
  }

  /** Returns whether the region is active and has enough live nodes, full or not. */
  public boolean canHoldExtents() {
    return isActive && storageNodes.size() >= COPY_COUNT;
  }

  public NodeStatus getNode(int nodeId) {
    return nodesById.computeIfAbsent(nodeId, id -> new NodeStatus(id, context.getNanoTime()));
  }

  /** Returns the live storage nodes, without those that this gateway cannot call. */
  public List<NodeStatus> getStorageNodes() {
    return storageNodes;
  }

  /** Returns the number of domains of {@link #getStorageNodes}. */
  public int getFailureDomainCount() {
    return failureDomainCount;
  }

  /** Returns the live gateway nodes. */
  public List<NodeStatus> getGatewayNodes() {
    return gatewayNodes;
  }

  /** Returns the sum over the live storage nodes, or 0 before their first reports. */
  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns the overall fill ratio, or that of the third emptiest node if it is higher. */
  public double getFillRatio() {
    return fillRatio;
  }

  /** Reads the cluster map and the health reports, unless it did so a moment ago. */
  public void refreshIfDue(long nowNanos) {
    if (nowNanos - refreshDueNanos < 0) {
      return;
    }
    refreshDueNanos = nowNanos + REFRESH_INTERVAL_NANOS;
    ClusterSnapshot snapshot = context.clusterView().getSnapshot();
    isActive =
        snapshot
            .findRegion(name)
            .filter(region -> region.getState() == RegionState.REGION_STATE_ACTIVE)
            .isPresent();
    nodesById.values().forEach(NodeStatus::markAbsent);
    storageNodes.clear();
    gatewayNodes.clear();
    for (Node node : snapshot.getNodes(name)) {
      NodeHealth health = context.health().getHealth(node.getId());
      // Just after the start no report has arrived, which must not send uploads to another region.
      boolean trustsUnknownNodes = isLocal() && !context.health().isIsolated();
      boolean isLive = trustsUnknownNodes ? health.liveness() != Liveness.DOWN : health.isAlive();
      if (isActive && isLive && node.getState() == NodeState.NODE_STATE_ACTIVE) {
        NodeStatus status = getNode(node.getId());
        if (status.getReachability().isUnreachable()) {
          status.getReachability().probeIfDue(context, nowNanos);
          continue;
        }
        status.markLive(node, health.disk(), nowNanos);
        if (node.getRolesList().contains(Role.ROLE_STORAGE) && !health.disk().isStorageFailed()) {
          storageNodes.add(status);
        }
        if (node.getRolesList().contains(Role.ROLE_GATEWAY)) {
          gatewayNodes.add(status);
        }
      } else if (nodesById.containsKey(node.getId())) {
        getNode(node.getId()).getReachability().clearSuspicion();
      }
    }
    if (isLocal()) {
      probeSuspectsIfNeeded(nowNanos);
    }
    failureDomainCount = NodeStatus.countFailureDomains(storageNodes);
    computeFillRatio();
  }

  /** While enough other nodes remain for an extent, hedging avoids the suspects. */
  private void probeSuspectsIfNeeded(long nowNanos) {
    if (storageNodes.stream().filter(node -> !node.getReachability().isSuspect()).count()
        < COPY_COUNT) {
      storageNodes.forEach(node -> node.getReachability().probeIfDue(context, nowNanos));
    }
  }

  private void computeFillRatio() {
    capacityBytes = 0;
    double usedBytes = 0;
    for (NodeStatus node : storageNodes) {
      capacityBytes = LongMath.saturatedAdd(capacityBytes, node.getCapacityBytes());
      usedBytes += node.getCapacityBytes() * node.getFillRatio();
    }
    double thirdLowestRatio =
        storageNodes.stream()
            .mapToDouble(NodeStatus::getFillRatio)
            .sorted()
            .skip(COPY_COUNT - 1)
            .findFirst()
            .orElse(0);
    fillRatio = Math.max(thirdLowestRatio, usedBytes / Math.max(1, capacityBytes));
  }
}

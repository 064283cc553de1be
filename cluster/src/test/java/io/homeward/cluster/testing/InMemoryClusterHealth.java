package io.homeward.cluster.testing;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.Listeners;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;

/** Health that a test sets directly. By default every node is alive, with an empty disk. */
public final class InMemoryClusterHealth implements ClusterHealth {
  public static final NodeHealth HEALTHY =
      new NodeHealth(Liveness.ALIVE, 1, Duration.ZERO, new DiskUsage(1L << 40, 1L << 40, 0));

  private final Map<Integer, NodeHealth> healthByNodeId = new ConcurrentHashMap<>();
  private final Map<String, Boolean> reachabilityByRegion = new ConcurrentHashMap<>();
  private final Listeners<Integer> listeners = new Listeners<>();
  private volatile boolean isIsolated;

  public void setHealth(int nodeId, NodeHealth health) {
    healthByNodeId.put(nodeId, health);
    listeners.publish(nodeId);
  }

  public void setDown(int nodeId, Duration downDuration) {
    NodeHealth last = getHealth(nodeId);
    setHealth(nodeId, new NodeHealth(Liveness.DOWN, last.bootId(), downDuration, last.disk()));
  }

  /** Marks {@code nodeId} alive with a new boot id. */
  public void setRestarted(int nodeId) {
    NodeHealth last = getHealth(nodeId);
    setHealth(
        nodeId, new NodeHealth(Liveness.ALIVE, last.bootId() + 1, Duration.ZERO, last.disk()));
  }

  public void setIsolated(boolean isIsolated) {
    this.isIsolated = isIsolated;
  }

  @Override
  public boolean isIsolated() {
    return isIsolated;
  }

  public void setRegionReachable(String region, boolean isReachable) {
    reachabilityByRegion.put(region, isReachable);
  }

  @Override
  public NodeHealth getHealth(int nodeId) {
    return healthByNodeId.getOrDefault(nodeId, HEALTHY);
  }

  @Override
  public boolean isRegionReachable(String region) {
    return reachabilityByRegion.getOrDefault(region, true);
  }

  @Override
  public Optional<Duration> findRoundTripTime(String region) {
    return Optional.empty();
  }

  @Override
  public Cancellable addListener(Scheduler scheduler, IntConsumer listener) {
    return listeners.add(scheduler, listener::accept);
  }
}

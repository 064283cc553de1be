package io.homeward.storage;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The topology according to the cluster map and the nodes' health. */
public final class ClusterStorageTopology implements StorageTopology {
  private final int localNodeId;
  private final ClusterView view;
  private final ClusterHealth health;

  public ClusterStorageTopology(int localNodeId, ClusterView view, ClusterHealth health) {
    this.localNodeId = localNodeId;
    this.view = view;
    this.health = health;
  }

  @Override
  public int getLocalNodeId() {
    return localNodeId;
  }

  @Override
  public boolean isInLocalRegion(int nodeId) {
    ClusterSnapshot snapshot = view.getSnapshot();
    return findRegion(snapshot, nodeId).equals(findRegion(snapshot, localNodeId));
  }

  @Override
  public boolean isLive(int nodeId) {
    return !health.isDown(nodeId);
  }

  @Override
  public boolean isRegionReachable(String region) {
    return !health.isRegionSilent(region);
  }

  /**
   * Deleted bytes can still be read until their grace period ends, and until their compaction at
   * half the deadline. The cache takes half of the time that is left then.
   */
  @Override
  public Optional<Duration> findMaxCacheRetention() {
    return view.getSnapshot()
        .findSharedSettings()
        .map(
            shared -> {
              long deadlineMillis = shared.getEraseDeadlineMillis();
              long readableMillis = Math.max(shared.getGracePeriodMillis(), deadlineMillis / 2);
              return Duration.ofMillis((deadlineMillis - readableMillis) / 2);
            });
  }

  @Override
  public List<Integer> listCacheNodes() {
    ClusterSnapshot snapshot = view.getSnapshot();
    return snapshot.getActiveNodes(findRegion(snapshot, localNodeId), Role.ROLE_STORAGE).stream()
        .map(Node::getId)
        .toList();
  }

  @Override
  public List<Integer> listRemoteNodes() {
    ClusterSnapshot snapshot = view.getSnapshot();
    String localRegion = findRegion(snapshot, localNodeId);
    return snapshot.getRegionNames().stream()
        .filter(region -> !region.equals(localRegion))
        .flatMap(region -> snapshot.getActiveNodes(region, Role.ROLE_STORAGE).stream())
        .map(Node::getId)
        .toList();
  }

  private static String findRegion(ClusterSnapshot snapshot, int nodeId) {
    return snapshot.findNode(nodeId).map(Node::getRegion).orElse("");
  }
}

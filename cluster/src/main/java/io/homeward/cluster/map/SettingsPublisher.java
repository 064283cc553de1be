package io.homeward.cluster.map;

import io.homeward.cluster.BackgroundTasks;
import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.SharedSettings;
import java.time.Duration;
import java.util.List;

/**
 * Copies an index node's shared settings into the map. They take effect for the cluster only if
 * they differ from what this node had before, so restarting a node with an outdated file reverts
 * nothing.
 */
public final class SettingsPublisher {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final int nodeId;
  private final ClusterView view;
  private final MapUpdater updater;
  private final Scheduler scheduler;
  private final BackgroundTasks tasks = new BackgroundTasks();

  public SettingsPublisher(int nodeId, ClusterView view, MapUpdater updater, Scheduler scheduler) {
    this.nodeId = nodeId;
    this.view = view;
    this.updater = updater;
    this.scheduler = scheduler;
  }

  /** Returns the nodes whose configuration differs from the settings in force. */
  public static List<Node> listDifferingNodes(ClusterSnapshot snapshot) {
    return snapshot.getIndexNodes().stream()
        .filter(Node::hasConfiguredSettings)
        .filter(node -> !node.getConfiguredSettings().equals(snapshot.getMap().getSharedSettings()))
        .toList();
  }

  public Cancellable start(SharedSettings configured) {
    return scheduler.scheduleRepeatedly(
        PERIOD,
        () -> {
          ClusterSnapshot snapshot = view.getSnapshot();
          if (InitialMap.isFounded(snapshot.getMap())
              && !snapshot.getNode(nodeId).getConfiguredSettings().equals(configured)) {
            tasks.startUnlessRunning(
                "publish settings",
                () -> updater.updateMap(map -> recordSettings(map, configured)));
          }
        });
  }

  private ClusterMap.Builder recordSettings(ClusterMap.Builder map, SharedSettings configured) {
    int index =
        MapEntries.getIndex(map.getNodesList(), node -> node.getId() == nodeId, "nodeId=" + nodeId);
    Node entry = map.getNodes(index);
    if (!map.hasSharedSettings()
        || (entry.hasConfiguredSettings() && !entry.getConfiguredSettings().equals(configured))) {
      map.setSharedSettings(configured);
    }
    return map.setNodes(index, entry.toBuilder().setConfiguredSettings(configured));
  }
}

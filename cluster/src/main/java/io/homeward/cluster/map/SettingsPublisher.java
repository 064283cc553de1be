package io.homeward.cluster.map;

import io.homeward.cluster.BackgroundTasks;
import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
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
        .filter(node -> !isRecordedAs(snapshot.getMap().getSharedSettings(), node))
        .toList();
  }

  public Cancellable start(SharedSettings configured) {
    return scheduler.scheduleRepeatedly(
        PERIOD,
        () -> {
          ClusterSnapshot snapshot = view.getSnapshot();
          SharedSettings published =
              snapshot.featureVersion() >= FeatureVersion.V5
                  ? configured
                  : configured.toBuilder().clearMaxChangeLogBytes().build();
          if (InitialMap.isFounded(snapshot.getMap())
              && !snapshot.getNode(nodeId).getConfiguredSettings().equals(published)) {
            tasks.startUnlessRunning(
                "publish settings", () -> updater.updateMap(map -> recordSettings(map, published)));
          }
        });
  }

  private ClusterMap.Builder recordSettings(ClusterMap.Builder map, SharedSettings configured) {
    int index =
        MapEntries.getIndex(map.getNodesList(), node -> node.getId() == nodeId, "nodeId=" + nodeId);
    Node entry = map.getNodes(index);
    if (!map.hasSharedSettings()
        || (entry.hasConfiguredSettings() && !isRecordedAs(configured, entry))) {
      map.setSharedSettings(configured);
    } else if (entry.hasConfiguredSettings()
        && entry.getConfiguredSettings().getMaxChangeLogBytes() == 0) {
      // Each node has had its own limit until the upgrade, and the highest one loses no event.
      long sharedBytes = map.getSharedSettings().getMaxChangeLogBytes();
      map.getSharedSettingsBuilder()
          .setMaxChangeLogBytes(Math.max(sharedBytes, configured.getMaxChangeLogBytes()));
    }
    return map.setNodes(index, entry.toBuilder().setConfiguredSettings(configured));
  }

  /** Ignores a setting that the node has not published yet, because it is newer than its entry. */
  private static boolean isRecordedAs(SharedSettings settings, Node node) {
    SharedSettings recorded = node.getConfiguredSettings();
    return recorded.equals(
        recorded.getMaxChangeLogBytes() == 0
            ? settings.toBuilder().clearMaxChangeLogBytes().build()
            : settings);
  }
}

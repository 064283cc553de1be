package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.map.SettingsPublisher;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.SharedSettings;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SettingsPublisherTest {
  private static final SharedSettings OLD = createSettings(30_000);
  private static final SharedSettings NEW = createSettings(600_000);

  @Test
  void appliesAChangedConfigurationButNotAnOutdatedOne() {
    var cluster = new SimulatedCluster(TestMaps.createMap(6, 1, "sin"), 1);
    IntStream.rangeClosed(1, 5).forEach(nodeId -> restartNode(cluster, nodeId, OLD));
    assertThat(cluster.getSnapshot(3).findSharedSettings()).contains(OLD);

    restartNode(cluster, 1, NEW);
    restartNode(cluster, 2, OLD);
    restartNode(cluster, 6, OLD);

    assertThat(cluster.getSnapshot(3).findSharedSettings()).contains(NEW);
    assertThat(SettingsPublisher.listDifferingNodes(cluster.getSnapshot(3)))
        .extracting(Node::getId)
        .containsExactly(2, 3, 4, 5, 6);
  }

  @Test
  void firstChangeLogLimitsGiveTheHighestAndRevertNoOtherSetting() {
    var cluster = new SimulatedCluster(TestMaps.createMap(6, 1, "sin"), 1);
    IntStream.rangeClosed(1, 3).forEach(nodeId -> restartNode(cluster, nodeId, OLD));
    restartNode(cluster, 1, NEW);

    restartNode(cluster, 1, setChangeLogLimit(NEW, 20));
    restartNode(cluster, 2, setChangeLogLimit(OLD, 30));
    restartNode(cluster, 3, setChangeLogLimit(OLD, 10));
    assertThat(cluster.getSnapshot(4).findSharedSettings()).contains(setChangeLogLimit(NEW, 30));

    restartNode(cluster, 1, setChangeLogLimit(NEW, 5));
    assertThat(cluster.getSnapshot(4).findSharedSettings()).contains(setChangeLogLimit(NEW, 5));
  }

  @Test
  void publishesNoChangeLogLimitBeforeFeatureVersionFive() {
    // The node that never starts keeps the version from rising.
    var map =
        FeatureVersion.setVersion(TestMaps.createMap(6, 1, "sin").toBuilder(), FeatureVersion.V4);
    var cluster = new SimulatedCluster(map.build(), 1, node -> node.getId() != 6);

    restartNode(cluster, 1, setChangeLogLimit(NEW, 20));

    assertThat(cluster.getSnapshot(2).findSharedSettings()).contains(NEW);
  }

  @Test
  void replacesVotersAfterTheDelayInTheMap() {
    var cluster = new SimulatedCluster(TestMaps.createMap(6, 1, "sin"), 1);
    restartNode(cluster, 6, NEW);

    cluster.killNode(2);
    cluster.scheduler.runFor(Duration.ofMinutes(9));

    assertThat(cluster.getSnapshot(1).getMap().getMapPlacement().getVoterNodeIdsList()).contains(2);
    cluster.waitUntil(
        () -> !cluster.getSnapshot(1).getMap().getMapPlacement().getVoterNodeIdsList().contains(2),
        120);
  }

  private static void restartNode(SimulatedCluster cluster, int nodeId, SharedSettings settings) {
    cluster.restartNode(nodeId);
    cluster.getNode(nodeId).publishSettings(settings);
    cluster.scheduler.runFor(Duration.ofSeconds(8));
  }

  private static SharedSettings setChangeLogLimit(SharedSettings settings, long byteCount) {
    return settings.toBuilder().setMaxChangeLogBytes(byteCount).build();
  }

  private static SharedSettings createSettings(long voterReplacementDelayMillis) {
    return SharedSettings.newBuilder()
        .setVoterReplacementDelayMillis(voterReplacementDelayMillis)
        .build();
  }
}

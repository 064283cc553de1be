package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.map.SettingsPublisher;
import io.homeward.cluster.testing.TestMaps;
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

  private static SharedSettings createSettings(long voterReplacementDelayMillis) {
    return SharedSettings.newBuilder()
        .setVoterReplacementDelayMillis(voterReplacementDelayMillis)
        .build();
  }
}

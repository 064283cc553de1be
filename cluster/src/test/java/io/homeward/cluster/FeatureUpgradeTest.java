package io.homeward.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.map.MapCopy;
import io.homeward.cluster.testing.InMemoryMapStore;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.FeatureResponse;
import io.homeward.protocol.cluster.Node;
import io.homeward.testkit.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 5 are index nodes in sin, and 6 to 10 are in usw. Node 11 has not started. */
class FeatureUpgradeTest {
  private static final ClusterMap MAP = TestMaps.createMap(5, 1, "sin", "usw");
  private static final Node LAST_NODE = TestMaps.createNode(11, "usw", 6, false);

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          MAP.toBuilder().setFormatVersion(1).clearFeatureVersion().addNodes(LAST_NODE).build(),
          1,
          node -> !node.equals(LAST_NODE));

  @Test
  void waitsForANodeThatIsDownOrRunsTheFirstRelease() {
    assertVersionStaysAtOne();

    // Release 0.1.0 has no handler for the leader's question.
    cluster.network.addNode(LAST_NODE.getId(), cluster.scheduler);
    assertVersionStaysAtOne();

    cluster.startNode(LAST_NODE);
    cluster.waitUntil(() -> cluster.getSnapshot(11).featureVersion() == FeatureVersion.LATEST, 10);

    assertThat(cluster.getSnapshot(11).getMap().getFormatVersion())
        .isEqualTo(FeatureVersion.LATEST);
    assertThat(cluster.formatVersions.values()).hasSize(11).containsOnly(FeatureVersion.LATEST);
  }

  @Test
  void doesNotWaitForARemovedNode() {
    cluster.scheduler.await(cluster.getNode(1).getTopology().removeNode(LAST_NODE.getId()));

    cluster.waitUntil(() -> cluster.getSnapshot(10).featureVersion() == FeatureVersion.LATEST, 10);

    assertThat(cluster.formatVersions.values()).hasSize(10).containsOnly(FeatureVersion.LATEST);
  }

  @Test
  void waitsForANodeThatIsRolledBackBeforeItMarksItsDataDirectory() {
    SimulatedNetwork.Endpoint node = cluster.network.addNode(LAST_NODE.getId(), cluster.scheduler);
    node.register(
        ClusterMethods.PREPARE_FEATURE_VERSION,
        cluster.scheduler,
        (_, request) ->
            completedFuture(
                FeatureResponse.newBuilder()
                    .setSupportedVersion(
                        request.getPreparedVersion() == 0
                            ? FeatureVersion.LATEST
                            : FeatureVersion.V3)
                    .build()));

    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(cluster.formatVersions).containsEntry(1, FeatureVersion.LATEST);
    assertThat(cluster.getSnapshot(1).featureVersion()).isEqualTo(FeatureVersion.V1);
  }

  @Test
  void refusesAMapOfANewerFeatureVersion() {
    ClusterMap newer = MAP.toBuilder().setVersion(9).setFeatureVersion(99).build();
    var store = new InMemoryMapStore();
    var copy = new MapCopy(store, MAP);

    assertThatThrownBy(() -> copy.installMap(newer)).hasMessageContaining("featureVersion=99");
    store.saveMap(newer);
    assertThatThrownBy(() -> new MapCopy(store, MAP)).hasMessageContaining("featureVersion=99");
  }

  private void assertVersionStaysAtOne() {
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getSnapshot(1).featureVersion()).isEqualTo(FeatureVersion.V1);
    assertThat(cluster.getSnapshot(1).getMap().hasSignature()).isFalse();
    assertThat(cluster.formatVersions.values()).as("a rollback stays possible").containsOnly(1);
  }
}

package io.homeward.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.map.MapCopy;
import io.homeward.cluster.map.UpgradeBarrier;
import io.homeward.cluster.testing.InMemoryMapStore;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.FeatureResponse;
import io.homeward.protocol.cluster.Node;
import io.homeward.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 5 are index nodes in sin, and 6 to 10 are in usw. Node 11 has not started. */
class FeatureUpgradeTest {
  private static final ClusterMap MAP = TestMaps.createMap(5, 1, "sin", "usw");
  private static final Node LAST_NODE = TestMaps.createNode(11, "usw", 6, false);

  private SimulatedCluster cluster = createCluster(FeatureVersion.V4);

  @Test
  void waitsForANodeThatIsDownOrRunsThePreviousRelease() {
    assertVersionStays();

    addLastNode(_ -> FeatureVersion.V4);
    assertVersionStays();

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
    addLastNode(
        preparedVersion -> preparedVersion == 0 ? FeatureVersion.LATEST : FeatureVersion.V4);

    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(cluster.formatVersions).containsEntry(1, FeatureVersion.LATEST);
    assertThat(cluster.getSnapshot(1).featureVersion()).isEqualTo(FeatureVersion.V4);
  }

  @Test
  void logsTheVersionOfTheBarrierWithoutTheNodeThatIsDown() {
    cluster = createCluster(FeatureVersion.V3);
    for (int nodeId = 1; nodeId <= 10; nodeId++) {
      SimulatedNetwork.Endpoint endpoint = cluster.getEndpoint(nodeId);
      new UpgradeBarrier(
              nodeId,
              cluster.getNode(nodeId).getMapCopy(),
              endpoint,
              endpoint,
              _ -> {},
              new Random(1))
          .pass(FeatureVersion.V3, List.of());
    }

    cluster.waitUntil(() -> cluster.getSnapshot(10).featureVersion() == FeatureVersion.LATEST, 60);

    assertThat(cluster.getSnapshot(10).getMap().getFormatVersion())
        .isEqualTo(FeatureVersion.LATEST);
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

  private void assertVersionStays() {
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getSnapshot(1).featureVersion()).isEqualTo(FeatureVersion.V4);
    assertThat(cluster.formatVersions.values())
        .as("a rollback stays possible")
        .containsOnly(FeatureVersion.V4);
  }

  /** Starts a node that only answers the leader, with a function of the prepared version. */
  private void addLastNode(IntUnaryOperator getSupportedVersion) {
    cluster
        .network
        .addNode(LAST_NODE.getId(), cluster.scheduler)
        .register(
            ClusterMethods.PREPARE_FEATURE_VERSION,
            cluster.scheduler,
            (_, request) ->
                completedFuture(
                    FeatureResponse.newBuilder()
                        .setSupportedVersion(
                            getSupportedVersion.applyAsInt(request.getPreparedVersion()))
                        .build()));
  }

  private static SimulatedCluster createCluster(int featureVersion) {
    return new SimulatedCluster(
        FeatureVersion.setVersion(MAP.toBuilder(), featureVersion).addNodes(LAST_NODE).build(),
        1,
        node -> !node.equals(LAST_NODE));
  }
}

package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.RegionDiscovery;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegionDiscoveryTest {
  private static final List<Integer> HOME_NODE_IDS = List.of(1, 2, 3, 4, 5);

  @Test
  void aRestoredHomeLearnsOfARegionWhoseAddressesItLacks() {
    assertRestoredHomeLearnsOfRegion(/* isPartitioned= */ false);
  }

  @Test
  @KnownBug(failureMessage = "regions of the witnesses")
  void aRestoredHomeAwaitsALaterRegionThatIsUnreachable() {
    assertRestoredHomeLearnsOfRegion(/* isPartitioned= */ true);
  }

  /**
   * The home has the same input as in {@link #aRestoredHomeAwaitsALaterRegionThatIsUnreachable}.
   */
  @Test
  void aHomeWithoutALaterRegionStopsWaitingAfterAPowerCut() {
    var cluster = new SimulatedCluster(TestMaps.createMap(5, 2, "sin"), 1);
    HOME_NODE_IDS.forEach(cluster::restartNode);

    var snapshot = RegionDiscovery.awaitSnapshot(() -> cluster.getSnapshot(1), cluster.scheduler);
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(snapshot).isCompleted();
    assertThat(snapshot.join().areWitnessesSufficient("sin", List.of())).isTrue();
  }

  private static void assertRestoredHomeLearnsOfRegion(boolean isPartitioned) {
    var cluster = new SimulatedCluster(TestMaps.createMap(5, 2, "sin"), 1);
    cluster.waitUntil(() -> cluster.getSnapshot(1).featureVersion() == FeatureVersion.LATEST, 20);
    ClusterMap backup = cluster.getSnapshot(1).getMap();
    int commitCount = cluster.consensus.getCommitCount(ClusterSnapshot.MAP_GROUP_ID);
    for (int nodeId = 6; nodeId <= 8; nodeId++) {
      cluster.scheduler.await(
          cluster.startNode(TestMaps.createNode(nodeId, "usw", nodeId - 5, false)).join(List.of()));
    }
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    HOME_NODE_IDS.forEach(cluster::killNode);
    cluster.consensus.setAvailable(ClusterSnapshot.MAP_GROUP_ID, false);
    cluster.consensus.resumeGroup(ClusterSnapshot.MAP_GROUP_ID, commitCount, false);
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    cluster.network.setDropFilter(
        message ->
            message.isRequest()
                && cluster
                    .getSnapshot(message.sourceNodeId())
                    .findNode(message.targetNodeId())
                    .isEmpty());
    if (isPartitioned) {
      cluster.isolateRegion("usw");
    }

    HOME_NODE_IDS.forEach(nodeId -> cluster.restartNodeWithMap(nodeId, backup));

    var snapshots =
        HOME_NODE_IDS.stream()
            .map(
                nodeId ->
                    RegionDiscovery.awaitSnapshot(
                        () -> cluster.getSnapshot(nodeId), cluster.scheduler))
            .toList();
    for (var snapshot : snapshots) {
      assertThat(cluster.scheduler.await(snapshot).getRegionNames())
          .as("regions of the witnesses")
          .contains("usw");
    }
  }
}

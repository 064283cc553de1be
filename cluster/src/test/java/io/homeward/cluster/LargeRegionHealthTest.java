package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.NodeHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** With 60 nodes per region, nodes 1 to 60 are in sin, 61 to 120 in usw and 121 to 180 in fra. */
class LargeRegionHealthTest {
  private static final List<Integer> OBSERVER_IDS = List.of(120, 180);

  private final SimulatedCluster cluster = createCluster(60);

  @Test
  void heartbeatBytesOfANodeDoNotGrowWithTheCluster() {
    assertThat(measureReceivedBytes(cluster, 180))
        .isLessThan(measureReceivedBytes(createCluster(16), 48) * 11 / 10);
  }

  @Test
  void reportsEachFailureAndReturnOnceAndBlamesNoOtherNode() {
    List<String> changes = new ArrayList<>();
    for (int observerId : OBSERVER_IDS) {
      ClusterHealth health = cluster.getNode(observerId).getHealth();
      health.addListener(
          cluster.scheduler,
          nodeId -> changes.add(nodeId + " " + health.getHealth(nodeId).liveness()));
    }

    cluster.pauseNode(90, Duration.ofSeconds(20));
    cluster.scheduler.runFor(Duration.ofSeconds(6));
    assertThat(changes).containsExactly("90 DOWN", "90 DOWN");
    cluster.scheduler.runFor(Duration.ofSeconds(14));
    waitForHealth(90, health -> health.isDownFor(Duration.ofSeconds(17)), 1);
    waitForHealth(90, NodeHealth::isAlive, 4);

    cluster.killNode(61);
    cluster.killNode(62);
    waitForHealth(62, health -> health.isDownFor(Duration.ZERO), 7);
    cluster.scheduler.runFor(Duration.ofSeconds(15));

    assertThat(changes).hasSize(8).containsOnly("90 DOWN", "90 ALIVE", "61 DOWN", "62 DOWN");
  }

  @Test
  void reportsARestartAndInformsTheRestartedNode() {
    cluster.restartNode(90);

    long expectedBootId = cluster.getNode(90).getBootId();
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    for (int nodeId = 1; nodeId <= 180; nodeId++) {
      assertThat(cluster.getNode(90).getHealth().getHealth(nodeId).isAlive()).isTrue();
    }
    waitForHealth(90, health -> health.bootId() == expectedBootId, 6);
  }

  private void waitForHealth(int nodeId, Predicate<NodeHealth> condition, int timeoutSeconds) {
    cluster.waitUntil(
        () ->
            OBSERVER_IDS.stream()
                .map(observerId -> cluster.getNode(observerId).getHealth().getHealth(nodeId))
                .allMatch(condition),
        timeoutSeconds);
  }

  private static SimulatedCluster createCluster(int nodesPerRegion) {
    var created =
        new SimulatedCluster(TestMaps.createMap(nodesPerRegion, 2, "sin", "usw", "fra"), 1);
    created.scheduler.runFor(Duration.ofSeconds(5));
    return created;
  }

  private static long measureReceivedBytes(SimulatedCluster measured, int nodeId) {
    var byteCount = new AtomicLong();
    measured.network.setDropFilter(
        message ->
            message.targetNodeId() == nodeId
                && byteCount.addAndGet(message.body().getSerializedSize()) < 0);
    measured.scheduler.runFor(Duration.ofSeconds(8));
    return byteCount.get();
  }
}

package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.cluster.view.NodeHealth.Liveness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 to 5 are in sin, 6 to 10 in usw and 11 to 15 in fra. */
class HealthTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(TestMaps.createMap(5, 2, "sin", "usw", "fra"), 1);

  @Test
  void reportsEveryNodeToEveryNode() {
    for (int observer = 1; observer <= 15; observer++) {
      for (int nodeId = 1; nodeId <= 15; nodeId++) {
        assertThat(getHealth(observer, nodeId))
            .isEqualTo(
                new NodeHealth(
                    Liveness.ALIVE,
                    cluster.getNode(nodeId).getBootId(),
                    Duration.ZERO,
                    SimulatedCluster.DISK));
      }
    }
    assertThat(cluster.getNode(10).getHealth().findRoundTripTime("sin"))
        .contains(Duration.ofMillis(180));
  }

  @Test
  void blamesNoOtherNodeWhenBothHubsFail() {
    List<String> changes = recordChanges(10, 8, 9, 3, 13);
    List<String> remoteChanges = recordChanges(5, 8, 9, 10);

    cluster.killNode(6);
    cluster.pauseNode(7, Duration.ofMinutes(1));

    cluster.waitUntil(
        () ->
            IntStream.of(5, 10, 15)
                .allMatch(
                    observer ->
                        getHealth(observer, 6).isDownFor(Duration.ZERO)
                            && getHealth(observer, 7).isDownFor(Duration.ZERO)),
        7);
    cluster.scheduler.runFor(Duration.ofSeconds(20));
    assertThat(getHealth(5, 6).isDownFor(Duration.ofSeconds(20))).isTrue();
    assertThat(changes).isEmpty();
    assertThat(remoteChanges).isEmpty();
  }

  @Test
  void treatsNodesOfAnUnreachableRegionAsUnknown() {
    List<String> changes = recordChanges(5, 8);
    List<String> localChanges = recordChanges(10, 6, 7, 8, 9);

    cluster.isolateRegion("usw");
    cluster.waitUntil(() -> !cluster.getNode(5).getHealth().isRegionReachable("usw"), 7);
    cluster.scheduler.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getNode(5).getHealth().isRegionReachable("usw")).isFalse();
    assertThat(cluster.getNode(5).getHealth().isRegionReachable("fra")).isTrue();
    cluster.network.heal();

    cluster.waitUntil(() -> getHealth(5, 8).isAlive(), 2);
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(changes).containsExactly("8 UNKNOWN", "8 ALIVE");
    assertThat(localChanges).isEmpty();
  }

  @Test
  void reachesOtherRegionsWhileBothHubsLackTheirRoute() {
    List<String> changes = recordChanges(10, 1, 11);

    cluster.network.setDropFilter(
        message -> {
          List<Integer> nodeIds = List.of(message.sourceNodeId(), message.targetNodeId());
          return (nodeIds.contains(6) || nodeIds.contains(7))
              && nodeIds.stream().anyMatch(nodeId -> nodeId < 6 || nodeId > 10);
        });
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getNode(10).getHealth().isRegionReachable("sin")).isTrue();
    assertThat(cluster.getNode(3).getHealth().isRegionReachable("usw")).isTrue();
    assertThat(cluster.getNode(6).getHealth().isRegionReachable("sin")).isFalse();
    assertThat(changes).isEmpty();
  }

  @Test
  void blamesNoNodeAfterItsOwnPause() {
    List<String> changes = recordChanges(6, 7, 8, 9, 10, 1);

    cluster.pauseNode(6, Duration.ofSeconds(30));
    cluster.scheduler.runFor(Duration.ofSeconds(40));

    assertThat(changes).isEmpty();
    assertThat(getHealth(1, 6).isAlive()).isTrue();
  }

  @Test
  void blamesNoNodeWhileItIsIsolated() {
    List<String> changes = recordChanges(8, 9);
    IntStream.rangeClosed(1, 15).forEach(nodeId -> cluster.network.block(8, nodeId));

    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(changes).doesNotContain("9 DOWN");
    assertThat(getHealth(8, 9).liveness()).isEqualTo(Liveness.UNKNOWN);
    assertThat(getHealth(1, 8).liveness()).isEqualTo(Liveness.DOWN);
  }

  @Test
  void declaresThePeersOfASoleSurvivorDown() {
    List<String> survivorChanges = recordChanges(5, 6);
    IntStream.rangeClosed(7, 10).forEach(cluster::killNode);
    cluster.scheduler.runFor(Duration.ofSeconds(40));

    for (int observer : List.of(1, 5, 6, 15)) {
      for (int nodeId = 7; nodeId <= 10; nodeId++) {
        assertThat(getHealth(observer, nodeId).isDownFor(Duration.ofSeconds(30))).isTrue();
      }
    }
    assertThat(survivorChanges).isEmpty();

    cluster.restartNode(9);
    cluster.waitUntil(() -> getHealth(5, 9).isAlive() && getHealth(6, 9).isAlive(), 5);
  }

  @Test
  void blamesNoPeerWhileOnlyOtherRegionsAreReachable() {
    List<String> changes = recordChanges(6, 9);
    List<String> remoteChanges = recordChanges(1, 9);
    for (int nodeId = 7; nodeId <= 10; nodeId++) {
      cluster.network.block(6, nodeId);
      cluster.network.block(nodeId, 6);
    }
    cluster.scheduler.runFor(Duration.ofSeconds(40));

    assertThat(changes).containsExactly("9 UNKNOWN");
    assertThat(remoteChanges).doesNotContain("9 DOWN");
    assertThat(cluster.getNode(6).getHealth().isIsolated()).isTrue();
    assertThat(getHealth(1, 9).isAlive()).isTrue();
    assertThat(getHealth(1, 6).liveness()).isEqualTo(Liveness.DOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void otherRegionsFollowTheMajorityOfASplitRegion(int firstMinorityId) {
    List<Integer> minorityIds = List.of(firstMinorityId, firstMinorityId + 1);
    cluster.network.setDropFilter(
        message ->
            message.sourceNodeId() <= 5
                && message.targetNodeId() <= 5
                && minorityIds.contains(message.sourceNodeId())
                    != minorityIds.contains(message.targetNodeId()));
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    for (int observer = 6; observer <= 15; observer++) {
      for (int nodeId = 1; nodeId <= 5; nodeId++) {
        assertThat(getHealth(observer, nodeId).isAlive()).isEqualTo(!minorityIds.contains(nodeId));
      }
    }
  }

  @Test
  void reportsARestartWithoutDowntime() {
    cluster.restartNode(9);

    long expectedBootId = cluster.getNode(9).getBootId();
    cluster.waitUntil(
        () ->
            IntStream.rangeClosed(1, 15)
                .allMatch(observer -> getHealth(observer, 9).bootId() == expectedBootId),
        4);
  }

  @Test
  void sendsFewCallsPerNodeInALargeCluster() {
    var large = new SimulatedCluster(TestMaps.createMap(60, 8, "a", "b", "c", "d", "e"), 1);
    large.scheduler.runFor(Duration.ofSeconds(3));
    var messageCount = new AtomicLong();
    large.network.setDropFilter(_ -> messageCount.incrementAndGet() < 0);

    large.scheduler.runFor(Duration.ofSeconds(4));

    assertThat(messageCount.get() / 2.0 / 300 / 4).isLessThan(4.5);
    assertThat(large.getNode(300).getHealth().getHealth(59).isAlive()).isTrue();
  }

  private NodeHealth getHealth(int observer, int nodeId) {
    return cluster.getNode(observer).getHealth().getHealth(nodeId);
  }

  private List<String> recordChanges(int observer, Integer... nodeIds) {
    List<String> changes = new ArrayList<>();
    cluster
        .getNode(observer)
        .getHealth()
        .addListener(
            cluster.scheduler,
            nodeId -> {
              if (List.of(nodeIds).contains(nodeId)) {
                changes.add(nodeId + " " + getHealth(observer, nodeId).liveness());
              }
            });
    return changes;
  }
}

package io.homeward.cluster;

import static io.homeward.protocol.cluster.NodeResource.NODE_RESOURCE_INDEX_DISK;
import static io.homeward.protocol.cluster.NodeResource.NODE_RESOURCE_STORAGE_DISK;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Cancellable;
import io.homeward.protocol.cluster.NodeResource;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 of five leads the map and four shards, in virtual time. */
class SlowNodeTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3, 4, 5);

  private final SimulatedCluster cluster = new SimulatedCluster(TestMaps.createMap(5, 4, "sin"), 1);

  /** Each distinct state of the shards' leaders, in order. */
  private final List<List<Integer>> leaderHistory = new ArrayList<>();

  @BeforeEach
  void startShards() {
    NODE_IDS.forEach(cluster::openShards);
    runFor(20);
    cluster.scheduler.scheduleRepeatedly(
        Duration.ofMillis(100),
        () -> {
          if (leaderHistory.isEmpty() || !leaderHistory.getLast().equals(listLeaders())) {
            leaderHistory.add(listLeaders());
          }
        });
    assertThat(listLeaders()).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 300, 450})
  void movesAllGroupsOfALeaderThatStallsHalfTheTimeOnce(int stallMillis) {
    Cancellable stalls = stallRepeatedly(() -> 1, stallMillis);

    cluster.waitUntil(() -> cluster.getNode(1).getGroups().getLedGroupIds().isEmpty(), 5);
    runFor(120);
    assertThat(describeSlowResources(1)).singleElement().asString().contains("process stalls");
    assertThat(listSlowNodeIds()).containsExactly(1);

    stalls.cancel();
    runFor(40);
    assertThat(listSlowNodeIds()).isEmpty();
    assertThat(leaderHistory.stream().filter(leaders -> !leaders.contains(0)))
        .containsExactly(List.of(1, 1, 1, 1), List.of(2, 2, 2, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800})
  void handsOverWhileItRunsAfterTheStallThatShowsItsSlowness(int phaseMillis) {
    cluster.scheduler.runFor(Duration.ofMillis(phaseMillis));
    stallRepeatedly(() -> 1, 300);
    for (int i = 0; i < 500 && describeSlowResources(1).isEmpty(); i++) {
      cluster.scheduler.runFor(Duration.ofMillis(10));
    }

    cluster.scheduler.runFor(Duration.ofMillis(50));

    assertThat(listLeaders()).doesNotContain(1);
  }

  @Test
  void givesNoShardOfABusyHomeToASlowNode() {
    stallRepeatedly(() -> 2, 300);
    cluster.scheduler.scheduleRepeatedly(
        Duration.ofMillis(100), () -> cluster.getNode(1).getGroups().recordLeaderRequests(3000));

    runFor(60);

    assertThat(listLeaders()).containsExactlyInAnyOrder(1, 3, 4, 5);
  }

  @Test
  void replacesALeaderWithASlowLog() {
    recordSyncs(NODE_RESOURCE_INDEX_DISK, nodeId -> nodeId == 1 ? 100 : 2);

    cluster.waitUntil(() -> !listLeaders().contains(1), 5);

    assertThat(describeSlowResources(1))
        .containsExactly("a sync of its index log takes 100 ms, against 2 ms on its peers");
  }

  @Test
  void reportsASlowStorageDiskWithoutMovingLeaders() {
    recordSyncs(NODE_RESOURCE_STORAGE_DISK, nodeId -> nodeId == 1 ? 1800 : 2);

    runFor(10);

    assertThat(describeSlowResources(1)).singleElement().asString().contains("storage disks");
    assertThat(leaderHistory).hasSize(1);
  }

  @Test
  void ignoresDisksThatAreAllSlow() {
    recordSyncs(NODE_RESOURCE_INDEX_DISK, nodeId -> nodeId == 1 ? 300 : 100);

    checkThatNoNodeIsSlowFor(60);
  }

  @Test
  void ignoresSinglePauses() {
    cluster.scheduler.scheduleRepeatedly(
        Duration.ofSeconds(4), () -> cluster.pauseNode(1, Duration.ofMillis(450)));

    checkThatNoNodeIsSlowFor(60);
  }

  @Test
  void ignoresABusyMachineOnWhichTheLeaderStallsMost() {
    var random = new Random(1);
    cluster.scheduler.scheduleRepeatedly(
        Duration.ofMillis(400),
        () ->
            NODE_IDS.forEach(
                nodeId ->
                    cluster.pauseNode(
                        nodeId, Duration.ofMillis(random.nextInt(nodeId == 1 ? 300 : 150)))));

    checkThatNoNodeIsSlowFor(300);
  }

  @Test
  void movesOnlyOnceInFiveMinutesIfTheSlownessFollowsTheLeadership() {
    stallRepeatedly(() -> Math.max(1, listLeaders().getFirst()), 300);

    runFor(290);

    assertThat(leaderHistory.stream().map(List::getFirst).filter(id -> id != 0).distinct())
        .containsExactly(1, 2);
    assertThat(listLeaders()).containsOnly(2);
  }

  @Test
  void replacesASuccessorThatRecoversAndBecomesSlowAgain() {
    Cancellable stalls = stallRepeatedly(() -> Math.max(1, listLeaders().getFirst()), 300);
    runFor(20);
    stalls.cancel();
    runFor(40);
    assertThat(listLeaders()).containsOnly(2);

    stallRepeatedly(() -> 2, 300);

    cluster.waitUntil(() -> !listLeaders().contains(2), 5);
  }

  @Test
  void replacesASecondLeaderThatBecomesSlowLater() {
    stallRepeatedly(() -> 1, 300);
    runFor(20);

    stallRepeatedly(() -> 2, 300);

    cluster.waitUntil(() -> listLeaders().equals(List.of(3, 3, 3, 3)), 5);
  }

  @Test
  void keepsANodeThatIsElectedAfterItsSlownessHasEnded() {
    Cancellable stalls = stallRepeatedly(() -> 1, 300);
    runFor(10);
    stalls.cancel();
    runFor(3);
    assertThat(listSlowNodeIds()).containsExactly(1);

    cluster.killNode(2);
    runFor(20);

    assertThat(listLeaders()).containsOnly(1);
  }

  @Test
  void handsNoShardToAFollowerThatLagsInIt() {
    IntStream.rangeClosed(1, 4).forEach(shardId -> cluster.consensus.setStalled(shardId, 2, true));
    stallRepeatedly(() -> 1, 300);

    runFor(20);

    assertThat(listLeaders()).containsOnly(3);
    assertThat(leaderHistory).noneMatch(leaders -> leaders.contains(2));
  }

  private void checkThatNoNodeIsSlowFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      runFor(1);
      assertThat(listSlowNodeIds()).as("slow nodes in second %d", second).isEmpty();
    }
    assertThat(leaderHistory).hasSize(1);
  }

  private Cancellable stallRepeatedly(IntSupplier getNodeId, int stallMillis) {
    return cluster.scheduler.scheduleRepeatedly(
        Duration.ofMillis(2L * stallMillis),
        () -> cluster.pauseNode(getNodeId.getAsInt(), Duration.ofMillis(stallMillis)));
  }

  /** Each node syncs again as soon as its previous sync has ended. */
  private void recordSyncs(NodeResource disk, IntUnaryOperator getSyncMillis) {
    for (int nodeId : NODE_IDS) {
      Timer timer = new SimpleMeterRegistry().timer("sync");
      Duration duration = Duration.ofMillis(getSyncMillis.applyAsInt(nodeId));
      cluster.getNode(nodeId).getSlowness().addDisk(disk, List.of(timer));
      cluster.scheduler.scheduleRepeatedly(duration, () -> timer.record(duration));
    }
  }

  private List<String> describeSlowResources(int nodeId) {
    return cluster.getNode(nodeId).getSlowness().describeSlowResources();
  }

  private List<Integer> listSlowNodeIds() {
    return NODE_IDS.stream().filter(nodeId -> !describeSlowResources(nodeId).isEmpty()).toList();
  }

  private List<Integer> listLeaders() {
    return IntStream.rangeClosed(1, 4).mapToObj(cluster.consensus::getLeaderNodeId).toList();
  }

  private void runFor(int seconds) {
    cluster.scheduler.runFor(Duration.ofSeconds(seconds));
  }
}

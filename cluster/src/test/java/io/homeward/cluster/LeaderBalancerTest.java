package io.homeward.cluster;

import static io.homeward.cluster.view.ClusterSnapshot.MAP_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Cancellable;
import io.homeward.consensus.Leadership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderBalancerTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 8, 64})
  void spreadsTheLeadersOfABusyHomeEvenlyAndThenLeavesThem(int shardCount) {
    SimulatedCluster cluster = createCluster(shardCount);
    offerLoad(cluster, 30_000);

    cluster.scheduler.runFor(Duration.ofMinutes(5));

    List<Integer> expectedLeaders = listLeaders(cluster);
    assertThat(IntStream.rangeClosed(1, 5))
        .allSatisfy(
            nodeId ->
                assertThat(Collections.frequency(expectedLeaders, nodeId))
                    .isBetween(shardCount / 5, shardCount / 5 + 1));
    cluster.scheduler.runFor(Duration.ofMinutes(1));
    assertThat(listLeaders(cluster)).isEqualTo(expectedLeaders);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "4, 1", "5, 5", "64, 5"})
  void gathersTheLeadersOfUpToFourShardsOnceABurstHasLongEnded(
      int shardCount, int expectedNodeCount) {
    SimulatedCluster cluster = createCluster(shardCount);
    Cancellable burst = offerLoad(cluster, 30_000);
    cluster.scheduler.runFor(Duration.ofMinutes(5));
    List<Integer> spreadLeaders = listLeaders(cluster);

    burst.cancel();
    offerLoad(cluster, 10_000);
    cluster.scheduler.runFor(Duration.ofMinutes(4));
    assertThat(listLeaders(cluster)).isEqualTo(spreadLeaders);

    cluster.scheduler.runFor(Duration.ofMinutes(3));
    List<Integer> gatheredLeaders = listLeaders(cluster);
    assertThat(Set.copyOf(gatheredLeaders)).hasSize(expectedNodeCount);
    for (int second = 0; second < 60; second++) {
      cluster.scheduler.runFor(Duration.ofSeconds(1));
      assertThat(listLeaders(cluster)).isEqualTo(gatheredLeaders);
    }
  }

  /** Divides {@code requestRate} among the shards' leaders. */
  private static Cancellable offerLoad(SimulatedCluster cluster, int requestRate) {
    return cluster.scheduler.scheduleRepeatedly(
        Duration.ofMillis(100),
        () -> {
          List<Integer> leaders = listLeaders(cluster);
          leaders.stream()
              .filter(leader -> leader != Leadership.NO_LEADER)
              .forEach(
                  leader ->
                      cluster
                          .getNode(leader)
                          .getGroups()
                          .recordLeaderRequests(requestRate / 10 / leaders.size()));
        });
  }

  @Test
  void handsOverEveryGroupBeforeARestart() {
    SimulatedCluster cluster = createCluster(8);

    cluster.scheduler.await(
        cluster
            .getNode(2)
            .getTopology()
            .changeNodes(node -> node.setIsRestartImminent(node.getId() == 1)));

    cluster.waitUntil(() -> cluster.getNode(1).getGroups().getLedGroupIds().isEmpty(), 5);
    cluster.scheduler.runFor(Duration.ofMinutes(1));
    assertThat(listLeaders(cluster)).doesNotContain(1);
  }

  @Test
  void handsOverOneGatheredShardFirstBeforeARestart() {
    SimulatedCluster cluster = createCluster(4);
    cluster.scheduler.runFor(Duration.ofSeconds(20));
    List<List<Integer>> leaderHistory = new ArrayList<>();
    cluster.scheduler.scheduleRepeatedly(
        Duration.ofMillis(100), () -> leaderHistory.add(listLeaders(cluster)));

    cluster.scheduler.await(
        cluster
            .getNode(2)
            .getTopology()
            .changeNodes(node -> node.setIsRestartImminent(node.getId() == 1)));
    cluster.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(leaderHistory).containsSubsequence(List.of(1, 1, 1, 2), List.of(2, 2, 2, 2));
    assertThat(cluster.getNode(1).getGroups().getLedGroupIds()).isEmpty();
  }

  @ParameterizedTest(name = "blockedCallerCount={0}")
  @ValueSource(ints = {3, 4})
  void handsOverEveryGroupThatMostVotersCannotCall(int blockedCallerCount) {
    SimulatedCluster cluster = createCluster(8);
    assertThat(cluster.getNode(1).getGroups().getLedGroupIds()).contains(MAP_GROUP_ID);

    dropRequestsToFirstNode(cluster, blockedCallerCount);

    cluster.waitUntil(() -> cluster.getNode(1).getGroups().getLedGroupIds().isEmpty(), 8);
  }

  @ParameterizedTest(name = "blockedCallerCount={0}")
  @ValueSource(ints = {1, 2})
  void keepsAGroupThatHalfOfTheOtherVotersCanCall(int blockedCallerCount) {
    SimulatedCluster cluster = createCluster(1);

    dropRequestsToFirstNode(cluster, blockedCallerCount);
    cluster.scheduler.runFor(Duration.ofMinutes(1));

    assertThat(cluster.getNode(1).getGroups().getLedGroupIds()).containsExactly(MAP_GROUP_ID, 1);
  }

  @Test
  void keepsItsGroupsAfterOneFailedCallback() {
    SimulatedCluster cluster = createCluster(1);

    dropRequestsToFirstNode(cluster, 4);
    cluster.scheduler.runFor(Duration.ofMillis(1500));
    dropRequestsToFirstNode(cluster, 0);
    cluster.scheduler.runFor(Duration.ofMinutes(1));

    assertThat(cluster.getNode(1).getGroups().getLedGroupIds()).containsExactly(MAP_GROUP_ID, 1);
  }

  /** Node 1 still receives the responses to its own calls. */
  private static void dropRequestsToFirstNode(SimulatedCluster cluster, int callerCount) {
    cluster.network.setDropFilter(
        message ->
            message.isRequest()
                && message.targetNodeId() == 1
                && message.sourceNodeId() > 5 - callerCount);
  }

  /** Node 1 opens every shard first, so it leads them all. */
  private static SimulatedCluster createCluster(int shardCount) {
    var cluster = new SimulatedCluster(TestMaps.createMap(5, shardCount, "sin"), shardCount);
    IntStream.rangeClosed(1, 5).forEach(cluster::openShards);
    cluster.waitUntil(() -> listLeaders(cluster).stream().allMatch(leader -> leader == 1), 1);
    return cluster;
  }

  private static List<Integer> listLeaders(SimulatedCluster cluster) {
    return cluster.getSnapshot(1).getShards().stream()
        .map(shard -> cluster.consensus.getLeaderNodeId(shard.getId()))
        .toList();
  }
}

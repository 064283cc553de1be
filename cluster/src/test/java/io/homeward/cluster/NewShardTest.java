package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.topology.Topology;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.RegionState;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Region fra, whose index nodes have the ids from 6 up, becomes a home while some of them fail. */
class NewShardTest {
  private static final int SHARD_ID = 2;
  private static final int SURVIVOR_NODE_ID = 10;

  private final SimulatedCluster cluster = new SimulatedCluster(TestMaps.createMap(5, 1, "sin"), 1);
  private final Topology topology = cluster.getNode(1).getTopology();

  @Test
  void choosesOnlyLiveVoters() {
    startRegion(6);
    killNodes(6);

    cluster.scheduler.await(topology.addHomeRegion("fra", 1));

    assertThat(getPlacement().getVoterNodeIdsList()).containsExactly(7, 8, 9, 10, 11);
  }

  @Test
  void createsNoShardWithFewerThanFiveLiveIndexNodes() {
    startRegion(5);
    killNodes(6);

    assertThat(cluster.awaitFailure(topology.addHomeRegion("fra", 1)))
        .isEqualTo(Reason.UNAVAILABLE);
    assertThat(cluster.getSnapshot(1).getShards("fra")).isEmpty();
  }

  @Test
  void startsWithASpareForAVoterThatDiesBeforeTheFirstElection() {
    createLeaderlessShard(6);

    killNodes(6);

    awaitInitialVoters(7, 8, 9, 10, 11);
  }

  @Test
  void startsWithoutARemovedVoterIfThereIsNoSpare() {
    createLeaderlessShard(5);
    killNodes(6);

    cluster.scheduler.await(topology.removeNode(6));

    awaitInitialVoters(7, 8, 9, 10);
  }

  @Test
  void needsASpareAfterTheRemovalOfTwoVoters() {
    createLeaderlessShard(5);
    killNodes(6, 7);
    cluster.scheduler.await(topology.removeNode(6));
    cluster.scheduler.await(topology.removeNode(7));
    cluster.scheduler.runFor(Duration.ofMinutes(1));
    assertThat(cluster.initialVoterIdsByGroupId.get(SHARD_ID)).containsExactly(6, 7, 8, 9, 10);

    startNode(11);

    awaitInitialVoters(8, 9, 10, 11);
  }

  /** The three may have elected a leader and committed, without the map having recorded it. */
  @Test
  void neverStartsWithoutThreeOfItsVoters() {
    createLeaderlessShard(8);

    killNodes(6, 7, 8);

    awaitInitialVoters(8, 9, 10, 11, 12);
    cluster.scheduler.runFor(Duration.ofHours(1));
    assertThat(getPlacement().getLeavingNodeIdsList()).containsExactly(6, 7);
    assertThat(cluster.awaitFailure(topology.removeNode(8))).isEqualTo(Reason.INVALID_ARGUMENT);
    assertThat(cluster.awaitFailure(topology.moveVoter(SHARD_ID, 8, 13)))
        .isEqualTo(Reason.UNAVAILABLE);
  }

  @Test
  void removesADestroyedSecondHome() {
    createLeaderlessShard(5);
    IntStream.rangeClosed(6, 10).forEach(cluster::killNode);
    cluster.scheduler.runFor(Duration.ofMinutes(1));

    assertThat(cluster.awaitFailure(topology.setRegionState("fra", RegionState.REGION_STATE_LOST)))
        .as("refusal to remove a destroyed home")
        .isNull();
  }

  private void startRegion(int nodeCount) {
    IntStream.range(6, 6 + nodeCount).forEach(this::startNode);
    cluster.scheduler.runFor(Duration.ofSeconds(10));
  }

  private void startNode(int nodeId) {
    cluster.scheduler.await(
        cluster.startNode(TestMaps.createNode(nodeId, "fra", nodeId - 5, true)).join(List.of()));
  }

  private void killNodes(int... nodeIds) {
    IntStream.of(nodeIds).forEach(cluster::killNode);
    cluster.waitUntil(
        () -> IntStream.of(nodeIds).allMatch(cluster.getNode(1).getHealth()::isDown), 20);
  }

  private void createLeaderlessShard(int nodeCount) {
    startRegion(nodeCount);
    cluster.scheduler.await(topology.addHomeRegion("fra", 1));
    cluster.waitUntil(
        () -> cluster.getSnapshot(SURVIVOR_NODE_ID).findShard(SHARD_ID).isPresent(), 10);
    cluster.openShards(SURVIVOR_NODE_ID);
    cluster.consensus.setAvailable(SHARD_ID, false);
    awaitInitialVoters(6, 7, 8, 9, 10);
    assertThat(getPlacement().getIsEstablished()).isFalse();
  }

  private void awaitInitialVoters(Integer... expectedNodeIds) {
    cluster.waitUntil(
        () -> List.of(expectedNodeIds).equals(cluster.initialVoterIdsByGroupId.get(SHARD_ID)), 60);
  }

  private GroupPlacement getPlacement() {
    return cluster.getSnapshot(1).findPlacement(SHARD_ID).orElseThrow();
  }
}

package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.topology.Topology;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.Shard;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 7 are index nodes in sin, and 8 to 14 are in usw. Only the map group runs. */
class TopologyTest {
  private static final int OBSERVER = 14;

  private final SimulatedCluster cluster =
      new SimulatedCluster(TestMaps.createMap(7, 1, "sin", "usw"), 1);
  private final Topology topology = cluster.getNode(7).getTopology();
  private final List<Integer> initialVoters = getMapPlacement().getVoterNodeIdsList();

  @Test
  void replacesTwoLostVotersBySpares() {
    List<Integer> lost = initialVoters.subList(0, 2);
    lost.forEach(cluster::killNode);

    cluster.scheduler.runFor(Duration.ofSeconds(25));
    assertThat(getMapPlacement().getVoterNodeIdsList()).isEqualTo(initialVoters);
    cluster.waitUntil(
        () -> ClusterSnapshot.getHostNodeIds(getMapPlacement()).stream().noneMatch(lost::contains),
        20);

    assertThat(getMapPlacement().getVoterNodeIdsList()).hasSize(5).doesNotHaveDuplicates();
    cluster.restartNode(lost.getFirst());
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getNode(lost.getFirst()).getGroups().getGroupIds()).isEmpty();
  }

  @Test
  void keepsTheVotersOfAShardWithoutALeader() {
    Shard expectedShard =
        cluster.scheduler.await(topology.markEstablished(1)).getShards().getFirst();
    cluster.killNode(expectedShard.getPlacement().getVoterNodeIds(0));

    cluster.scheduler.runFor(Duration.ofMinutes(2));

    assertThat(cluster.getSnapshot(OBSERVER).getShards()).containsExactly(expectedShard);
  }

  @Test
  void movesTheVoteAndLeadershipOfADecommissioningNode() {
    int leader = cluster.consensus.getLeaderNodeId(0);

    cluster.scheduler.await(topology.startDecommission(leader));

    cluster.waitUntil(
        () -> !ClusterSnapshot.getHostNodeIds(getMapPlacement()).contains(leader), 15);
    assertThat(cluster.consensus.getLeaderNodeId(0)).isNotEqualTo(leader);
  }

  @Test
  void refusesADecommissionThatLeavesTooFewIndexNodes() {
    cluster.scheduler.await(topology.startDecommission(1));
    cluster.scheduler.await(topology.startDecommission(2));

    assertThat(cluster.awaitFailure(topology.startDecommission(3)))
        .isEqualTo(Reason.INVALID_ARGUMENT);
  }

  @Test
  void addsANodeAndItsRegionWhenItStarts() {
    cluster.scheduler.await(
        cluster.startNode(TestMaps.createNode(15, "fra", 1, false)).join(List.of()));

    cluster.waitUntil(() -> cluster.getNode(OBSERVER).getHealth().getHealth(15).isAlive(), 6);
    assertThat(cluster.getSnapshot(OBSERVER).getRegionNames()).containsExactly("sin", "usw", "fra");
  }

  @Test
  void joinsAClusterWithoutAnyOfItsInitialNodes() {
    var renewed = new SimulatedCluster(TestMaps.createMap(5, 1, "sin"), 1);
    for (int nodeId = 6; nodeId <= 10; nodeId++) {
      ClusterNode node = renewed.startNode(TestMaps.createNode(nodeId, "sin", nodeId, true));
      renewed.scheduler.await(node.join(List.of()));
      int oldNodeId = nodeId - 5;
      renewed.scheduler.await(node.getTopology().startDecommission(oldNodeId));
      renewed.scheduler.runFor(Duration.ofSeconds(15));
      renewed.scheduler.await(node.getTopology().finishDecommission(oldNodeId));
      renewed.killNode(oldNodeId);
    }

    ClusterNode newest = renewed.startNode(TestMaps.createNode(11, "sin", 11, false));
    renewed.scheduler.await(newest.join(List.of(6, 7, 8, 9, 10)));

    assertThat(renewed.getSnapshot(11).getNodes())
        .map(Node::getId)
        .containsExactly(6, 7, 8, 9, 10, 11);
  }

  @Test
  void refusesANewNodeWithATakenName() {
    assertThat(
            cluster.awaitFailure(
                cluster.startNode(TestMaps.createNode(15, "usw", 1, false)).join(List.of())))
        .isEqualTo(Reason.ALREADY_EXISTS);
  }

  @Test
  void refusesARestartWithOtherRoles() {
    Node changed =
        cluster.getSnapshot(OBSERVER).getNode(8).toBuilder()
            .clearRoles()
            .addRoles(Role.ROLE_GATEWAY)
            .build();
    cluster.killNode(8);

    assertThat(cluster.awaitFailure(cluster.startNode(changed).join(List.of())))
        .isEqualTo(Reason.INVALID_ARGUMENT);
  }

  @Test
  void announcesANewAddress() {
    Node moved = cluster.getSnapshot(OBSERVER).getNode(8).toBuilder().setHost("10.0.0.8").build();
    cluster.killNode(8);

    cluster.startNode(moved);

    cluster.waitUntil(() -> cluster.getSnapshot(1).getNode(8).equals(moved), 6);
  }

  @Test
  void keepsALostRegionOutAfterItsReturn() {
    cluster.isolateRegion("usw");
    cluster.scheduler.await(
        cluster.getNode(1).getTopology().setRegionState("usw", RegionState.REGION_STATE_LOST));
    long fenceVersion = cluster.getSnapshot(1).getMap().getRequiredVersion();
    cluster.waitUntil(() -> cluster.shards.minimumVersions.containsKey(1), 3);

    cluster.network.heal();
    cluster.waitUntil(() -> cluster.getSnapshot(OBSERVER).isRemoved(OBSERVER), 6);
    cluster.restartNode(OBSERVER);

    assertThat(cluster.shards.minimumVersions).containsEntry(1, fenceVersion);
    assertThat(cluster.awaitFailure(cluster.getNode(OBSERVER).join(List.of())))
        .isEqualTo(Reason.INVALID_ARGUMENT);
  }

  @Test
  void refusesToRemoveAHomeRegion() {
    assertThat(
            cluster.awaitFailure(topology.setRegionState("sin", RegionState.REGION_STATE_DRAINING)))
        .isEqualTo(Reason.INVALID_ARGUMENT);
  }

  private GroupPlacement getMapPlacement() {
    return cluster.getSnapshot(OBSERVER).getMap().getMapPlacement();
  }
}

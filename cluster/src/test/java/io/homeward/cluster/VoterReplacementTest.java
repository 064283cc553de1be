package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.topology.Topology;
import io.homeward.consensus.GroupStatus;
import io.homeward.protocol.cluster.GroupPlacement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spares replace voters of the map group that are decommissioned or have a failed disk. */
class VoterReplacementTest {
  private static final int TIMEOUT_SECONDS = 300;

  private SimulatedCluster cluster;
  private int observerNodeId;
  private List<Integer> decommissionedNodeIds;

  @ParameterizedTest(name = "destroyedSpareCount={0}")
  @ValueSource(ints = {1, 2})
  void replacesSparesThatAreDestroyedBeforeTheyVote(int destroyedSpareCount) {
    List<Integer> destroyedNodeIds = decommissionAndDestroySpares(10, destroyedSpareCount);

    awaitPlacementWithout(destroyedNodeIds);
    assertThat(getPlacement().getVoterNodeIdsList())
        .doesNotContainAnyElementsOf(decommissionedNodeIds);

    int laterNodeId = getFollowerNodeId();
    cluster.killNode(laterNodeId);
    awaitPlacementWithout(List.of(laterNodeId));
  }

  @Test
  void cancelledDecommissionsReplaceTheLastSpares() {
    List<Integer> destroyedNodeIds = decommissionAndDestroySpares(7, 2);
    cluster.scheduler.runFor(Duration.ofMinutes(1));

    decommissionedNodeIds.forEach(
        id -> cluster.scheduler.await(getTopology().cancelDecommission(id)));

    awaitPlacementWithout(destroyedNodeIds);
  }

  @Test
  void moveToSilentSpareIsRetryable() {
    cluster = new SimulatedCluster(TestMaps.createMap(6, 1, "sin"), 1);
    observerNodeId = cluster.consensus.getLeaderNodeId(0);
    List<Integer> voters = getPlacement().getVoterNodeIdsList();
    int spareNodeId =
        IntStream.rangeClosed(1, 6).filter(id -> !voters.contains(id)).findFirst().orElseThrow();
    cluster.killNode(spareNodeId);
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(cluster.awaitFailure(getTopology().moveVoter(0, observerNodeId, spareNodeId)))
        .isEqualTo(ClusterException.Reason.UNAVAILABLE);
  }

  @Test
  void replacesRunningVoterWhoseDiskStaysUnusable() {
    int failedNodeId = failDiskOfFollower(6);

    awaitPlacementWithout(List.of(failedNodeId));
  }

  @Test
  void keepsVoterWhoseDiskRecoversWithinTheReplacementDelay() {
    int failedNodeId = failDiskOfFollower(6);
    cluster.scheduler.runFor(Duration.ofSeconds(20));
    cluster.failedDiskNodeIds.clear();
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    cluster.failedDiskNodeIds.add(failedNodeId);
    cluster.scheduler.runFor(Duration.ofSeconds(20));

    assertThat(getPlacement().getVoterNodeIdsList()).contains(failedNodeId);
  }

  @Test
  void nodeWithUnusableDiskIsNoSpare() {
    int failedNodeId = failDiskOfFollower(6);
    awaitPlacementWithout(List.of(failedNodeId));
    int killedNodeId = getFollowerNodeId();
    cluster.killNode(killedNodeId);
    cluster.scheduler.runFor(Duration.ofMinutes(2));

    assertThat(getPlacement().getVoterNodeIdsList()).contains(killedNodeId);

    cluster.failedDiskNodeIds.clear();
    cluster.restartNode(failedNodeId);
    awaitPlacementWithout(List.of(killedNodeId));
  }

  private int failDiskOfFollower(int nodeCount) {
    cluster = new SimulatedCluster(TestMaps.createMap(nodeCount, 1, "sin"), 1);
    observerNodeId = cluster.consensus.getLeaderNodeId(0);
    int nodeId = getFollowerNodeId();
    cluster.failedDiskNodeIds.add(nodeId);
    return nodeId;
  }

  private int getFollowerNodeId() {
    return getPlacement().getVoterNodeIdsList().stream()
        .filter(nodeId -> nodeId != observerNodeId)
        .findFirst()
        .orElseThrow();
  }

  /** The spares die just before they are chosen, so they still count as alive but never join. */
  private List<Integer> decommissionAndDestroySpares(int nodeCount, int destroyedSpareCount) {
    cluster = new SimulatedCluster(TestMaps.createMap(nodeCount, 1, "sin"), 1);
    observerNodeId = cluster.consensus.getLeaderNodeId(0);
    List<Integer> voters = getPlacement().getVoterNodeIdsList();
    decommissionedNodeIds = voters.stream().filter(id -> id != observerNodeId).limit(2).toList();
    List<Integer> spares =
        IntStream.rangeClosed(1, nodeCount).boxed().filter(id -> !voters.contains(id)).toList();
    List<Integer> destroyedNodeIds = spares.subList(0, destroyedSpareCount);
    destroyedNodeIds.forEach(cluster::killNode);
    for (int i = 0; i < decommissionedNodeIds.size(); i++) {
      int nodeId = decommissionedNodeIds.get(i);
      cluster.scheduler.await(getTopology().moveVoter(0, nodeId, spares.get(i)));
      cluster.scheduler.await(getTopology().startDecommission(nodeId));
    }
    assertThat(getPlacement().getLeavingNodeIdsList()).isEqualTo(decommissionedNodeIds);
    return destroyedNodeIds;
  }

  private void awaitPlacementWithout(List<Integer> nodeIds) {
    cluster.waitUntil(
        () ->
            getPlacement().getLeavingNodeIdsCount() == 0
                && Collections.disjoint(getPlacement().getVoterNodeIdsList(), nodeIds),
        TIMEOUT_SECONDS);
    GroupStatus status =
        cluster.scheduler.await(cluster.getNode(observerNodeId).getGroups().getStatus(0));
    assertThat(status.voterNodeIds())
        .hasSize(5)
        .hasSameElementsAs(getPlacement().getVoterNodeIdsList());
  }

  private Topology getTopology() {
    return cluster.getNode(observerNodeId).getTopology();
  }

  private GroupPlacement getPlacement() {
    return cluster.getSnapshot(observerNodeId).getMap().getMapPlacement();
  }
}

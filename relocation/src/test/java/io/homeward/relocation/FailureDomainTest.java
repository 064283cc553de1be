package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.CAPACITY_BYTES;
import static io.homeward.relocation.SimulatedCluster.HOME;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.NodeState;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No rack holds more replicas of a home extent than its parity count of 2. */
class FailureDomainTest {
  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);
  private List<Long> extentIds;

  @Test
  void rebalancingKeepsSpread() {
    assignRacks("aaaabbbbcc");
    writeHomeExtents();

    for (int round = 0; !cluster.scheduler.await(cluster.admin.rebalance(HOME)).isDone(); round++) {
      assertThat(round).isLessThan(30);
      assertSpreadHoldsFor(2);
    }
    writer.assertAllReadable();
  }

  @Test
  void decommissioningNarrowsCodeThatNoLongerFits() {
    assignRacks("aaaabbbbcc");
    writeHomeExtents();

    cluster.setState(node -> node.getId() == 10, NodeState.NODE_STATE_DECOMMISSIONING);

    assertSpreadHoldsFor(15);
    assertThat(extentIds)
        .allSatisfy(id -> assertThat(cluster.getNodeIds(id)).hasSize(5).doesNotContain(10));
  }

  @Test
  void newCodeFitsUnequalRacks() {
    assignRacks("aaaaaaaabc");
    writeExtents();
    cluster.runForSeconds(5);

    cluster.assertDrainedAndRepaired();
    assertThat(cluster.getStoredBytes(SimulatedCluster.NEARBY)).isZero();
    // These racks cannot spread five voters.
    assertThat(cluster.runFsck().problems())
        .allMatch(line -> line.startsWith("concentrated: group"));
    assertThat(getMaxReplicasPerRack()).isEqualTo(2);
  }

  @Test
  void restoresSpreadAfterRackOutageWithoutCommand() {
    assignRacks("aaaabbbccc");
    writeHomeExtents();
    IntStream.of(8, 9, 10).forEach(cluster::kill);
    cluster.runForSeconds(60);
    assertThat(getMaxReplicasPerRack()).isEqualTo(3);
    assertThat(cluster.getStatus().totals().orElseThrow().concentratedExtentCount()).isEqualTo(20);
    assertThat(cluster.runFsck().concentratedPlacementCount()).isEqualTo(20);

    cluster.replaceLeaders();
    IntStream.of(8, 9, 10).forEach(id -> cluster.start(id, cluster.getDisk(id), CAPACITY_BYTES));
    cluster.assertHealthyAfter(30);

    assertThat(getMaxReplicasPerRack()).isEqualTo(2);
    assertThat(cluster.getStatus().totals().orElseThrow().concentratedExtentCount()).isZero();
    IntStream.of(1, 2, 3, 4).forEach(cluster::kill);
    writer.assertAllReadable();
  }

  @Test
  void fsckReportsAVoterMajorityThatCannotMoveOnlyWithThreeRacks() {
    assignRacks("aaaaaaaabc");
    assertThat(cluster.runFsck().concentratedPlacementCount())
        .isEqualTo(cluster.view.getSnapshot().getGroupIds().size());

    assignRacks("aaaaaaaabb");
    assertThat(cluster.runFsck().problems()).isEmpty();
  }

  @Test
  void recodesExtentsAfterRacksAreAssigned() {
    writeHomeExtents();

    assignRacks("aaaabbbccc");
    cluster.assertHealthyAfter(30);

    assertThat(getMaxReplicasPerRack()).isEqualTo(2);
    writer.assertAllReadable();
  }

  /** {@code racks} has one character for each home node. The voters are spread over them. */
  private void assignRacks(String racks) {
    cluster.view.update(
        map ->
            IntStream.range(0, racks.length())
                .forEach(i -> map.getNodesBuilder(i).setFailureDomain("rack-" + racks.charAt(i))));
    var voters = GroupPlacement.newBuilder().addAllVoterNodeIds(List.of(1, 2, 5, 9, 10));
    cluster.view.update(
        map ->
            map.setMapPlacement(voters)
                .getShardsBuilderList()
                .forEach(shard -> shard.setPlacement(voters)));
  }

  private void writeHomeExtents() {
    writeExtents();
    cluster.assertHealthyAfter(5);
  }

  private void writeExtents() {
    extentIds =
        IntStream.range(0, 20).mapToObj(_ -> writer.writeExtent(100_000, 11, 12, 13)).toList();
  }

  /** Checks after every scheduled task, since a later move would hide a violation. */
  private void assertSpreadHoldsFor(int seconds) {
    long endMillis = cluster.scheduler.getEpochMillis() + seconds * 1000L;
    cluster.runUntil(
        () -> getMaxReplicasPerRack() > 2 || cluster.scheduler.getEpochMillis() >= endMillis,
        seconds + 1);
    assertThat(getMaxReplicasPerRack()).isEqualTo(2);
  }

  private long getMaxReplicasPerRack() {
    return extentIds.stream()
        .map(
            id ->
                cluster.getNodeIds(id).stream()
                    .collect(
                        groupingBy(
                            nodeId -> cluster.view.getSnapshot().getNode(nodeId).getFailureDomain(),
                            counting())))
        .mapToLong(counts -> Collections.max(counts.values()))
        .max()
        .orElseThrow();
  }
}

package io.homeward.relocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.extents.OpenExtentReport;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.storage.ReadResponse;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pending extent loses two replicas while a slow link carries its copy or its stream. */
class RepairBesideCopyTest {
  private static final int EXTENT_BYTES = 1_200_000;

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);
  private final long extentId = writer.writeOpenExtent(EXTENT_BYTES, 11, 12, 13);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copySurvivesTheRepairAndANewLeader(boolean isStreamed) {
    TaskLease expectedLease = repairDuringCopy(isStreamed);

    cluster.replaceLeaders();

    cluster.assertHealthyAfter(60);
    assertThat(cluster.getRow(extentId).getLocation().getPlacement().getReplicasList())
        .isEqualTo(expectedLease.getTargetsList());
    writer.assertAllReadable();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherWorkerTakesOverFromAKilledOne(boolean isStreamed) {
    repairDuringCopy(isStreamed);

    cluster.kill(cluster.getRow(extentId).getDisplacedLease().getWorkerNodeId());

    cluster.assertHealthyAfter(60);
    writer.assertAllReadable();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyWithAllBytesInFlightSurvivesTheRemovalOfEverySource(boolean isStreamed) {
    repairDuringCopy(isStreamed);

    removeAllSources();

    assertThat(cluster.getRow(extentId).getLost()).isFalse();
    cluster.assertHealthyAfter(60);
    writer.assertAllReadable();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void extentWithoutSourcesIsLostOnceItsCopyEnds(boolean isStreamed) {
    TaskLease lease = repairDuringCopy(isStreamed);
    removeAllSources();

    cluster.kill(lease.getWorkerNodeId());
    cluster.runForSeconds(30);

    assertThat(cluster.getRow(extentId).getLost()).isTrue();
  }

  @Test
  void repairOfOneReplicaWaitsOnlyForTheShortDelay() {
    cluster.network.setExtraDelay(
        message ->
            Duration.ofSeconds(
                message.body() instanceof ReadResponse && DrainTest.crossesLink(message) ? 30 : 0));
    writer.sealExtent(extentId, EXTENT_BYTES);
    cluster.runUntil(() -> cluster.getRow(extentId).hasLease(), 5);

    cluster.kill(11);
    cluster.runForSeconds(9);

    assertThat(cluster.getNodeIds(extentId)).hasSize(3).contains(12, 13).doesNotContain(11);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void copyContinuesFromReplacementsAfterThreeHoldersFailInTurn(
      boolean isStreamed, boolean isCoded) {
    int length = 30_000_000;
    long longExtentId =
        isCoded
            ? writer.writeOpenExtent(
                Placements.createWriterLayout(4, 2), length, 11, 12, 13, 14, 15, 16)
            : writer.writeOpenExtent(length, 11, 12, 13);
    TaskLease expectedLease = startCopy(longExtentId, length, isStreamed, 15);

    for (int nodeId : List.of(11, 12, 13)) {
      cluster.kill(nodeId);
      cluster.runUntil(() -> !cluster.getNodeIds(longExtentId).contains(nodeId), 15);
    }
    cluster.runForSeconds(10);
    assertThat(cluster.isAtHome(longExtentId)).isFalse();
    cluster.network.setExtraDelay(_ -> Duration.ZERO);
    cluster.runUntil(() -> cluster.isAtHome(longExtentId), 90);

    assertThat(cluster.getRow(longExtentId).getLocation().getPlacement().getReplicasList())
        .isEqualTo(expectedLease.getTargetsList());
    writer.assertReadable(1, longExtentId, 0, length);
  }

  private void removeAllSources() {
    List<Integer> nodeIds = cluster.getNodeIds(extentId);
    cluster.setState(node -> nodeIds.contains(node.getId()), NodeState.NODE_STATE_REMOVED);
    cluster.runForSeconds(2);
  }

  /** Returns the copy's lease. */
  private TaskLease startCopy(
      long copiedExtentId, int length, boolean isStreamed, int readDelaySeconds) {
    cluster.network.setExtraDelay(
        message ->
            Duration.ofSeconds(
                message.body() instanceof ReadResponse && DrainTest.crossesLink(message)
                    ? readDelaySeconds
                    : 0));
    if (isStreamed) {
      var report =
          OpenExtentReport.newBuilder()
              .setExtentId(copiedExtentId)
              .setLength(length)
              .setBytesPerSecond(EXTENT_BYTES);
      writer.catalog.reportOpenExtents(List.of(report.build()));
      cluster.runUntil(() -> cluster.getRow(copiedExtentId).hasLease(), 5);
    }
    writer.sealExtent(copiedExtentId, length);
    cluster.runForSeconds(1);
    return cluster.getRow(copiedExtentId).getLease();
  }

  /** Returns the copy's lease. */
  private TaskLease repairDuringCopy(boolean isStreamed) {
    TaskLease lease = startCopy(extentId, EXTENT_BYTES, isStreamed, 30);
    cluster.network.setExtraDelay(_ -> Duration.ZERO);

    cluster.setState(
        node -> node.getId() == 11 || node.getId() == 12, NodeState.NODE_STATE_REMOVED);
    cluster.runForSeconds(10);

    assertThat(cluster.getNodeIds(extentId)).hasSize(3).allMatch(nodeId -> nodeId >= 13);
    cluster.kill(11);
    cluster.kill(12);
    return lease;
  }
}

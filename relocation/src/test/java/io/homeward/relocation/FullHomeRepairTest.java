package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.NEARBY;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.storage.WritePurpose;
import io.homeward.shard.api.ExtentRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullHomeRepairTest {
  private static final int EXTENT_BYTES = 100_000;
  private static final int KEPT_BYTES = 40_000;

  private SimulatedCluster cluster = new SimulatedCluster();
  private SimulatedWriter writer = new SimulatedWriter(cluster, 20);

  @Test
  void deletesFreeFullHomeAfterNodeLoss() {
    cluster.setState(node -> node.getId() > 5 && node.getId() <= 10, NodeState.NODE_STATE_REMOVED);
    IntStream.rangeClosed(1, 5).forEach(nodeId -> cluster.startEmpty(nodeId, 4 << 20));
    cluster.runForSeconds(1);
    List<Long> extentIds =
        IntStream.range(0, 60).mapToObj(_ -> writer.writeExtent(EXTENT_BYTES, 11, 12, 13)).toList();
    cluster.runForSeconds(20);
    assertThat(cluster.getStatus().backlogsByRegion().get(NEARBY).pendingBytes()).isPositive();
    cluster.kill(5);
    cluster.runForSeconds(90);
    assertThat(cluster.getStatus().totals().orElseThrow().underReplicatedExtentCount())
        .isPositive();

    extentIds.forEach(id -> writer.release(id, KEPT_BYTES, EXTENT_BYTES - KEPT_BYTES));

    cluster.runForSeconds(120);
    assertThat(cluster.getStatus().backlogsByRegion().get(NEARBY).pendingBytes())
        .as("pending bytes after the deletes")
        .isZero();
    cluster.assertHealthyAfter(1);
    extentIds.forEach(id -> writer.assertReadable(20, id, 0, KEPT_BYTES));
  }

  /** The deletes of some cases free less than the repair needs, so the home stays full. */
  @ParameterizedTest
  @CsvSource({"4, 1, 60000, 1", "5, 2, 30000, 1", "5, 1, 10000, 7", "8, 1, 50000, 1"})
  void everyDueCompactionFinishes(int nodeCount, int lostCount, int keptBytes, int extentStride) {
    assertCompactionsFinish(nodeCount, lostCount, keptBytes, extentStride);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 5, 2, 30000",
    "2, 5, 2, 30000",
    "1, 8, 2, 70000",
    "7, 8, 2, 70000",
    "8, 8, 2, 70000",
    "11, 8, 2, 70000",
    "13, 8, 2, 70000"
  })
  void compactsAfterRepairAtFeatureVersion2HasFilledTheHeadroom(
      long seed, int nodeCount, int lostCount, int keptBytes) {
    cluster = new SimulatedCluster(seed);
    writer = new SimulatedWriter(cluster, 20);
    cluster.setCommandRewriter(FullHomeRepairTest::useRepairPurposeOfVersion2);

    assertCompactionsFinish(nodeCount, lostCount, keptBytes, /* extentStride= */ 1);
  }

  @Test
  void compactsCodedHomeThatRemovalHasLeftWithFiveNodes() {
    List<Long> extentIds = fillHome(6).stream().filter(cluster::isAtHome).toList();
    cluster.kill(1);
    cluster.setState(node -> node.getId() == 1, NodeState.NODE_STATE_REMOVED);
    cluster.runForSeconds(45);

    assertCompactedAfterRelease(extentIds, 70_000);
  }

  /** Release 0.2.0 let a repair at home fill the whole headroom. */
  private static CatalogCommand useRepairPurposeOfVersion2(CatalogCommand command) {
    CatalogCommand.Builder changed = command.toBuilder();
    if (command.getGrantLease().getLease().getPurpose() == WritePurpose.WRITE_PURPOSE_HOME_REPAIR) {
      changed
          .getGrantLeaseBuilder()
          .getLeaseBuilder()
          .setPurpose(WritePurpose.WRITE_PURPOSE_MAINTENANCE);
    }
    return changed.build();
  }

  private List<Long> fillHome(int nodeCount) {
    cluster.setState(
        node -> node.getId() > nodeCount && node.getId() <= 10, NodeState.NODE_STATE_REMOVED);
    IntStream.rangeClosed(1, nodeCount).forEach(nodeId -> cluster.startEmpty(nodeId, 3 << 20));
    cluster.runForSeconds(1);
    List<Long> extentIds = new ArrayList<>();
    while (cluster.getStatus().backlogsByRegion().get(NEARBY).pendingBytes() == 0) {
      IntStream.range(0, 20)
          .forEach(_ -> extentIds.add(writer.writeExtent(EXTENT_BYTES, 11, 12, 13)));
      cluster.runForSeconds(8);
    }
    return extentIds;
  }

  private void assertCompactionsFinish(
      int nodeCount, int lostCount, int keptBytes, int extentStride) {
    List<Long> extentIds = fillHome(nodeCount);
    for (int nodeId = 1; nodeId <= lostCount; nodeId++) {
      cluster.kill(nodeId);
      cluster.runForSeconds(45);
    }
    assertThat(cluster.getStatus().totals().orElseThrow().underReplicatedExtentCount())
        .isPositive();
    List<Long> releasedIds =
        IntStream.range(0, extentIds.size())
            .filter(index -> index % extentStride == 0)
            .mapToObj(extentIds::get)
            .filter(id -> cluster.isAtHome(id) && countSpareReplicas(id) >= 0)
            .toList();

    cluster.setCommandRewriter(UnaryOperator.identity());
    assertCompactedAfterRelease(releasedIds, keptBytes);
  }

  private void assertCompactedAfterRelease(List<Long> releasedIds, int keptBytes) {
    releasedIds.forEach(id -> writer.release(id, keptBytes, EXTENT_BYTES - keptBytes));

    cluster.runForSeconds(90);
    assertThat(releasedIds)
        .isNotEmpty()
        .allMatch(id -> ExtentRows.getStoredBytes(cluster.getRow(id)) == keptBytes);
    releasedIds.forEach(id -> writer.assertReadable(20, id, 0, keptBytes));
  }

  private int countSpareReplicas(long extentId) {
    return ExtentRows.countSpareReplicas(
        ExtentRows.getPlacement(cluster.getRow(extentId)),
        replica -> cluster.getStorage(replica.getNodeId()) != null);
  }
}

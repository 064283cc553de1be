package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.HOME;
import static io.homeward.relocation.SimulatedCluster.NEARBY;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.storage.DeleteReplicasRequest;
import io.homeward.protocol.storage.ExtentLocation;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpaceManagementTest {
  private static final int EXTENT_BYTES = 300_000;

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);

  @Test
  void erasesOneSmallRangeByTheDeadlineWhileMoreReleasesArrive() {
    long extentId = writeHomeExtents(1).getFirst();
    long deadlineSeconds = SimulatedCluster.SETTINGS.eraseDeadline().toSeconds();

    for (int second = 0; second < deadlineSeconds; second += 10) {
      writer.release(extentId, second, 10);
      cluster.runForSeconds(9);
    }

    ExtentLocation location = cluster.getRow(extentId).getLocation();
    assertThat(location.getPlacement().getPacking().getRanges(0).getOffset()).isPositive();
    assertThat(cluster.runFsck().isClean()).isTrue();
    writer.assertReadable(20, extentId, 1000, EXTENT_BYTES - 1000);
  }

  @Test
  void releasedBytesStayReadableForTheGracePeriodAndThenFreeTheirSpace() {
    List<Long> extentIds = writeHomeExtents(2);
    writer.release(extentIds.get(0), 0, EXTENT_BYTES);
    writer.release(extentIds.get(1), 0, EXTENT_BYTES / 2);
    cluster.replaceLeaders();

    cluster.runForSeconds(15);
    writer.assertAllReadable();
    cluster.assertHealthyAfter(10);

    assertThat(cluster.getStoredBytes(HOME)).isBetween(200_000L, 210_000L);
    writer.assertReadable(20, extentIds.get(1), EXTENT_BYTES / 2, EXTENT_BYTES / 2);
  }

  @ParameterizedTest
  @CsvSource({"40000, 10", "100, 240"})
  void erasesDiscardedTailOfHomeExtent(int tailBytes, int deadlineSeconds) {
    int length = 20_000;
    long extentId = writer.writeOpenExtent(length + tailBytes, 1, 2, 3);

    writer.sealExtent(extentId, length);
    cluster.assertHealthyAfter(deadlineSeconds);

    assertThat(cluster.getStoredBytes(HOME)).isEqualTo(3L * length);
    writer.assertReadable(20, extentId, 0, length);
  }

  @Test
  void erasesDiscardedTailFromBeforeFeatureVersion3() {
    // Release 0.2.0 reported no discarded tail.
    writer.sealExtent(writer.writeOpenExtent(60_000, 1, 2, 3), 20_000, /* discardedTailBytes= */ 0);

    cluster.scheduler.runFor(SimulatedCluster.SETTINGS.eraseDeadline());

    assertThat(cluster.getStoredBytes(HOME))
        .as("stored bytes after the erase deadline")
        .isEqualTo(3 * 20_000);
  }

  @Test
  void recoveryKeepsReleasedTailForItsGracePeriod() {
    long extentId = writer.writeOpenExtent(EXTENT_BYTES, 11, 12, 13);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(extentId, 0, 1000));
    writer.release(extentId, 1000, EXTENT_BYTES - 1000);

    cluster.scheduler.await(writer.catalog.closeSession(HOME, writer.sessionId));
    cluster.assertHealthyAfter(10);

    writer.assertAllReadable();
    cluster.assertHealthyAfter(20);
    assertThat(cluster.getStoredBytes(HOME)).isEqualTo(3000);
  }

  @Test
  void extentThatFitsOnNoHomeNodeBlocksNoOther() {
    IntStream.rangeClosed(1, 10).forEach(nodeId -> cluster.startEmpty(nodeId, 1 << 20));
    cluster.runForSeconds(1);
    long largeId = writer.writeOpenExtent(1 << 20, 11, 12, 13);
    IntStream.range(0, 7).forEach(_ -> writer.appendBytes(largeId, 1 << 20));
    writer.sealExtent(largeId, 8 << 20);
    long smallId = writer.writeExtent(1000, 11, 12, 13);

    cluster.runForSeconds(10);

    assertThat(cluster.isAtHome(largeId)).isFalse();
    assertThat(cluster.isAtHome(smallId)).isTrue();
  }

  @Test
  void fsckReportsLeakedAndMissingReplicas() {
    long extentId = writeHomeExtents(1).getFirst();
    int nodeId = cluster.getNodeIds(extentId).getFirst();
    // Nodes can neither delete retired replicas nor find missing ones by themselves.
    cluster.setDropFilter(
        message ->
            message.body() instanceof DeleteReplicasRequest
                || (message.body() instanceof CatalogRequest call
                    && call.hasListReferences()
                    && message.sourceNodeId() <= 20));
    writer.writeExtent(1000, 11, 12, 13);
    cluster.runForSeconds(2);
    cluster.startEmpty(nodeId, SimulatedCluster.CAPACITY_BYTES);

    FsckReport report = cluster.runFsck();

    assertThat(report.leakedReplicaCount()).isEqualTo(3);
    assertThat(report.leakedBytes()).isEqualTo(3000);
    assertThat(report.underReplicatedExtentCount()).isPositive();
    assertThat(report.missingExtentCount()).isZero();
  }

  @Test
  void decommissioningEmptiesTheNode() {
    writeHomeExtents(20);

    cluster.setState(node -> node.getId() == 1, NodeState.NODE_STATE_DECOMMISSIONING);

    cluster.assertHealthyAfter(10);
    assertThat(getReplicaCounts()).doesNotContainKey(1);
    IntStream.of(1, 2, 3).forEach(cluster::kill);
    writer.assertAllReadable();
  }

  @Test
  void rebalancingFillsNewNodesAndEnds() {
    writeHomeExtents(40);
    IntStream.rangeClosed(21, 24).forEach(cluster::addHomeNode);

    int roundCount = 0;
    do {
      assertThat(roundCount++).isLessThan(30);
      cluster.runForSeconds(2);
    } while (!cluster.scheduler.await(cluster.admin.rebalance(HOME)).isDone());

    // 40 extents of 8 replicas on 14 nodes are 22.9 replicas per node.
    assertThat(getReplicaCounts().values()).hasSize(14).allMatch(n -> n >= 18 && n <= 25);
    cluster.assertHealthyAfter(5);
    writer.assertAllReadable();
  }

  @Test
  void lostRegionEndsItsTasksAndItsReturnChangesNothing() {
    long homeId = writeHomeExtents(1).getFirst();
    cluster.health.setRegionReachable(NEARBY, false);
    long sealedId = writer.writeExtent(1000, 11, 12, 13);
    long openId = writer.writeOpenExtent(1000, 11, 12, 13);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(openId, 0, 1000));

    cluster.setState(node -> node.getRegion().equals(NEARBY), NodeState.NODE_STATE_REMOVED);
    cluster.runForSeconds(5);
    cluster.health.setRegionReachable(NEARBY, true);
    cluster.runForSeconds(30);

    assertThat(cluster.scheduler.await(cluster.admin.findLostBytes()).getExtentIds())
        .containsExactlyInAnyOrder(sealedId, openId);
    assertThat(cluster.getStatus().backlogsByRegion().get(NEARBY).pendingBytes()).isZero();
    assertThat(cluster.runFsck().missingExtentCount()).isEqualTo(2);
    writer.assertReadable(1, homeId, 0, EXTENT_BYTES);
  }

  private Map<Integer, Long> getReplicaCounts() {
    return cluster.getStatus().totals().orElseThrow().replicaCountsByNodeId();
  }

  private List<Long> writeHomeExtents(int count) {
    List<Long> extentIds =
        IntStream.range(0, count)
            .mapToObj(_ -> writer.writeExtent(EXTENT_BYTES, 11, 12, 13))
            .toList();
    cluster.assertHealthyAfter(5);
    return extentIds;
  }
}

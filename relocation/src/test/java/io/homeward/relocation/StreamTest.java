package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.NEARBY;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.OpenExtentReport;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An extent that grows by 400 KB a second, and is copied home meanwhile. */
class StreamTest {
  private static final int APPEND_BYTES = 200_000;

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);
  private final long extentId = writer.writeOpenExtent(APPEND_BYTES, 11, 12, 13);
  private int length = APPEND_BYTES;

  @Test
  void bytesReachHomeWithinSecondsAndCrossTheLinkOnce() {
    for (int second = 0; second < 20; second++) {
      growFor(1);
      assertThat(length - getPrefixLength()).isLessThanOrEqualTo(7 * APPEND_BYTES);
    }
    ReplicationStatus.Backlog backlog = cluster.getStatus().backlogsByRegion().get(NEARBY);
    assertThat(backlog.pendingBytes()).isBetween(1L, 7L * APPEND_BYTES);
    assertThat(backlog.oldestAge()).isBetween(Duration.ofMillis(100), Duration.ofSeconds(5));

    writer.sealExtent(extentId, length);
    cluster.assertHealthyAfter(6);

    assertThat(DrainTest.countRequestedBytes(cluster)).isEqualTo(length);
    assertThat(cluster.getRow(extentId).getLocation().getEpoch()).isEqualTo(2);
    assertThat((double) cluster.getStoredBytes(SimulatedCluster.HOME) / length)
        .isBetween(1.33, 1.37);
    cluster.getNodeIds(extentId).subList(0, 2).forEach(cluster::kill);
    writer.assertAllReadable();
  }

  @Test
  void pendingAgeOmitsTheBytesThatAreHomeAlsoAfterTheReportsEnd() {
    growFor(15);
    cluster.health.setRegionReachable(NEARBY, false);

    cluster.runForSeconds(35);

    assertThat(cluster.getStatus().backlogsByRegion().get(NEARBY).oldestAge())
        .isBetween(Duration.ofSeconds(35), Duration.ofSeconds(40));
  }

  @Test
  void shortExtentGetsAnExactLayoutAndStillCrossesTheLinkOnce() {
    growFor(3);
    length = writer.appendBytes(extentId, 1000);
    assertThat(getPrefixLength()).isPositive();

    writer.sealExtent(extentId, length);
    cluster.runUntil(() -> cluster.isAtHome(extentId), 6);

    Layout layout = cluster.getRow(extentId).getLocation().getPlacement().getLayout();
    assertThat(Placements.getPaddedLength(layout, length) - length).isLessThan(100);
    assertThat(DrainTest.countRequestedBytes(cluster)).isEqualTo(length);
    cluster.assertHealthyAfter(5);
    writer.assertAllReadable();
  }

  @Test
  void prefixIsReadableInAPartitionAndSurvivesTwoHomeLosses() {
    growFor(6);
    cluster.setDropFilter(DrainTest::crossesLink);
    cluster.health.setRegionReachable(NEARBY, false);
    List<Integer> nodeIds = listPrefixNodeIds();
    nodeIds.subList(0, 2).forEach(cluster::kill);
    cluster.runForSeconds(60);

    assertThat(getPrefixLength()).isGreaterThan(length / 2);
    writer.assertReadable(nodeIds.getLast(), extentId, 0, getPrefixLength());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prefixIsRepairedWhileItsNearbyRegionIsDown(boolean restartsWithEmptyDisk) {
    loseNearbyRegionBeforeTheSwap();

    for (int nodeId : listPrefixNodeIds().subList(0, 3)) {
      if (restartsWithEmptyDisk) {
        cluster.startEmpty(nodeId, SimulatedCluster.CAPACITY_BYTES);
      } else {
        cluster.kill(nodeId);
      }
      cluster.runForSeconds(45);
    }

    writer.assertReadable(listPrefixNodeIds().getLast(), extentId, 0, getPrefixLength());
    assertThat(cluster.isAtHome(extentId)).isFalse();
    cluster.setDropFilter(_ -> false);
    cluster.health.setRegionReachable(NEARBY, true);
    cluster.assertHealthyAfter(40);
    writer.assertAllReadable();
    assertThat(cluster.getRow(extentId).toString()).doesNotContain("prefix");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void degradedPrefixIsUnderReplicatedUntilItsRepair(boolean restartsWithEmptyDisk) {
    loseNearbyRegionBeforeTheSwap();
    cluster.setDropFilter(
        message ->
            DrainTest.crossesLink(message)
                || (message.body() instanceof CatalogRequest request && request.hasAcquireTask()));
    int nodeId = listPrefixNodeIds().getLast();
    if (restartsWithEmptyDisk) {
      cluster.startEmpty(nodeId, SimulatedCluster.CAPACITY_BYTES);
    } else {
      cluster.kill(nodeId);
    }
    cluster.runForSeconds(10);
    assertThat(cluster.getStatus().totals().orElseThrow().underReplicatedExtentCount()).isOne();

    cluster.setDropFilter(DrainTest::crossesLink);
    cluster.runForSeconds(90);

    assertThat(cluster.getStatus().totals().orElseThrow().underReplicatedExtentCount()).isZero();
  }

  @Test
  void repairedPrefixBecomesThePlacementOfALostRegion() {
    loseNearbyRegionBeforeTheSwap();
    List<Integer> nodeIds = listPrefixNodeIds();
    nodeIds.subList(0, 2).forEach(cluster::kill);
    cluster.runForSeconds(45);
    int prefixLength = getPrefixLength();
    nodeIds.subList(2, 4).forEach(cluster::kill);

    cluster.setState(node -> node.getRegion().equals(NEARBY), NodeState.NODE_STATE_REMOVED);

    cluster.runUntil(() -> cluster.isAtHome(extentId), 30);
    writer.assertReadable(nodeIds.getLast(), extentId, 0, prefixLength);
  }

  private void loseNearbyRegionBeforeTheSwap() {
    growFor(6);
    cluster.setDropFilter(message -> message.body() instanceof ReadRequest);
    writer.sealExtent(extentId, length);
    cluster.setDropFilter(DrainTest::crossesLink);
    cluster.health.setRegionReachable(NEARBY, false);
    cluster.runUntil(() -> !cluster.getRow(extentId).hasLease(), 120);
  }

  @Test
  void prefixOfAKilledWorkerDoesNotCrossTheLinkAgain() {
    growFor(10);
    cluster.kill(cluster.getRow(extentId).getLease().getWorkerNodeId());
    growFor(12);

    writer.sealExtent(extentId, length);
    cluster.assertHealthyAfter(40);

    assertThat((double) DrainTest.countRequestedBytes(cluster) / length).isLessThan(1.15);
    writer.assertAllReadable();
  }

  @Test
  void targetThatLostItsDiskBeforeTheSealPreventsTheSwap() {
    growFor(4);
    cluster.runForSeconds(3);
    TaskLease lease = cluster.getRow(extentId).getLease();
    int wipedNodeId =
        listPrefixNodeIds().stream()
            .filter(id -> id != lease.getWorkerNodeId())
            .findFirst()
            .orElseThrow();
    cluster.startEmpty(wipedNodeId, SimulatedCluster.CAPACITY_BYTES);

    length = getPrefixLength();
    writer.sealExtent(extentId, length);
    cluster.runUntil(() -> cluster.isAtHome(extentId), 20);

    assertThat(cluster.getRow(extentId).getLocation().getPlacement().getReplicasList())
        .doesNotContainAnyElementsOf(lease.getTargetsList());
  }

  @Test
  void lostRegionCostsOnlyTheBytesAfterThePrefix() {
    growFor(6);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(extentId, 0, length));
    IntStream.rangeClosed(11, 20).forEach(cluster::kill);
    cluster.runForSeconds(1);
    int prefixLength = getPrefixLength();
    Map<Long, Long> expectedOffsets = Map.of(extentId, (long) prefixLength);
    assertThat(
            cluster
                .scheduler
                .await(cluster.admin.findBytesAtRisk(Set.of(11, 12, 13)))
                .startOffsetsByExtentId())
        .isEqualTo(expectedOffsets);

    cluster.setState(node -> node.getRegion().equals(NEARBY), NodeState.NODE_STATE_REMOVED);
    cluster.runUntil(() -> cluster.isAtHome(extentId), 30);
    assertThat(cluster.scheduler.await(cluster.admin.findLostBytes()).startOffsetsByExtentId())
        .isEqualTo(expectedOffsets);

    // The rest is repaired and compacted like any home extent.
    var catalog =
        new ExtentCatalogClient(
            cluster.createRouter(cluster.getRpc(1)), cluster.view, cluster.random);
    cluster.scheduler.await(
        catalog.releaseRanges(List.of(SimulatedWriter.createFragment(extentId, 0, length / 2))));
    cluster.getNodeIds(extentId).stream().filter(id -> id != 1).limit(2).forEach(cluster::kill);
    cluster.runForSeconds(60);
    assertThat(cluster.getNodeIds(extentId)).allMatch(id -> cluster.getStorage(id) != null);
    assertThat(ExtentRows.getStoredBytes(cluster.getRow(extentId)))
        .isEqualTo(prefixLength - length / 2);
    writer.assertReadable(1, extentId, length / 2, prefixLength - length / 2);

    cluster.scheduler.await(
        catalog.releaseRanges(
            List.of(SimulatedWriter.createFragment(extentId, prefixLength, length))));
    assertThat(cluster.scheduler.await(cluster.admin.findLostBytes()).isEmpty()).isTrue();
  }

  @Test
  void recoveryCutsAStreamedExtentAtItsLastCommit() {
    growFor(6);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(extentId, 0, 1000));

    cluster.kill(20);
    cluster.assertHealthyAfter(60);

    assertThat(cluster.getStoredBytes(SimulatedCluster.HOME)).isLessThanOrEqualTo(3000);
    writer.assertReadable(1, extentId, 0, 1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesWithinThePrefixDoNotReducePendingBytes(boolean isSealed) {
    growFor(6);
    cluster.setDropFilter(message -> message.body() instanceof ReadRequest);
    growFor(2);
    writer.release(extentId, 0, getPrefixLength() + 1000L);
    if (isSealed) {
      writer.sealExtent(extentId, length);
    }

    assertThat(cluster.getStatus().backlogsByRegion().get(NEARBY).pendingBytes())
        .isEqualTo(length - getPrefixLength() - 1000L);
  }

  @Test
  void fsckReportsLostBytesAfterAnIntactPrefix() {
    growFor(6);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(extentId, 0, length));
    IntStream.rangeClosed(11, 20).forEach(cluster::kill);
    cluster.setState(node -> node.getRegion().equals(NEARBY), NodeState.NODE_STATE_REMOVED);
    cluster.runUntil(() -> cluster.isAtHome(extentId), 30);

    assertThat(cluster.runFsck().missingExtentCount()).isOne();
  }

  @Test
  void backlogGoesFirst() {
    cluster.setDropFilter(message -> message.body() instanceof ReadRequest);
    writer.writeExtent(1000, 14, 15, 16);
    cluster.runForSeconds(6);

    growFor(4);

    assertThat(cluster.getRow(extentId).hasLease()).isFalse();
  }

  private void growFor(int seconds) {
    for (int step = 0; step < 2 * seconds; step++) {
      var report =
          OpenExtentReport.newBuilder()
              .setExtentId(extentId)
              .setLength(length)
              .setBytesPerSecond(2 * APPEND_BYTES);
      writer.catalog.reportOpenExtents(List.of(report.build()));
      cluster.scheduler.runFor(Duration.ofMillis(500));
      length = writer.appendBytes(extentId, APPEND_BYTES);
    }
  }

  private int getPrefixLength() {
    return (int) Placements.getHomePrefixLength(cluster.getRow(extentId).getLocation());
  }

  private List<Integer> listPrefixNodeIds() {
    return cluster
        .getRow(extentId)
        .getLocation()
        .getHomePrefix()
        .getPlacement()
        .getReplicasList()
        .stream()
        .map(Replica::getNodeId)
        .toList();
  }
}

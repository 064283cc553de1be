package io.homeward.relocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.NodeState;
import io.homeward.relocation.inventory.InventoryReconciler;
import io.homeward.shard.api.ExtentRows;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import io.homeward.storage.testing.InMemoryDisk;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LossReportTest {
  private static final int EXTENT_BYTES = 300_000;
  private static final List<Integer> NODE_IDS = List.of(11, 12, 13);

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);

  @Test
  void reportsDeletedReplicasAsUnreadableUntilADiskReturns() {
    long extentId = writeHomeExtent();
    List<Integer> nodeIds = cluster.getNodeIds(extentId).subList(0, 3);
    InMemoryDisk returningDisk =
        cluster.getDisk(nodeIds.getFirst()).takeSnapshot(cluster.scheduler);

    nodeIds.forEach(this::wipeDisk);
    cluster.runForSeconds(10);

    assertThat(listLostExtentIds()).containsExactly(extentId);
    assertThat(getTotals().lostExtentCount()).isZero();
    assertThat(getTotals().unreadableExtentCount()).isOne();
    assertThat(cluster.runFsck().problems()).singleElement().asString().startsWith("unreadable:");
    assertThat(getTotals().underReplicatedExtentCount()).isZero();

    cluster.start(nodeIds.getFirst(), returningDisk, SimulatedCluster.CAPACITY_BYTES);
    cluster.assertHealthyAfter(40);
    assertThat(listLostExtentIds()).isEmpty();
    writer.assertAllReadable();
  }

  @Test
  void fsckCountsALossAsUnrecordedUntilItsKeysCanBeListed() {
    long extentId = writeHomeExtent();
    cluster.runForSeconds(60);
    for (var replica : ExtentRows.getPlacement(cluster.getRow(extentId)).getReplicasList()) {
      cluster.scheduler.await(
          new StorageClient(cluster.getRpc(replica.getNodeId()))
              .deleteReplicas(
                  replica.getNodeId(),
                  List.of(Placements.createKey(extentId, replica.getReplicaId()))));
    }

    assertThat(cluster.runFsck().unrecordedExtentCount()).isOne();
    assertThat(listLostExtentIds()).isEmpty();

    cluster.runForSeconds(30);
    assertThat(cluster.runFsck().unrecordedExtentCount()).isZero();
    assertThat(listLostExtentIds()).containsExactly(extentId);
  }

  @Test
  void reportsLossFromOneWipedAndTwoRemovedNodes() {
    long extentId = writeHomeExtent();
    List<Integer> nodeIds = cluster.getNodeIds(extentId);

    wipeDisk(nodeIds.get(0));
    nodeIds.subList(1, 3).forEach(cluster::kill);
    cluster.runForSeconds(20);
    assertThat(listLostExtentIds()).isEmpty();
    assertThat(getTotals().unavailableExtentCount()).isOne();
    assertThat(cluster.runFsck().unrecordedExtentCount()).isOne();

    cluster.setState(
        node -> nodeIds.subList(1, 3).contains(node.getId()), NodeState.NODE_STATE_REMOVED);
    cluster.runForSeconds(40);
    assertThat(listLostExtentIds()).containsExactly(extentId);
    assertThat(getTotals().unavailableExtentCount()).isZero();
  }

  @Test
  void differentBadBlocksAreNeverReportedAsLoss() {
    long extentId = writeHomeExtent();
    List<Integer> nodeIds = cluster.getNodeIds(extentId);
    for (int index = 0; index < 3; index++) {
      flipBit(nodeIds.get(index), index * 8192L + 100);
    }

    cluster.admin.checkConsistency(/* verifiesBlocks= */ true);
    for (int step = 0; step < 300; step++) {
      cluster.scheduler.runFor(Duration.ofMillis(50));
      assertThat(cluster.getRow(extentId).getUnreadable()).isFalse();
    }

    assertThat(cluster.getRow(extentId).getLocation().getEpoch()).isGreaterThan(2);
    cluster.assertHealthyAfter(20);
  }

  @Test
  void reportsTheSameBadBlockInTooManyReplicas() {
    long extentId = writeHomeExtent();
    cluster.getNodeIds(extentId).subList(0, 3).forEach(nodeId -> flipBit(nodeId, 100));

    cluster.runFsck();
    cluster.runForSeconds(20);

    assertThat(listLostExtentIds()).containsExactly(extentId);
  }

  @Test
  void removalRisksOnlyCommittedBytesThatNoRunningNodeConfirms() {
    cluster.health.setRegionReachable(SimulatedCluster.NEARBY, false);
    long sealedId = writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    long openId = writer.writeOpenExtent(EXTENT_BYTES, 11, 12, 13);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(openId, 0, 10));
    writer.writeOpenExtent(EXTENT_BYTES, 11, 12, 13);
    writer.writeExtent(EXTENT_BYTES, 11, 12, 14);

    cluster.kill(11);
    cluster.kill(12);
    assertThat(listExtentIdsAtRisk(11)).isEmpty();

    cluster.kill(13);
    assertThat(listExtentIdsAtRisk(11)).containsExactly(sealedId, openId);

    wipeDisk(13);
    assertThat(listExtentIdsAtRisk(11)).containsExactly(sealedId, openId);
  }

  @Test
  void unreadableNearbyExtentStaysPending() {
    cluster.health.setRegionReachable(SimulatedCluster.NEARBY, false);
    long extentId = writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    NODE_IDS.forEach(this::wipeDisk);
    cluster.health.setRegionReachable(SimulatedCluster.NEARBY, true);

    cluster.runUntil(() -> cluster.getRow(extentId).getUnreadable(), 60);

    assertThat(cluster.getStatus().backlogsByRegion().get(SimulatedCluster.NEARBY).pendingBytes())
        .isEqualTo(EXTENT_BYTES);
  }

  @Test
  void fsckReportsUnavailableOpenExtentOnlyWithCommittedBytes() {
    long extentId = writer.writeOpenExtent(EXTENT_BYTES, 11, 12, 13);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(extentId, 0, 10));
    writer.writeOpenExtent(EXTENT_BYTES, 11, 12, 13);

    NODE_IDS.forEach(cluster::kill);
    cluster.runForSeconds(5);

    assertThat(cluster.runFsck().missingExtentCount()).isOne();
  }

  @Test
  void aStartedNodeHasUncheckedShardsUntilItsInventoryEnds() {
    int nodeId = cluster.getNodeIds(writeHomeExtent()).getFirst();
    cluster.setDropFilter(message -> message.sourceNodeId() == nodeId);
    wipeDisk(nodeId);
    cluster.runForSeconds(1);
    assertThat(cluster.readGauge(nodeId, InventoryReconciler.UNCHECKED_GAUGE_NAME)).isPositive();

    cluster.setDropFilter(_ -> false);
    cluster.runUntil(
        () -> cluster.readGauge(nodeId, InventoryReconciler.UNCHECKED_GAUGE_NAME) == 0, 30);

    cluster.assertHealthyAfter(40);
  }

  @Test
  void fsckJudgesTheFilesOfAnOpenExtent() {
    long extentId = writer.writeOpenExtent(EXTENT_BYTES, 11, 12, 13);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(extentId, 0, EXTENT_BYTES));
    assertThat(cluster.runFsck().problems()).isEmpty();

    wipeDisk(11);
    assertThat(cluster.runFsck().underReplicatedExtentCount()).isOne();

    NODE_IDS.forEach(this::wipeDisk);
    assertThat(cluster.runFsck().missingExtentCount()).isOne();
    assertThat(cluster.getRow(extentId).getSealed()).isFalse();
  }

  @Test
  void lostExtentsBeyondTheSampleAreNotUnderReplicated() {
    writePendingExtentsOnDeadNodes();

    cluster.setState(node -> NODE_IDS.contains(node.getId()), NodeState.NODE_STATE_REMOVED);
    cluster.runForSeconds(20);

    assertThat(getTotals().lostExtentCount()).isEqualTo(1100);
    assertThat(getTotals().unreadableExtentCount()).isZero();
    assertThat(getTotals().underReplicatedExtentCount()).isZero();
  }

  @Test
  void marksCountsFromASample() {
    writePendingExtentsOnDeadNodes();

    assertThat(getTotals().isSampled()).isTrue();
    assertThat(getTotals().underReplicatedExtentCount()).isGreaterThanOrEqualTo(1100);
  }

  @Test
  void survivingReplicasOfLostExtentNeedNoEvacuation() {
    long extentId = writeHomeExtent();
    List<Integer> removedNodeIds = cluster.getNodeIds(extentId).subList(0, 3);

    cluster.setState(node -> removedNodeIds.contains(node.getId()), NodeState.NODE_STATE_REMOVED);
    cluster.runUntil(() -> cluster.getRow(extentId).getLost(), 20);

    assertThat(getTotals().replicaCountsByNodeId()).isEmpty();
  }

  @Test
  void countsThePendingAgeFromTheFirstWrite() {
    cluster.health.setRegionReachable(SimulatedCluster.NEARBY, false);
    long extentId = writer.writeOpenExtent(EXTENT_BYTES, NODE_IDS.toArray(Integer[]::new));

    cluster.runForSeconds(20);
    assertThat(getOldestAge()).isBetween(Duration.ofSeconds(20), Duration.ofSeconds(21));

    writer.sealExtent(extentId, EXTENT_BYTES);
    cluster.runForSeconds(5);
    assertThat(getOldestAge()).isBetween(Duration.ofSeconds(25), Duration.ofSeconds(27));
  }

  @Test
  void countsThePendingAgeFromTheFirstLiveByte() {
    cluster.health.setRegionReachable(SimulatedCluster.NEARBY, false);
    long extentId = writer.writeOpenExtent(1000, NODE_IDS.toArray(Integer[]::new));
    cluster.runForSeconds(15);
    writer.appendBytes(extentId, 1000);
    writer.release(extentId, 0, 1000);

    cluster.runForSeconds(35);

    assertThat(getOldestAge()).isBetween(Duration.ofSeconds(35), Duration.ofSeconds(37));
  }

  /** Writes more extents than the statistics examine per node. */
  private void writePendingExtentsOnDeadNodes() {
    cluster.health.setRegionReachable(SimulatedCluster.NEARBY, false);
    cluster.network.setDelay((_, _) -> Duration.ofMillis(1));
    for (int i = 0; i < 1100; i++) {
      writer.writeExtent(10, 11, 12, 13);
    }
    NODE_IDS.forEach(cluster::kill);
    cluster.runForSeconds(3);
  }

  private long writeHomeExtent() {
    long extentId = writer.writeExtent(EXTENT_BYTES, NODE_IDS.toArray(Integer[]::new));
    cluster.assertHealthyAfter(5);
    return extentId;
  }

  private void wipeDisk(int nodeId) {
    cluster.startEmpty(nodeId, SimulatedCluster.CAPACITY_BYTES);
  }

  private void flipBit(int nodeId, long position) {
    InMemoryDisk disk = cluster.getDisk(nodeId);
    disk.getFileNames().stream()
        .filter(name -> name.startsWith("replica-"))
        .forEach(name -> disk.flipBit(name, position));
  }

  private List<Long> listLostExtentIds() {
    return List.copyOf(cluster.scheduler.await(cluster.admin.findLostBytes()).getExtentIds());
  }

  private Set<Long> listExtentIdsAtRisk(int nodeId) {
    return cluster.scheduler.await(cluster.admin.findBytesAtRisk(Set.of(nodeId))).getExtentIds();
  }

  private ReplicationStatus.Totals getTotals() {
    return cluster.getStatus().totals().orElseThrow();
  }

  private Duration getOldestAge() {
    return cluster.getStatus().backlogsByRegion().get(SimulatedCluster.NEARBY).oldestAge();
  }
}

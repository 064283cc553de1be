package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.CAPACITY_BYTES;
import static io.homeward.relocation.SimulatedCluster.NEARBY;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.protocol.storage.Replica;
import io.homeward.storage.testing.InMemoryDisk;
import io.homeward.testkit.SimulatedNetwork.Message;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairTest {
  private static final int EXTENT_BYTES = 300_000;

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);

  @Test
  void rebuildsOnlyMissingFragmentsOnManyWorkers() {
    List<Long> extentIds = writeHomeExtents(30);
    List<Replica> survivors =
        extentIds.stream()
            .flatMap(id -> listReplicas(id).stream())
            .filter(replica -> replica.getNodeId() > 2)
            .toList();
    cluster.requests.clear();

    cluster.kill(1);
    cluster.kill(2);
    cluster.runForSeconds(4);

    assertThat(cluster.getStatus().totals().orElseThrow().underReplicatedExtentCount())
        .isPositive();
    cluster.assertHealthyAfter(35);
    assertThat(extentIds.stream().flatMap(id -> listReplicas(id).stream())).containsAll(survivors);
    assertThat(
            cluster.requests.stream()
                .filter(
                    each -> each.body() instanceof CatalogRequest call && call.hasCompleteTask())
                .map(Message::sourceNodeId)
                .distinct())
        .hasSizeGreaterThan(3);
    cluster.kill(3);
    cluster.kill(4);
    writer.assertAllReadable();
  }

  @Test
  void inventoryStatusAndRepairReadNoOldExtentFromDiskOnTheShardsLoop() {
    writeHomeExtents(60);
    cluster.runForSeconds(20);
    cluster.evictShardCaches();

    cluster.kill(1);
    cluster.runForSeconds(4);
    assertThat(cluster.getStatus().totals().orElseThrow().underReplicatedExtentCount())
        .isGreaterThan(30);
    cluster.assertHealthyAfter(35);

    assertThat(cluster.evictShardCaches()).as("headers, sessions and counters").isLessThan(10);
  }

  @Test
  void narrowsTheCodeWhenNoSpareNodeIsLeft() {
    long extentId = writeHomeExtents(1).getFirst();

    for (int i = 0; i < 3; i++) {
      cluster.kill(cluster.getNodeIds(extentId).getFirst());
      cluster.assertHealthyAfter(40);
    }

    assertThat(cluster.getNodeIds(extentId)).hasSize(7);
    writer.assertAllReadable();
  }

  @Test
  void briefRestartCausesNoRepair() {
    long extentId = writeHomeExtents(1).getFirst();
    List<Replica> expectedReplicas = listReplicas(extentId);
    int nodeId = expectedReplicas.getFirst().getNodeId();

    cluster.kill(nodeId);
    cluster.runForSeconds(15);
    cluster.start(nodeId, cluster.getDisk(nodeId), CAPACITY_BYTES);

    cluster.assertHealthyAfter(60);
    assertThat(listReplicas(extentId)).isEqualTo(expectedReplicas);
  }

  @Test
  void repairsNodeThatReturnsWithEmptyOrOldDisk() {
    long deletedId = writeHomeExtents(1).getFirst();
    int nodeId = cluster.getNodeIds(deletedId).getFirst();
    InMemoryDisk oldDisk = cluster.getDisk(nodeId).takeSnapshot(cluster.scheduler);
    writer.release(deletedId, 0, EXTENT_BYTES);
    List<Long> extentIds = writeHomeExtents(10);
    cluster.runForSeconds(30);

    cluster.start(nodeId, oldDisk, CAPACITY_BYTES);
    cluster.startEmpty(1 + nodeId % 10, CAPACITY_BYTES);

    cluster.assertHealthyAfter(5);
    extentIds.forEach(extentId -> writer.assertReadable(20, extentId, 0, EXTENT_BYTES));
  }

  @Test
  void replacesCorruptReplica() {
    long extentId = writeHomeExtents(1).getFirst();
    Replica corrupt = listReplicas(extentId).getFirst();
    InMemoryDisk disk = cluster.getDisk(corrupt.getNodeId());
    disk.getFileNames().stream()
        .filter(name -> name.startsWith("replica-"))
        .forEach(name -> disk.flipBit(name, 5000));

    writer.assertAllReadable();

    cluster.assertHealthyAfter(10);
    assertThat(listReplicas(extentId)).doesNotContain(corrupt);
  }

  @Test
  void repairsPendingExtentInItsOwnRegionWhileHomeIsFull() {
    IntStream.rangeClosed(1, 10).forEach(nodeId -> cluster.startEmpty(nodeId, 1 << 10));
    cluster.runForSeconds(1);
    long extentId = writer.writeExtent(EXTENT_BYTES, 11, 12, 13);

    cluster.kill(11);
    cluster.kill(12);
    cluster.runForSeconds(10);

    assertThat(cluster.getNodeIds(extentId)).hasSize(3).allMatch(nodeId -> nodeId >= 13);
    cluster.kill(13);
    writer.assertAllReadable();
  }

  @Test
  void repairOfLastCopyInterruptsSlowCopyHome() {
    cluster.setDropFilter(
        message -> message.body() instanceof ReadRequest && message.sourceNodeId() <= 10);
    long extentId = writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    cluster.runUntil(() -> cluster.getRow(extentId).hasLease(), 5);

    cluster.kill(11);
    cluster.kill(12);
    cluster.runForSeconds(10);

    assertThat(cluster.getNodeIds(extentId)).hasSize(3).allMatch(nodeId -> nodeId >= 13);
  }

  @Test
  void repairUsesTheHeadroomOfFullDisks() {
    IntStream.rangeClosed(1, 10).forEach(nodeId -> cluster.startEmpty(nodeId, 1 << 10));
    IntStream.rangeClosed(14, 19).forEach(cluster::kill);
    cluster.startEmpty(20, 4 << 20);
    var filler = new SimulatedWriter(cluster, 13);
    cluster.runForSeconds(1);
    filler.writeExtent(
        (int) cluster.getStorage(20).getDiskUsage().freeBytes() - 50_000, 12, 13, 20);
    long extentId = filler.writeExtent(EXTENT_BYTES, 11, 12, 13);

    cluster.kill(11);
    cluster.runForSeconds(10);

    assertThat(cluster.getNodeIds(extentId)).containsExactly(12, 13, 20);
  }

  @Test
  void commitOfOldBytesWaitsForRepairThatStartsAtOnce() {
    long extentId = writeHomeExtents(1).getFirst();
    var fragments = List.of(SimulatedWriter.createFragment(extentId, 0, 10));
    cluster.kill(cluster.getNodeIds(extentId).getFirst());
    cluster.runForSeconds(3);

    assertThat(
            cluster
                .scheduler
                .await(
                    writer.catalog.checkRedundancy(fragments, List.of(), /* requiresHome= */ false))
                .isSufficient())
        .isFalse();
    cluster.runForSeconds(1);
    assertThat(
            cluster
                .scheduler
                .await(
                    writer.catalog.checkRedundancy(fragments, List.of(), /* requiresHome= */ false))
                .isSufficient())
        .isTrue();
  }

  @Test
  void recoversOnlyCommittedRangesOfDeadGateway() {
    long usedId = writer.writeOpenExtent(EXTENT_BYTES, 11, 12, 13);
    long uncommittedId = writer.writeOpenExtent(EXTENT_BYTES, 11, 12, 13);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(usedId, 1000, 500));
    cluster.ownedFragments.add(SimulatedWriter.createFragment(usedId, 2001, 500));

    cluster.kill(20);

    cluster.assertHealthyAfter(45);
    assertThat(cluster.findRow(uncommittedId)).isEmpty();
    assertThat(cluster.getRow(usedId).getLocation().getPlacement().getPacking().getPackedLength())
        .isEqualTo(1000);
    writer.assertReadable(1, usedId, 1000, 500);
    writer.assertReadable(1, usedId, 2001, 500);
  }

  @Test
  void copiesOpenExtentWhileAShardBlocksItsRecovery() {
    long extentId = writer.writeOpenExtent(EXTENT_BYTES, 11, 12, 13);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(extentId, 0, EXTENT_BYTES));
    cluster.isFencingPossible = false;

    IntStream.of(20, 11, 12).forEach(cluster::kill);
    cluster.runForSeconds(30);
    assertThat(cluster.getRow(extentId).getSealed()).isFalse();
    cluster.kill(13);
    cluster.isFencingPossible = true;

    cluster.assertHealthyAfter(45);
    writer.assertReadable(1, extentId, 0, EXTENT_BYTES);
  }

  @Test
  void sessionSurvivesPartitionThatIsLongerThanItsTimeout() {
    cluster.health.setRegionReachable(NEARBY, false);
    cluster.setDropFilter(message -> message.sourceNodeId() == 20);
    cluster.runForSeconds(120);

    cluster.setDropFilter(_ -> false);
    cluster.health.setRegionReachable(NEARBY, true);

    writeHomeExtents(1);
  }

  private List<Long> writeHomeExtents(int count) {
    List<Long> extentIds =
        IntStream.range(0, count)
            .mapToObj(_ -> writer.writeExtent(EXTENT_BYTES, 11, 12, 13))
            .toList();
    cluster.assertHealthyAfter(5);
    return extentIds;
  }

  private List<Replica> listReplicas(long extentId) {
    return cluster.getRow(extentId).getLocation().getPlacement().getReplicasList();
  }
}

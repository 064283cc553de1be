package io.homeward.relocation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.OpenExtentReport;
import io.homeward.protocol.extents.ReportOpenExtents;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.relocation.placement.PlacementStore;
import io.homeward.shard.api.ExtentIds;
import io.homeward.storage.testing.InMemoryDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard resumes without the swap of an extent whose former replicas are deleted. */
class LostSwapTest {
  private static final List<Integer> HOME_NODE_IDS = IntStream.rangeClosed(1, 10).boxed().toList();

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);

  @ParameterizedTest(name = "length={0}, keepsLease={1}")
  @CsvSource({"10000,false", "10000,true", "1000000,false", "1000000,true"})
  void restoresACopyHome(int length, boolean keepsLease) {
    Runnable rollback = copyExtentHome(length, keepsLease);

    rollback.run();

    cluster.assertHealthyAfter(40);
    writer.assertAllReadable();
  }

  @Test
  void keepsTheTargetsOfALeaseThatExpiresBeforeTheRestore() {
    Runnable rollback = copyExtentHome(10_000, /* keepsLease= */ true);
    // The restore needs the answers of these nodes.
    List<Integer> sourceNodeIds = List.of(11, 12, 13);
    sourceNodeIds.forEach(cluster::kill);
    rollback.run();
    cluster.runForSeconds(60);

    sourceNodeIds.forEach(
        nodeId -> cluster.start(nodeId, cluster.getDisk(nodeId), SimulatedCluster.CAPACITY_BYTES));

    cluster.assertHealthyAfter(40);
    writer.assertAllReadable();
  }

  @Test
  void restoresAStreamOfWhichOnlyAPrefixIsKnown() {
    long extentId = writer.writeOpenExtent(2_000_000, 11, 12, 13);
    int length = 0;
    while (!cluster.getRow(extentId).getLocation().hasHomePrefix()) {
      length = writer.appendBytes(extentId, 200_000);
      assertThat(length).isLessThan(10_000_000);
      var report =
          OpenExtentReport.newBuilder()
              .setExtentId(extentId)
              .setLength(length)
              .setBytesPerSecond(400_000);
      cluster
          .createRouter(cluster.getRpc(20))
          .callCatalog(
              ExtentIds.getShardId(extentId),
              CatalogRequest.newBuilder()
                  .setReportOpenExtents(ReportOpenExtents.newBuilder().addExtents(report))
                  .build());
      cluster.scheduler.runFor(Duration.ofMillis(500));
    }
    writer.sealExtent(extentId, writer.appendBytes(extentId, 10_000_000 - length));
    Runnable rollback = cluster.prepareRollback();
    assertThat(cluster.isAtHome(extentId)).isFalse();
    cluster.assertHealthyAfter(10);

    rollback.run();

    cluster.assertHealthyAfter(40);
    writer.assertAllReadable();
  }

  @Test
  void restoresACompactionAndReleasesTheRangesThatItOmitted() {
    long extentId = writer.writeExtent(1_000_000, 11, 12, 13);
    cluster.assertHealthyAfter(10);
    Runnable rollback = cluster.prepareRollback();
    for (int offset = 0; offset < 1_000_000; offset += 10_000) {
      writer.release(extentId, offset, 5000);
    }
    cluster.assertHealthyAfter(300);

    rollback.run();

    cluster.assertHealthyAfter(40);
    assertThat(cluster.getRow(extentId).getReleasedBytes()).isEqualTo(500_000);
    writer.assertReadable(1, extentId, 995_000, 5000);
  }

  @Test
  void restoresACopyHomeAfterAStartWithoutItsDisks() {
    Runnable rollback = copyExtentHome(10_000);
    Map<Integer, InMemoryDisk> disksByNodeId = Maps.toMap(HOME_NODE_IDS, cluster::getDisk);
    disksByNodeId.forEach(
        (nodeId, disk) ->
            cluster.restartWithDiskFault(nodeId, disk, InMemoryDisk::deleteDirectory));
    rollback.run();
    cluster.runForSeconds(10);

    disksByNodeId.forEach(
        (nodeId, disk) -> cluster.start(nodeId, disk, SimulatedCluster.CAPACITY_BYTES));

    cluster.assertHealthyAfter(40);
    writer.assertAllReadable();
  }

  @Test
  void keepsAPlacementFromAfterTheResumeWhileItsDisksAreAbsent() {
    long extentId = writer.writeExtent(10_000, 11, 12, 13);
    cluster.assertHealthyAfter(10);
    int staleNodeId = cluster.getNodeIds(extentId).getFirst();
    cluster.prepareRollback().run();
    // Repairs replace the replicas one by one, and only the first node keeps its former one.
    cluster.kill(staleNodeId);
    for (int nodeId : cluster.getNodeIds(extentId).subList(1, 3)) {
      cluster.startEmpty(nodeId, SimulatedCluster.CAPACITY_BYTES);
      cluster.runForSeconds(60);
    }
    Map<Integer, InMemoryDisk> disksByNodeId =
        Maps.toMap(cluster.getNodeIds(extentId), cluster::getDisk);
    disksByNodeId.forEach(
        (nodeId, disk) ->
            cluster.restartWithDiskFault(nodeId, disk, InMemoryDisk::deleteDirectory));
    cluster.setDropFilter(message -> message.body() instanceof ReadRequest);
    cluster.start(staleNodeId, cluster.getDisk(staleNodeId), SimulatedCluster.CAPACITY_BYTES);
    cluster.runForSeconds(20);

    disksByNodeId.forEach(
        (nodeId, disk) -> cluster.start(nodeId, disk, SimulatedCluster.CAPACITY_BYTES));
    cluster.runForSeconds(20);
    cluster.startEmpty(staleNodeId, SimulatedCluster.CAPACITY_BYTES);
    cluster.setDropFilter(_ -> false);

    writer.assertAllReadable();
  }

  @Test
  void keepsReplicasWithoutARecordUntilTheOnlyRecordIsOffered() {
    Runnable rollback = copyExtentHome(1_000_000);
    List<Integer> holderNodeIds =
        HOME_NODE_IDS.stream()
            .filter(nodeId -> !cluster.getPlacementStore(nodeId).listNextKeys(1).join().isEmpty())
            .toList();
    holderNodeIds.stream()
        .skip(1)
        .map(cluster::getPlacementStore)
        .forEach(store -> store.deleteRecords(store.listNextKeys(10).join()).join());
    int nodeId = holderNodeIds.getFirst();
    cluster.kill(nodeId);
    rollback.run();
    cluster.runForSeconds(30);

    cluster.start(nodeId, cluster.getDisk(nodeId), SimulatedCluster.CAPACITY_BYTES);

    cluster.assertHealthyAfter(40);
    writer.assertAllReadable();
  }

  @Test
  void deletesReplicasWithoutARecordOnceTheirExtentIsReleased() {
    Runnable rollback = copyExtentHome(10_000);
    long extentId = 0;
    for (int nodeId : HOME_NODE_IDS) {
      PlacementStore store = cluster.getPlacementStore(nodeId);
      for (ReplicaKey key : store.listNextKeys(10).join()) {
        extentId = key.getExtentId();
        store.deleteRecords(List.of(key)).join();
      }
    }
    rollback.run();

    writer.release(extentId, 0, 10_000);

    cluster.assertHealthyAfter(40);
    assertThat(cluster.getStoredBytes(SimulatedCluster.HOME)).isZero();
  }

  /** Writes an extent, and returns the rollback of its swap. */
  private Runnable copyExtentHome(int length) {
    long extentId = writer.writeOpenExtent(length, 11, 12, 13);
    cluster.health.setRegionReachable(SimulatedCluster.NEARBY, false);
    writer.sealExtent(extentId, length);
    Runnable rollback = cluster.prepareRollback();
    cluster.health.setRegionReachable(SimulatedCluster.NEARBY, true);
    cluster.assertHealthyAfter(10);
    return rollback;
  }

  /** With {@code keepsLease}, the rollback restores a row that has the lease of the copy. */
  private Runnable copyExtentHome(int length, boolean keepsLease) {
    long extentId = writer.writeOpenExtent(length, 11, 12, 13);
    cluster.health.setRegionReachable(SimulatedCluster.NEARBY, false);
    writer.sealExtent(extentId, length);
    cluster.health.setRegionReachable(SimulatedCluster.NEARBY, true);
    cluster.runUntil(() -> cluster.getRow(extentId).hasLease() == keepsLease, 10);
    Runnable rollback = cluster.prepareRollback();
    assertThat(cluster.isAtHome(extentId)).isFalse();
    cluster.assertHealthyAfter(10);
    return rollback;
  }

  @Test
  void deletesARecordAfterItsReplica() {
    long extentId = writer.writeExtent(10_000, 11, 12, 13);
    cluster.assertHealthyAfter(10);
    PlacementStore store = cluster.getPlacementStore(cluster.getNodeIds(extentId).getFirst());
    assertThat(store.listNextKeys(10).join()).hasSize(1);

    writer.release(extentId, 0, 10_000);

    cluster.runUntil(() -> store.listNextKeys(10).join().isEmpty(), 60);
  }
}

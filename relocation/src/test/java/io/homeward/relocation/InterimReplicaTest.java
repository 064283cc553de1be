package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.CAPACITY_BYTES;
import static io.homeward.relocation.SimulatedCluster.NEARBY;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.extents.CreateInterimReplicaRequest;
import io.homeward.protocol.extents.OpenExtentReport;
import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.api.InterimReplicaIds;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import io.homeward.storage.testing.InMemoryDisk;
import io.homeward.testkit.SimulatedNetwork.Message;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas that a region writes while it is cut off from home, and their adoption. */
class InterimReplicaTest {
  private static final int EXTENT_BYTES = 12 * (64 << 10);
  private static final int LOSS_INTERVAL_SECONDS = 25;

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);

  InterimReplicaTest() {
    // The writer's node survives every test, so it must not receive replicas.
    cluster.setState(node -> node.getId() == 20, NodeState.NODE_STATE_DECOMMISSIONING);
    cluster.health.setRegionReachable(NEARBY, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void codedExtentSurvivesThreeSpacedLosses(boolean isSealed) {
    long extentId =
        writer.writeOpenExtent(
            Placements.createWriterLayout(4, 2), EXTENT_BYTES, 11, 12, 13, 14, 15, 16);
    if (isSealed) {
      writer.sealExtent(extentId, EXTENT_BYTES);
    }
    startPartition();

    killNodesInTurn(11, 15, 13);

    assertThat(listInterimNodeIds()).containsExactly(17, 18, 19);
    endPartition();
    if (!isSealed) {
      cluster.runForSeconds(10);
      writer.assertAllReadable();
      writer.sealExtent(extentId, EXTENT_BYTES);
    }
    cluster.assertHealthyAfter(30);
    writer.assertAllReadable();
  }

  @Test
  void interimReplicasAreRepairedToo() {
    writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    startPartition();
    killNodesInTurn(11, 12, 13);

    listInterimNodeIds().forEach(this::killNodesInTurn);

    assertThat(listInterimNodeIds()).hasSize(3);
    endPartition();
    cluster.assertHealthyAfter(30);
    writer.assertAllReadable();
  }

  @Test
  void openExtentOfDeadGatewaySurvives() {
    var deadWriter = new SimulatedWriter(cluster, 11);
    long extentId = deadWriter.writeOpenExtent(EXTENT_BYTES, 11, 12, 13);
    cluster.ownedFragments.add(SimulatedWriter.createFragment(extentId, 0, EXTENT_BYTES - 1000));
    startPartition();
    killNodesInTurn(11, 12, 13);

    endPartition();

    cluster.assertHealthyAfter(60);
    deadWriter.assertReadable(1, extentId, 0, EXTENT_BYTES - 1000);
  }

  @Test
  void nodesThatReturnEmptyAtOnceAreRepaired() {
    writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    startPartition();

    for (int nodeId = 11; nodeId <= 13; nodeId++) {
      cluster.startEmpty(nodeId, CAPACITY_BYTES);
      cluster.runForSeconds(LOSS_INTERVAL_SECONDS);
    }

    endPartition();
    cluster.assertHealthyAfter(30);
    writer.assertAllReadable();
  }

  @Test
  void corruptReplicaIsRepaired() {
    long extentId = writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    startPartition();
    cluster.runForSeconds(1);
    InMemoryDisk disk = cluster.getDisk(11);
    disk.getFileNames().stream()
        .filter(name -> name.startsWith("replica-"))
        .forEach(name -> disk.flipBit(name, 5000));
    writer.assertReadable(11, extentId, 0, EXTENT_BYTES);

    cluster.runForSeconds(LOSS_INTERVAL_SECONDS);

    assertThat(listInterimNodeIds()).hasSize(1);
  }

  @Test
  void placementsSurviveRestartOfTheWholeRegion() {
    writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    startPartition();
    cluster.runForSeconds(5);
    IntStream.rangeClosed(11, 19).forEach(this::restartNode);

    killNodesInTurn(11, 12, 13);

    assertThat(listInterimNodeIds()).hasSize(3);
  }

  @Test
  void unannouncedExtentIsProtectedAfterInventory() {
    // Release 0.2.0 announced no extent.
    writer.isAnnouncing = false;
    writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    assertThat(listStoredRecordKeys()).isEmpty();
    cluster.runForSeconds(20);
    startPartition();

    killNodesInTurn(11, 12, 13);

    assertThat(listInterimNodeIds()).hasSize(3);
  }

  @Test
  void adoptionReplacesFailedReplicasWithoutAnotherCopy() {
    long extentId = writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    startPartition();
    killNodesInTurn(11, 12, 13);
    List<Integer> expectedNodeIds = listInterimNodeIds();

    cluster.setDropFilter(_ -> false);
    cluster.runForSeconds(10);

    assertThat(cluster.getNodeIds(extentId)).containsExactlyInAnyOrderElementsOf(expectedNodeIds);
    assertThat(cluster.runFsck().problems()).isEmpty();
    writer.assertAllReadable();
  }

  @Test
  void adoptionRevivesExtentWhoseNodesWereRemoved() {
    long extentId = writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    startPartition();
    killNodesInTurn(11, 12, 13);
    removeNodes(11, 12, 13);
    cluster.runUntil(() -> cluster.getRow(extentId).getLost(), 10);

    endPartition();

    cluster.assertHealthyAfter(30);
    writer.assertAllReadable();
  }

  @Test
  void homePrefixIsNotPromotedOverInterimReplicas() {
    long extentId = writeExtentWithHomePrefix();
    killNodesInTurn(11, 12, 13);
    removeNodes(11, 12, 13);
    cluster.runForSeconds(30);

    endPartition();

    cluster.assertHealthyAfter(30);
    assertThat(cluster.getRow(extentId).getLostOffset()).isZero();
    writer.assertAllReadable();
  }

  @Test
  void homePrefixIsPromotedOnceTheRegionHasNoInterimReplica() {
    long extentId = writeExtentWithHomePrefix();
    IntStream.rangeClosed(11, 13).forEach(cluster::kill);
    removeNodes(11, 12, 13);

    endPartition();

    cluster.runUntil(() -> cluster.getRow(extentId).getLostOffset() > 0, 30);
    writer.assertReadable(1, extentId, 0, EXTENT_BYTES / 2);
  }

  @Test
  void interimReplicasReplaceDestroyedHomePrefix() {
    long extentId = writeExtentWithHomePrefix();
    cluster
        .getRow(extentId)
        .getLocation()
        .getHomePrefix()
        .getPlacement()
        .getReplicasList()
        .forEach(replica -> cluster.startEmpty(replica.getNodeId(), CAPACITY_BYTES));
    killNodesInTurn(11, 12, 13);

    endPartition();

    cluster.assertHealthyAfter(30);
    writer.assertAllReadable();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateOfferIsRejectedAndItsReplicaDeleted(boolean isReleased) {
    long extentId = writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    startPartition();
    killNodesInTurn(11);
    int holderNodeId = listInterimNodeIds().getFirst();
    cluster.kill(holderNodeId);
    endPartition();
    if (isReleased) {
      writer.release(extentId, 0, EXTENT_BYTES);
    }
    cluster.runForSeconds(40);

    restartNode(holderNodeId);
    restartNode(11);

    cluster.assertHealthyAfter(10);
    assertThat(listStoredRecordKeys()).isEmpty();
  }

  @Test
  void retiredInterimReplicaIsNotAdoptedAgain() {
    long extentId = writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    startPartition();
    killNodesInTurn(11);
    int holderNodeId = listInterimNodeIds().getFirst();
    cluster.setDropFilter(
        message -> DrainTest.crossesLink(message) && message.body() instanceof ReadRequest);
    cluster.runUntil(() -> cluster.getNodeIds(extentId).contains(holderNodeId), 10);
    cluster.health.setRegionReachable(NEARBY, true);
    killNodesInTurn(holderNodeId);

    restartNode(holderNodeId);
    cluster.runForSeconds(10);

    assertThat(cluster.getNodeIds(extentId)).hasSize(3).doesNotContain(holderNodeId);
    assertThat(listInterimNodeIds()).isEmpty();
  }

  @Test
  void partitionWithoutLossCopiesNothing() {
    writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    writer.writeOpenExtent(EXTENT_BYTES, 14, 15, 16);
    startPartition();

    cluster.runForSeconds(120);

    assertThat(countCopyRequests()).isZero();
  }

  @Test
  void nodeThatAloneLacksRouteHomeGetsNoReplicaWritten() {
    IntStream.range(0, 20).forEach(_ -> writer.writeExtent(1000, 11, 12, 13));
    cluster.setDropFilter(message -> DrainTest.crossesLink(message) && involvesNode(message, 11));
    cluster.health.setRegionReachable(NEARBY, true);
    cluster.requests.clear();

    // The extents go home, so node 11 finds that its peers have lost their replicas.
    cluster.runForSeconds(60);

    assertThat(countCopyRequests()).isBetween(1L, 150L);
    assertThat(cluster.requests)
        .noneMatch(
            message ->
                message.body() instanceof AppendRequest append
                    && InterimReplicaIds.isInterim(append.getReplicaId()));
  }

  @Test
  void isolatedNodeRequestsNoCopy() {
    writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    cluster.setDropFilter(
        message -> involvesNode(message, 11) && message.sourceNodeId() != message.targetNodeId());

    cluster.runForSeconds(60);

    assertThat(countCopyRequests()).isZero();
  }

  @Test
  void fullTargetsKeepNoPartialReplicaAndLimitTheAttempts() {
    IntStream.rangeClosed(14, 19).forEach(nodeId -> cluster.startEmpty(nodeId, 64 << 10));
    IntStream.range(0, 20).forEach(_ -> writer.writeExtent(100_000, 11, 12, 13));
    startPartition();

    killNodesInTurn(11);

    assertThat(countCopyRequests()).isBetween(1L, 60L);
    assertThat(listInterimNodeIds()).isEmpty();
  }

  /** Returns a sealed extent of which only the first part is home, in a running partition. */
  private long writeExtentWithHomePrefix() {
    cluster.health.setRegionReachable(NEARBY, true);
    long extentId = writer.writeOpenExtent(EXTENT_BYTES, 11, 12, 13);
    var report =
        OpenExtentReport.newBuilder()
            .setExtentId(extentId)
            .setLength(EXTENT_BYTES)
            .setBytesPerSecond(EXTENT_BYTES / 4);
    cluster.scheduler.await(writer.catalog.reportOpenExtents(List.of(report.build())));
    cluster.runUntil(() -> cluster.getRow(extentId).getLocation().hasHomePrefix(), 10);
    cluster.setDropFilter(message -> message.body() instanceof ReadRequest);
    cluster.health.setRegionReachable(NEARBY, false);
    writer.sealExtent(extentId, writer.appendBytes(extentId, EXTENT_BYTES));
    startPartition();
    return extentId;
  }

  private void startPartition() {
    cluster.setDropFilter(DrainTest::crossesLink);
  }

  private void endPartition() {
    cluster.setDropFilter(_ -> false);
    cluster.health.setRegionReachable(NEARBY, true);
  }

  private void killNodesInTurn(int... nodeIds) {
    for (int nodeId : nodeIds) {
      cluster.kill(nodeId);
      cluster.runForSeconds(LOSS_INTERVAL_SECONDS);
    }
  }

  private void restartNode(int nodeId) {
    cluster.start(nodeId, cluster.getDisk(nodeId), CAPACITY_BYTES);
  }

  private void removeNodes(Integer... nodeIds) {
    cluster.setState(node -> List.of(nodeIds).contains(node.getId()), NodeState.NODE_STATE_REMOVED);
  }

  private static boolean involvesNode(Message message, int nodeId) {
    return message.sourceNodeId() == nodeId || message.targetNodeId() == nodeId;
  }

  private long countCopyRequests() {
    return cluster.requests.stream()
        .filter(message -> message.body() instanceof CreateInterimReplicaRequest)
        .count();
  }

  /** Returns the node of each interim replica on a running node. */
  private List<Integer> listInterimNodeIds() {
    var storage = new StorageClient(cluster.getRpc(20));
    return IntStream.rangeClosed(11, 19)
        .filter(nodeId -> cluster.getStorage(nodeId) != null)
        .boxed()
        .flatMap(
            nodeId ->
                cluster
                    .scheduler
                    .await(storage.listReplicas(nodeId, ListReplicasRequest.getDefaultInstance()))
                    .getReplicasList()
                    .stream()
                    .filter(replica -> InterimReplicaIds.isInterim(replica.getKey().getReplicaId()))
                    .map(_ -> nodeId))
        .toList();
  }

  private List<ReplicaKey> listStoredRecordKeys() {
    return IntStream.rangeClosed(1, 20)
        .mapToObj(cluster::getPendingPlacementStore)
        .flatMap(store -> store.listNextKeys(Integer.MAX_VALUE).join().stream())
        .toList();
  }
}

package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.HOME;
import static io.homeward.relocation.SimulatedCluster.NEARBY;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.protocol.storage.ReadResponse;
import io.homeward.protocol.storage.ReconstructRequest;
import io.homeward.storage.Placements;
import io.homeward.testkit.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DrainTest {
  private static final int EXTENT_BYTES = 1_200_000;

  /** The message that a worker is about to send when it fails. */
  enum Step {
    READ,
    WRITE,
    SWAP;

    boolean matches(Message message) {
      return message.isRequest()
          && message.sourceNodeId() <= 10
          && switch (this) {
            case READ -> message.body() instanceof ReadRequest;
            case WRITE -> message.body() instanceof AppendRequest;
            case SWAP -> message.body() instanceof CatalogRequest call && call.hasCompleteTask();
          };
    }
  }

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);

  @Test
  void codesExtentAtHomeCrossingTheLinkOnceAndRemovesNearbyReplicas() {
    long extentId = writer.writeExtent(EXTENT_BYTES, 11, 12, 13);

    cluster.assertHealthyAfter(5);

    Layout layout = cluster.getRow(extentId).getLocation().getPlacement().getLayout();
    assertThat(List.of(layout.getDataCount(), layout.getParityCount())).containsExactly(6, 2);
    assertThat((double) cluster.getStoredBytes(HOME) / EXTENT_BYTES).isBetween(1.33, 1.4);
    assertThat(countRequestedBytes()).isEqualTo(EXTENT_BYTES);
    writer.assertAllReadable();
  }

  @Test
  void codedBacklogCrossesTheLinkOnceAfterTwoNearbyLosses() {
    int length = 20 * 65_536;
    cluster.health.setRegionReachable(NEARBY, false);
    for (int i = 0; i < 10; i++) {
      writer.sealExtent(
          writer.writeOpenExtent(
              Placements.createWriterLayout(4, 2), length, 11, 12, 13, 14, 15, 16),
          length);
    }
    // No spare node is left for a repair nearby, except the writer's.
    IntStream.of(11, 12, 17, 18, 19).forEach(cluster::kill);
    cluster.runForSeconds(3);

    cluster.health.setRegionReachable(NEARBY, true);
    cluster.assertHealthyAfter(10);

    assertThat(countRequestedBytes()).isEqualTo(10L * length);
    writer.assertAllReadable();
  }

  @Test
  void repairLetsACopyFinishThatEndsSoon() {
    int length = 16 << 20;
    cluster.network.setExtraDelay(
        message ->
            Duration.ofMillis(
                message.body() instanceof ReadResponse && crossesLink(message) ? 2500 : 0));
    long extentId = writer.writeExtent(length, 11, 12, 13);
    cluster.kill(11);
    cluster.kill(12);
    cluster.runForSeconds(1);
    TaskLease expectedLease = cluster.getRow(extentId).getLease();

    cluster.runForSeconds(7);
    assertThat(cluster.isAtHome(extentId)).isFalse();
    cluster.runUntil(() -> cluster.isAtHome(extentId), 20);

    assertThat(cluster.getRow(extentId).getLocation().getPlacement().getReplicasList())
        .isNotEmpty()
        .isEqualTo(expectedLease.getTargetsList());
  }

  @Test
  void codesExtentThatWasWrittenAtHome() {
    long extentId = writer.writeExtent(EXTENT_BYTES, 1, 2, 3);

    cluster.assertHealthyAfter(5);

    assertThat(cluster.getNodeIds(extentId)).hasSize(8);
    writer.assertAllReadable();
  }

  @Test
  void countsOpenAndSealedExtentsAsPendingAndUnreachableOnesAsUnknown() {
    cluster.health.setRegionReachable(NEARBY, false);
    writer.writeExtent(1000, 11, 12, 13);
    writer.writeOpenExtent(234, 14, 15, 16);

    assertThat(cluster.getStatus().backlogsByRegion().get(NEARBY).pendingBytes()).isEqualTo(1234);
    cluster.setDropFilter(DrainTest::crossesLink);
    assertThat(cluster.getStatus().backlogsByRegion()).containsOnlyKeys(HOME);
    assertThat(cluster.getStatus().knownBacklogsByRegion().get(NEARBY).pendingBytes())
        .isEqualTo(1000);
  }

  @Test
  void bytesPastTheirGracePeriodDoNotCrossTheLink() {
    cluster.health.setRegionReachable(NEARBY, false);
    long partlyReleasedId = writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    long fullyReleasedId = writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    writer.release(partlyReleasedId, 1000, EXTENT_BYTES - 1000);
    cluster.runForSeconds(21);
    writer.release(fullyReleasedId, 0, EXTENT_BYTES);

    cluster.health.setRegionReachable(NEARBY, true);
    cluster.assertHealthyAfter(25);

    assertThat(countRequestedBytes()).isEqualTo(1000);
    assertThat(cluster.findRow(fullyReleasedId)).isEmpty();
    writer.assertReadable(20, partlyReleasedId, 0, 1000);
  }

  @Test
  void newLeaderResumesBacklogOldestFirst() {
    cluster.health.setRegionReachable(NEARBY, false);
    List<Long> extentIds = writeSmallExtents(200);
    cluster.replaceLeaders();
    cluster.runForSeconds(1);
    cluster.health.setRegionReachable(NEARBY, true);

    cluster.runUntil(() -> cluster.getRow(extentIds.get(100)).hasLease(), 5);

    assertThat(extentIds.subList(0, 100))
        .allMatch(id -> cluster.getRow(id).hasLease() || cluster.isAtHome(id));
    cluster.assertHealthyAfter(10);
  }

  @Test
  void outageCausesNoTrafficThatGrowsWithTheBacklogAndEndsAtOnce() {
    cluster.health.setRegionReachable(NEARBY, false);
    List<Long> extentIds = writeSmallExtents(200);
    cluster.setDropFilter(DrainTest::crossesLink);
    cluster.requests.clear();

    cluster.runForSeconds(180);

    assertThat(cluster.requests).noneMatch(message -> message.body() instanceof ReadRequest);
    cluster.setDropFilter(_ -> false);
    cluster.health.setRegionReachable(NEARBY, true);
    cluster.runForSeconds(2);
    assertThat(extentIds).allMatch(cluster::isAtHome);
  }

  @Test
  void probesAtConstantRateWhileSourcesRefuseConnectionsUnnoticed() {
    cluster.health.setRegionReachable(NEARBY, false);
    writeSmallExtents(400);
    IntStream.of(11, 12, 13).forEach(cluster.network::removeNode);
    cluster.health.setRegionReachable(NEARBY, true);
    cluster.runForSeconds(10);
    cluster.requests.clear();

    cluster.runForSeconds(10);

    // Each of the 10 workers starts one task every 500 ms.
    assertThat(cluster.requests)
        .filteredOn(
            message -> message.body() instanceof CatalogRequest call && call.hasAcquireTask())
        .hasSizeBetween(1, 210);
  }

  @Test
  void unreadableExtentBlocksNoOther() {
    cluster.health.setRegionReachable(NEARBY, false);
    long unreadableId = writer.writeExtent(1000, 14, 15, 16);
    List<Long> extentIds = writeSmallExtents(5);
    IntStream.of(14, 15, 16).forEach(id -> cluster.startEmpty(id, SimulatedCluster.CAPACITY_BYTES));
    cluster.health.setRegionReachable(NEARBY, true);

    cluster.runForSeconds(5);

    assertThat(extentIds).allMatch(cluster::isAtHome);
    assertThat(cluster.isAtHome(unreadableId)).isFalse();
    assertThat(cluster.runFsck().missingExtentCount()).isEqualTo(1);
  }

  @Test
  void fullHomeRegionStopsTheDrainUntilNodesAreAdded() {
    IntStream.rangeClosed(1, 10).forEach(nodeId -> cluster.startEmpty(nodeId, 1 << 20));
    List<Long> extentIds =
        IntStream.range(0, 12).mapToObj(_ -> writer.writeExtent(EXTENT_BYTES, 11, 12, 13)).toList();
    cluster.runForSeconds(30);

    assertThat(extentIds).anyMatch(id -> !cluster.isAtHome(id));
    writer.assertAllReadable();
    IntStream.rangeClosed(21, 24).forEach(cluster::addHomeNode);
    cluster.assertHealthyAfter(30);
    writer.assertAllReadable();
  }

  @ParameterizedTest
  @EnumSource
  void anotherWorkerTakesOverFromKilledOne(Step step) {
    cluster.health.setRegionReachable(NEARBY, false);
    writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    int workerNodeId = runUntilWorkerReaches(step);

    cluster.kill(workerNodeId);

    cluster.assertHealthyAfter(60);
    writer.assertAllReadable();
  }

  @ParameterizedTest
  @EnumSource
  void workerThatWakesLateChangesNothing(Step step) {
    cluster.health.setRegionReachable(NEARBY, false);
    long extentId = writer.writeExtent(EXTENT_BYTES, 11, 12, 13);
    int workerNodeId = runUntilWorkerReaches(step);

    cluster.pause(workerNodeId, Duration.ofMinutes(2));
    cluster.runUntil(() -> cluster.isAtHome(extentId), 110);
    ExtentRow expectedRow = cluster.getRow(extentId);

    cluster.assertHealthyAfter(150);
    assertThat(cluster.getRow(extentId)).isEqualTo(expectedRow);
    writer.assertAllReadable();
  }

  @Test
  void keepsNearbyReplicasIfTargetsFailBeforeTheSwap() {
    cluster.health.setRegionReachable(NEARBY, false);
    long extentId = writer.writeExtent(1000, 11, 12, 13);
    int workerNodeId = runUntilWorkerReaches(Step.SWAP);

    cluster.getRow(extentId).getLease().getTargetsList().stream()
        .filter(target -> target.getNodeId() != workerNodeId)
        .forEach(target -> cluster.kill(target.getNodeId()));

    cluster.runUntil(() -> cluster.isAtHome(extentId), 20);
    assertThat(cluster.getNodeIds(extentId)).allMatch(nodeId -> cluster.getStorage(nodeId) != null);
  }

  @Test
  void inventoryDeletesReplicasThatADeposedLeaderLeft() {
    long extentId = writer.writeExtent(1000, 11, 12, 13);
    cluster.runUntil(() -> cluster.isAtHome(extentId), 5);

    cluster.replaceLeaders();

    cluster.assertHealthyAfter(20);
  }

  /** Loses the first message of {@code step}, and returns its sender. */
  private int runUntilWorkerReaches(Step step) {
    List<Integer> senderNodeIds = new ArrayList<>();
    cluster.setDropFilter(
        message ->
            senderNodeIds.isEmpty()
                && step.matches(message)
                && senderNodeIds.add(message.sourceNodeId()));
    cluster.health.setRegionReachable(NEARBY, true);
    cluster.runUntil(() -> !senderNodeIds.isEmpty(), 5);
    return senderNodeIds.getFirst();
  }

  private List<Long> writeSmallExtents(int count) {
    return IntStream.range(0, count).mapToObj(_ -> writer.writeExtent(1000, 11, 12, 13)).toList();
  }

  private long countRequestedBytes() {
    return countRequestedBytes(cluster);
  }

  static long countRequestedBytes(SimulatedCluster cluster) {
    return cluster.requests.stream()
        .filter(DrainTest::crossesLink)
        .mapToLong(
            message ->
                switch (message.body()) {
                  case ReadRequest read -> Placements.sumLengths(read.getRangesList());
                  case ReconstructRequest read -> Placements.sumLengths(read.getRangesList());
                  default -> 0;
                })
        .sum();
  }

  static boolean crossesLink(Message message) {
    return SimulatedCluster.isHome(message.sourceNodeId())
        != SimulatedCluster.isHome(message.targetNodeId());
  }
}

package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.NEARBY;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.extents.OpenExtentReport;
import io.homeward.protocol.extents.TaskHint;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.storage.CopyQueue;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One worker, which pulls across a link of limited rate in virtual time. */
class DrainWindowTest {
  private static final int WORKER_NODE_ID = 1;
  private static final int MEGABYTE = 1_000_000;

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);
  private final CopyQueue queue = cluster.getStorage(WORKER_NODE_ID).getCopier().getQueue(NEARBY);
  private long linkBusyUntilNanos;

  @BeforeEach
  void dropHintsToOtherWorkers() {
    cluster.setDropFilter(
        message -> message.body() instanceof TaskHint && message.targetNodeId() != WORKER_NODE_ID);
  }

  @Test
  void fillsTheLinkAlthoughReadsTakeFarLongerThanTheFastestOne() {
    long firstExtentId = writer.writeExtent(1000, 11, 12, 13);
    cluster.runUntil(() -> cluster.isAtHome(firstExtentId), 10);
    limitLink(25 * MEGABYTE, Duration.ofMillis(500));
    writeBacklog(8, 20 * MEGABYTE);

    cluster.runUntil(() -> queue.getInFlightBytes() > 0, 10);
    cluster.runForSeconds(3);
    long startBytes = queue.getSyncedBytes();
    cluster.runForSeconds(4);

    assertThat(queue.getSyncedBytes() - startBytes).isGreaterThan(95L * MEGABYTE);
  }

  @Test
  void windowGrowsWhileConnectionsAreCold() {
    limitLink(1000 * MEGABYTE, Duration.ofMillis(1300));
    writeBacklog(4, 20 * MEGABYTE);

    cluster.runForSeconds(4);

    assertThat(queue.getInFlightBytes()).isGreaterThan(30L * MEGABYTE);
  }

  @Test
  void windowFitsASlowerLinkOnceItsBytesHaveArrived() {
    limitLink(25 * MEGABYTE, Duration.ZERO);
    writeBacklog(8, 20 * MEGABYTE);
    cluster.runUntil(() -> queue.getWindowBytes() > 30 * MEGABYTE, 10);

    limitLink(MEGABYTE, Duration.ZERO);
    cluster.runForSeconds(60);

    assertThat(queue.getWindowBytes()).isLessThan(8L * MEGABYTE);
  }

  @Test
  void windowFollowsAHealedLinkWithinFourRoundTrips() {
    limitLink(MEGABYTE / 4, Duration.ZERO);
    writeBacklog(8, 20 * MEGABYTE);
    cluster.runUntil(() -> queue.getWindowBytes() < 2 * MEGABYTE && queue.getSyncedBytes() > 0, 60);

    limitLink(1000 * MEGABYTE, Duration.ZERO);
    cluster.runUntil(() -> queue.getWindowBytes() > 2 * MEGABYTE, 60);
    cluster.scheduler.runFor(Duration.ofMillis(600));

    assertThat(queue.getWindowBytes()).isGreaterThan(100L * MEGABYTE);
  }

  @Test
  void readsThatWaitAtABusySourceAreNotRepeated() {
    cluster.network.setExtraDelay(
        message ->
            Duration.ofSeconds(
                message.body() instanceof ReadRequest && message.targetNodeId() == 11 ? 3 : 0));
    long extentId = writer.writeExtent(20 * MEGABYTE, 11, 12, 13);

    cluster.runUntil(() -> cluster.isAtHome(extentId), 60);

    assertThat(DrainTest.countRequestedBytes(cluster)).isEqualTo(20L * MEGABYTE);
  }

  @Test
  void leasesOnlyTheExtentsThatFillTheWindowOfASlowLink() {
    limitLink(MEGABYTE, Duration.ZERO);
    List<Long> extentIds = writeBacklog(10, 5 * MEGABYTE);

    cluster.runForSeconds(20);

    assertThat(extentIds).filteredOn(cluster::isAtHome).hasSizeGreaterThan(1);
    assertThat(extentIds).filteredOn(id -> cluster.getRow(id).hasLease()).hasSizeBetween(1, 3);
  }

  @Test
  void idleStreamsDoNotBlockSealedExtents() {
    int length = 51 * MEGABYTE;
    for (int i = 0; i < 2; i++) {
      long extentId = writer.writeOpenExtent(length / 3, 11, 12, 13);
      writer.appendBytes(extentId, length / 3);
      writer.appendBytes(extentId, length / 3);
      var report =
          OpenExtentReport.newBuilder()
              .setExtentId(extentId)
              .setLength(length)
              .setBytesPerSecond(length);
      writer.catalog.reportOpenExtents(List.of(report.build()));
      cluster.runUntil(() -> cluster.getRow(extentId).getLocation().hasHomePrefix(), 10);
    }

    long sealedExtentId = writer.writeExtent(1000, 11, 12, 13);
    cluster.runForSeconds(5);

    assertThat(cluster.isAtHome(sealedExtentId)).isTrue();
  }

  private List<Long> writeBacklog(int extentCount, int length) {
    cluster.health.setRegionReachable(NEARBY, false);
    List<Long> extentIds =
        IntStream.range(0, extentCount)
            .mapToObj(_ -> writer.writeExtent(length, 11, 12, 13))
            .toList();
    cluster.health.setRegionReachable(NEARBY, true);
    return extentIds;
  }

  /** Serves the reads that cross the link one after the other. */
  private void limitLink(int bytesPerSecond, Duration extraLatency) {
    cluster.network.setExtraDelay(
        message -> {
          if (!(message.body() instanceof ReadRequest read && DrainTest.crossesLink(message))) {
            return Duration.ZERO;
          }
          long nowNanos = cluster.scheduler.getNanoTime();
          linkBusyUntilNanos =
              Math.max(nowNanos, linkBusyUntilNanos)
                  + Placements.sumLengths(read.getRangesList()) * 1_000_000_000 / bytesPerSecond;
          return extraLatency.plusNanos(linkBusyUntilNanos - nowNanos);
        });
  }
}

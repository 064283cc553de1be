package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.HOME;
import static io.homeward.relocation.SimulatedCluster.NEARBY;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Cancellable;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.testkit.SimulatedScheduler;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/**
 * A burst of 25 Gbps into a link of 10 Gbps and its drain, with node losses, in virtual time.
 * {@code benchmarks/simulated-burst.sh} runs a whole hour of it.
 */
class BurstSimulationTest {
  private static final Duration BURST_DURATION =
      Duration.ofSeconds(Long.getLong("burst.seconds", 40));
  private static final int NODES_PER_REGION = Integer.getInteger("burst.nodesPerRegion", 10);
  private static final int SHARD_COUNT = Integer.getInteger("burst.shardCount", 4);
  private static final int WRITERS_PER_NODE = 4;
  private static final long UPLOAD_BYTES_PER_SECOND = 25_000_000_000L / 8;
  private static final long LINK_BYTES_PER_SECOND = 10_000_000_000L / 8;
  private static final Duration REPORT_INTERVAL = BURST_DURATION.dividedBy(12);

  /** The pacer first finds the link's rate, and the last few extents cannot fill the link. */
  private static final Duration RAMP_DURATION = Duration.ofSeconds(10);

  /** A tree map's entry and the headers of two arrays. */
  private static final int HEAP_BYTES_PER_ROW = 80;

  private final BurstCluster cluster =
      new BurstCluster(
          Long.getLong("burst.seed", 1), NODES_PER_REGION, SHARD_COUNT, 8 * LINK_BYTES_PER_SECOND);
  private final SimulatedScheduler scheduler = cluster.scheduler;
  private final List<BurstWriter> writers = new ArrayList<>();

  /** How often the link's queue was found to be of each length, in milliseconds. */
  private final long[] queueSampleCounts = new long[1000];

  private long startNanos;
  private long uploadedBytes;
  private long reportedLinkBytes;

  @Test
  void drainsAtTheRateOfTheLinkDespiteNodeLosses() {
    startBurst();
    scheduleFault(0.3, () -> destroyNodes(NEARBY, 1));
    scheduleFault(0.6, () -> destroyNodes(HOME, 1));
    scheduleFault(0.8, () -> cluster.shards.forEach(SimulatedShard::replaceLeader));
    scheduleFault(1.5, () -> destroyNodes(NEARBY, 2));
    scheduler.scheduleRepeatedly(Duration.ofMillis(7), this::sampleQueue);

    for (int count = 1;
        printReport().pendingBytes() > 2 * getLinkBytes(REPORT_INTERVAL) || count <= 12;
        count++) {
      assertThat(count).as("intervals of %s", REPORT_INTERVAL).isLessThan(48);
      runUntil(REPORT_INTERVAL.multipliedBy(count));
    }
    while (getBacklog().pendingBytes() > 0) {
      assertThat(getElapsedTime()).isLessThan(BURST_DURATION.multipliedBy(4));
      scheduler.runFor(Duration.ofSeconds(1));
    }

    double payloadShare = (double) uploadedBytes / getLinkBytes(getElapsedTime());
    double linkBytesPerByte = (double) cluster.link.getSentBytes() / uploadedBytes;
    System.out.printf(
        "simulated: %.2f TB were home after %s, at %.1f%% of the link, with %.4f link bytes per"
            + " byte; the link's queue was below %d ms at the p99%n",
        uploadedBytes / 1e12,
        getElapsedTime(),
        100 * payloadShare,
        linkBytesPerByte,
        getP99QueueMillis());
    assertThat(uploadedBytes)
        .isGreaterThan((long) (0.99 * UPLOAD_BYTES_PER_SECOND * BURST_DURATION.toSeconds()));
    assertThat(uploadedBytes)
        .isGreaterThan((long) (0.95 * getLinkBytes(getElapsedTime().minus(RAMP_DURATION))));
    assertAllBytesAreHome();
  }

  private void startBurst() {
    for (int nodeId : cluster.listRunningNodeIds(NEARBY)) {
      for (int index = 0; index < WRITERS_PER_NODE; index++) {
        writers.add(new BurstWriter(cluster, nodeId, index));
      }
    }
    scheduler.runFor(Duration.ofSeconds(1));
    startNanos = scheduler.getNanoTime();
    Cancellable uploads = scheduler.scheduleRepeatedly(BurstWriter.STEP_INTERVAL, this::writeStep);
    scheduler.schedule(
        BURST_DURATION.plusMillis(1),
        () -> {
          uploads.cancel();
          writers.stream().filter(BurstWriter::isRunning).forEach(BurstWriter::sealAllExtents);
        });
  }

  /** The surviving gateways take over the load. Their shares vary, so that their seals do too. */
  private void writeStep() {
    writers.removeIf(writer -> !writer.isRunning());
    double[] weights = cluster.random.doubles(writers.size(), 0.2, 1).toArray();
    double bytesPerWeight =
        UPLOAD_BYTES_PER_SECOND
            * BurstWriter.STEP_INTERVAL.toMillis()
            / 1e3
            / Arrays.stream(weights).sum();
    for (int index = 0; index < weights.length; index++) {
      uploadedBytes += writers.get(index).writeBytes((long) (weights[index] * bytesPerWeight));
    }
  }

  private void scheduleFault(double burstFraction, Runnable fault) {
    scheduler.schedule(Duration.ofNanos((long) (BURST_DURATION.toNanos() * burstFraction)), fault);
  }

  private void destroyNodes(String region, int count) {
    for (int index = 0; index < count; index++) {
      List<Integer> nodeIds = cluster.listRunningNodeIds(region);
      int nodeId = nodeIds.get(cluster.random.nextInt(nodeIds.size()));
      System.out.printf(
          "destroying %s nodeId=%d with %.1f GB%n",
          region, nodeId, cluster.processes.get(nodeId).store().getDiskUsage().storedBytes() / 1e9);
      cluster.destroyNode(nodeId);
    }
  }

  private void assertAllBytesAreHome() {
    // Covers the repairs, the grace period of unused extents, and one inventory.
    scheduler.runFor(Duration.ofMinutes(2).plus(BURST_DURATION.dividedBy(10)));
    printReport();
    assertThat(scheduler.await(cluster.admin.checkConsistency(false)).problems()).isEmpty();
    assertThat(sumStores(NEARBY, store -> store.getDiskUsage().storedBytes())).isZero();
    assertThat(sumStores(HOME, store -> store.getDiskUsage().storedBytes()))
        .isEqualTo(3 * uploadedBytes);
  }

  private ReplicationStatus.Backlog printReport() {
    long linkBytes = cluster.link.getSentBytes() - reportedLinkBytes;
    reportedLinkBytes += linkBytes;
    System.gc();
    long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    Duration elapsedTime = getElapsedTime();
    ReplicationStatus status = scheduler.await(cluster.admin.getStatus());
    ReplicationStatus.Backlog backlog = status.backlogsByRegion().get(NEARBY);
    System.out.printf(
        "seconds=%d link=%.1f%% pending_gb=%.0f under_replicated=%d nearby_replicas=%d"
            + " home_replicas=%d heap_without_rows_mb=%.0f%n",
        elapsedTime.toSeconds(),
        100.0 * linkBytes / getLinkBytes(REPORT_INTERVAL),
        backlog.pendingBytes() / 1e9,
        status.totals().map(totals -> totals.underReplicatedExtentCount()).orElse(-1L),
        sumStores(NEARBY, LengthOnlyStore::getReplicaCount),
        sumStores(HOME, LengthOnlyStore::getReplicaCount),
        (heapBytes - countRowBytes()) / 1e6);
    return backlog;
  }

  private long countRowBytes() {
    long byteCount = 0;
    for (SimulatedShard shard : cluster.shards) {
      try (KeyValueCursor cursor = shard.getLocalState().openPrefixCursor(new byte[0])) {
        for (; cursor.isValid(); cursor.next()) {
          byteCount += HEAP_BYTES_PER_ROW + cursor.getKey().length + cursor.getValue().length;
        }
      }
    }
    return byteCount;
  }

  private void sampleQueue() {
    long millis = cluster.link.getQueueDelay().toMillis();
    queueSampleCounts[(int) Math.min(millis, queueSampleCounts.length - 1)]++;
  }

  private int getP99QueueMillis() {
    long remainingCount = Arrays.stream(queueSampleCounts).sum() * 99 / 100;
    int millis = 0;
    while (remainingCount > 0) {
      remainingCount -= queueSampleCounts[millis++];
    }
    return millis;
  }

  private long sumStores(String region, ToLongFunction<LengthOnlyStore> getValue) {
    return cluster.listRunningNodeIds(region).stream()
        .map(nodeId -> cluster.processes.get(nodeId).store())
        .mapToLong(getValue)
        .sum();
  }

  private ReplicationStatus.Backlog getBacklog() {
    return scheduler.await(cluster.admin.getStatus()).backlogsByRegion().get(NEARBY);
  }

  private void runUntil(Duration elapsedTime) {
    scheduler.runFor(elapsedTime.minus(getElapsedTime()));
  }

  private Duration getElapsedTime() {
    return Duration.ofNanos(scheduler.getNanoTime() - startNanos);
  }

  private static long getLinkBytes(Duration duration) {
    return LINK_BYTES_PER_SECOND / 1000 * duration.toMillis();
  }
}

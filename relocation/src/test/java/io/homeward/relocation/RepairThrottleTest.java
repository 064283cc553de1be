package io.homeward.relocation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.storage.Placements;
import io.homeward.testkit.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Repairs in virtual time, whose reads wait in one queue with those of clients. */
class RepairThrottleTest {
  private static final int EXTENT_COUNT = 6;
  private static final int EXTENT_BYTES = 24 << 20;
  private static final long DEVICE_BYTES_PER_SECOND = 200 << 20;
  private static final int CLIENT_READ_BYTES = 32 << 10;

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);
  private final List<Long> extentIds = new ArrayList<>();
  private final List<Double> clientDelayMillis = new ArrayList<>();
  private long busyUntilNanos;

  @Test
  void usesSpareCapacityWithoutDelayingClients() {
    startClients(0.2);
    cluster.kill(11);

    double usedShare = measureRepair();

    assertThat(Quantiles.percentiles().index(99).compute(clientDelayMillis)).isLessThan(10);
    assertThat(usedShare).isGreaterThan(0.4);
    writer.assertAllReadable();
  }

  @Test
  void repairsLastCopiesAtFullSpeed() {
    startClients(0.2);
    cluster.kill(11);
    cluster.kill(12);

    assertThat(measureRepair()).isGreaterThan(0.7);
  }

  @Test
  void finishesBesideClientsThatLeaveLittleCapacity() {
    startClients(0.9);
    cluster.kill(11);

    assertThat(measureRepair()).isGreaterThan(0.05);
  }

  @Test
  void runningRepairSpeedsUpAfterASecondLoss() {
    long extentId = writePendingExtents(1).getFirst();
    // At one unit per 0.3 s, the repair would take 14 s.
    cluster.network.setExtraDelay(
        message ->
            Duration.ofMillis(
                message.body() instanceof ReadRequest read && read.getRanges(0).getOffset() > 0
                    ? 200
                    : 0));
    cluster.kill(11);
    cluster.runUntil(() -> cluster.getRow(extentId).hasLease(), 10);
    cluster.runForSeconds(2);
    assertThat(cluster.getNodeIds(extentId)).contains(11);
    int workerNodeId = cluster.getRow(extentId).getLease().getWorkerNodeId();

    cluster.kill(workerNodeId == 12 ? 13 : 12);

    cluster.runUntil(() -> !cluster.getNodeIds(extentId).contains(11), 7);
  }

  /** Returns the share of the device that the repair has used. */
  private double measureRepair() {
    cluster.runUntil(() -> extentIds.stream().anyMatch(id -> cluster.getRow(id).hasLease()), 10);
    clientDelayMillis.clear();
    long startNanos = cluster.scheduler.getNanoTime();
    cluster.runUntil(
        () -> extentIds.stream().noneMatch(id -> cluster.getNodeIds(id).contains(11)), 60);
    double seconds = (cluster.scheduler.getNanoTime() - startNanos) / 1e9;
    return (double) EXTENT_COUNT * EXTENT_BYTES / seconds / DEVICE_BYTES_PER_SECOND;
  }

  /** The clients' reads take {@code share} of the device. */
  private void startClients(double share) {
    extentIds.addAll(writePendingExtents(EXTENT_COUNT));
    cluster.network.setExtraDelay(this::getDeviceDelay);
    cluster.scheduler.scheduleRepeatedly(
        Duration.ofNanos((long) (1e9 * CLIENT_READ_BYTES / DEVICE_BYTES_PER_SECOND / share)),
        () -> clientDelayMillis.add(enqueueRead(CLIENT_READ_BYTES).toNanos() / 1e6));
  }

  /** The home is full, so the extents stay on nodes 11 to 13. */
  private List<Long> writePendingExtents(int count) {
    IntStream.rangeClosed(1, 10).forEach(nodeId -> cluster.startEmpty(nodeId, 1 << 10));
    cluster.runForSeconds(1);
    return IntStream.range(0, count)
        .mapToObj(_ -> writer.writeExtent(EXTENT_BYTES, 11, 12, 13))
        .toList();
  }

  private Duration getDeviceDelay(Message message) {
    return message.body() instanceof ReadRequest read
        ? enqueueRead(Placements.sumLengths(read.getRangesList()))
        : Duration.ZERO;
  }

  private Duration enqueueRead(long byteCount) {
    long nowNanos = cluster.scheduler.getNanoTime();
    busyUntilNanos =
        Math.max(nowNanos, busyUntilNanos) + byteCount * 1_000_000_000 / DEVICE_BYTES_PER_SECOND;
    return Duration.ofNanos(busyUntilNanos - nowNanos);
  }
}

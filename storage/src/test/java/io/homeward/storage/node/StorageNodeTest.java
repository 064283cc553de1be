package io.homeward.storage.node;

import static io.homeward.protocol.storage.AppendStatus.APPEND_STATUS_CLOSED;
import static io.homeward.protocol.storage.AppendStatus.APPEND_STATUS_IO_ERROR;
import static io.homeward.protocol.storage.AppendStatus.APPEND_STATUS_NO_SPACE;
import static io.homeward.protocol.storage.AppendStatus.APPEND_STATUS_OK;
import static io.homeward.storage.Placements.REPLICATED;
import static io.homeward.storage.SimulatedStorageCluster.NEARBY_CLIENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.protocol.storage.AppendResponse;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ListReplicasResponse;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.protocol.storage.WritePurpose;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.storage.Placements;
import io.homeward.storage.SimulatedStorageCluster;
import io.homeward.storage.StorageClient;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.testing.InMemoryDisk;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StorageNodeTest {
  private static final int NODE = 11;
  private static final int SMALL_SIZE = 20_000;
  private static final int BATCH_SIZE = 120_000;
  private static final int LARGE_SIZE = 1_000_000;

  private final SimulatedStorageCluster cluster =
      new SimulatedStorageCluster(1, StorageSettings.DEFAULTS.withCapacityBytes(64 << 20));
  private final ExtentLocation extent = createExtent();

  private ExtentLocation createExtent() {
    return createExtent(cluster);
  }

  private static ExtentLocation createExtent(SimulatedStorageCluster cluster) {
    return SimulatedStorageCluster.withReplicas(
        cluster.createNearbyExtent(REPLICATED), List.of(cluster.createReplica(NODE, 0)));
  }

  private static ReplicaKey getKey(ExtentLocation extent) {
    return Placements.createKey(
        extent.getExtentId(), extent.getPlacement().getReplicas(0).getReplicaId());
  }

  private AppendStatus append(long offset, byte[] data) {
    return cluster.append(extent, offset, data).getFirst();
  }

  private ListReplicasResponse listReplicas(ListReplicasRequest.Builder request) {
    return cluster.scheduler.await(cluster.client.listReplicas(NODE, request.build()));
  }

  private List<ReplicaKey> listCorruptKeys() {
    return listReplicas(ListReplicasRequest.newBuilder().setOnlyCorrupt(true))
        .getReplicasList()
        .stream()
        .map(ReplicaInfo::getKey)
        .toList();
  }

  @Test
  void sharesSyncsBetweenSmallAppendsOfManyExtents() {
    List<CompletableFuture<List<AppendStatus>>> appends = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      appends.add(cluster.startAppend(createExtent(), 0, cluster.createBytes(1000)));
    }

    assertThat(cluster.scheduler.await(Futures.collectAll(appends)))
        .containsOnly(List.of(APPEND_STATUS_OK));
    assertThat(cluster.getDisk(NODE).getSyncCount()).isEqualTo(1);
  }

  @Test
  void journalsLongAppendOfSmallUpload() {
    byte[] data = cluster.createBytes(300_000);
    var options = new CallOptions(TrafficClass.SMALL_WRITE, Duration.ofSeconds(1));
    var other =
        cluster.client.append(createExtent(), 0, Unpooled.wrappedBuffer(data, 0, 10), options);

    cluster.scheduler.await(
        cluster.client.append(extent, 0, Unpooled.wrappedBuffer(data), options).getFirst());
    cluster.scheduler.await(other.getFirst());

    assertThat(cluster.getDisk(NODE).getSyncCount()).isEqualTo(1);
    cluster.restartAfterPowerLoss(NODE);
    assertThat(cluster.read(NEARBY_CLIENT, extent, 0, data.length)).isEqualTo(data);
  }

  @Test
  void writesLongAppendsAndHighRatesOnceOnAFastDisk() {
    var fastCluster =
        new SimulatedStorageCluster(1, StorageSettings.DEFAULTS.withJournalBytesPerSecond(1 << 20));
    fastCluster.startDirectWrites(NODE);

    assertThat(appendAndCheckFile(fastCluster, SMALL_SIZE)).isFalse();
    assertThat(appendAndCheckFile(fastCluster, LARGE_SIZE)).isTrue();
    assertThat(appendAndCheckFile(fastCluster, LARGE_SIZE)).isTrue();
    assertThat(appendAndCheckFile(fastCluster, BATCH_SIZE)).isTrue();
    fastCluster.scheduler.runFor(Duration.ofSeconds(3));
    assertThat(appendAndCheckFile(fastCluster, BATCH_SIZE)).isFalse();
  }

  @Test
  void journalsShorterAppendsUpToAHigherRate() {
    var fastCluster =
        new SimulatedStorageCluster(1, StorageSettings.DEFAULTS.withJournalBytesPerSecond(1 << 20));
    fastCluster.startDirectWrites(NODE);

    appendAndCheckFile(fastCluster, LARGE_SIZE);
    appendAndCheckFile(fastCluster, LARGE_SIZE);
    assertThat(appendAndCheckFile(fastCluster, SMALL_SIZE)).isFalse();
    for (int index = 0; index < 8; index++) {
      appendAndCheckFile(fastCluster, LARGE_SIZE);
    }
    assertThat(appendAndCheckFile(fastCluster, SMALL_SIZE)).isTrue();
  }

  @Test
  void writesShortAppendsOnceAtAHighRateAfterTheDiskWasSaturated() {
    var fastCluster =
        new SimulatedStorageCluster(1, StorageSettings.DEFAULTS.withJournalBytesPerSecond(1 << 20));
    fastCluster.startDirectWrites(NODE);
    InMemoryDisk disk = fastCluster.getDisk(NODE);

    disk.setLatency(Duration.ofMillis(20));
    appendAndCheckFile(fastCluster, SMALL_SIZE);
    assertThat(appendAtAHighRateAndCheckFile(fastCluster)).isFalse();

    for (int index = 0; index < 10; index++) {
      appendAndCheckFile(fastCluster, 100);
    }
    disk.setLatency(InMemoryDisk.FAST_LATENCY);
    fastCluster.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(appendAndCheckFile(fastCluster, SMALL_SIZE)).isFalse();
    assertThat(appendAtAHighRateAndCheckFile(fastCluster)).isTrue();

    fastCluster.scheduler.runFor(Duration.ofSeconds(6));
    assertThat(appendAtAHighRateAndCheckFile(fastCluster)).isFalse();
  }

  private static boolean appendAtAHighRateAndCheckFile(SimulatedStorageCluster cluster) {
    appendAndCheckFile(cluster, LARGE_SIZE);
    appendAndCheckFile(cluster, LARGE_SIZE);
    return appendAndCheckFile(cluster, SMALL_SIZE);
  }

  @Test
  void syncsADirectAppendOnce() {
    var fastCluster =
        new SimulatedStorageCluster(1, StorageSettings.DEFAULTS.withJournalBytesPerSecond(0));
    fastCluster.startDirectWrites(NODE);
    InMemoryDisk disk = fastCluster.getDisk(NODE);
    int syncCount = disk.getSyncCount();

    assertThat(appendAndCheckFile(fastCluster, SMALL_SIZE)).isTrue();

    assertThat(disk.getSyncCount()).isEqualTo(syncCount + 1);
  }

  @Test
  void writesALongQueueOfOneReplicaOnceOnAFastDisk() {
    cluster.startDirectWrites(NODE);
    byte[] data = cluster.createBytes(10 * SMALL_SIZE);
    InMemoryDisk disk = cluster.getDisk(NODE);
    long oldBytes = disk.getUsedBytes();
    ExtentLocation other = createExtent();
    List<CompletableFuture<List<AppendStatus>>> appends = new ArrayList<>();
    appends.add(cluster.startAppend(other, 0, new byte[SMALL_SIZE]));
    for (int offset = 0; offset < data.length; offset += SMALL_SIZE) {
      appends.add(
          cluster.startAppend(
              extent, offset, Arrays.copyOfRange(data, offset, offset + SMALL_SIZE)));
    }

    assertThat(cluster.scheduler.await(Futures.collectAll(appends)))
        .containsOnly(List.of(APPEND_STATUS_OK));
    assertThat(disk.getUsedBytes(getOpenFileName(extent))).isGreaterThan(data.length);
    assertThat(disk.getUsedBytes(getOpenFileName(other))).isZero();
    assertThat(disk.getUsedBytes() - oldBytes).isLessThan(2L * data.length);
    cluster.restartAfterPowerLoss(NODE);
    assertThat(cluster.read(NEARBY_CLIENT, extent, 0, data.length)).isEqualTo(data);
  }

  private static String getOpenFileName(ExtentLocation extent) {
    return new FileName.OpenReplica(ReplicaId.of(getKey(extent))).toString();
  }

  /** Appends a small upload to a new replica, and returns whether that went to its own file. */
  private static boolean appendAndCheckFile(SimulatedStorageCluster cluster, int size) {
    ExtentLocation target = createExtent(cluster);
    var options = new CallOptions(TrafficClass.SMALL_WRITE, Duration.ofSeconds(1));
    var data = Unpooled.wrappedBuffer(new byte[size]);
    var response =
        cluster.scheduler.await(cluster.client.append(target, 0, data, options).getFirst());
    assertThat(response.getStatus()).isEqualTo(APPEND_STATUS_OK);
    String fileName = new FileName.OpenReplica(ReplicaId.of(getKey(target))).toString();
    return cluster.getDisk(NODE).getUsedBytes(fileName) > size;
  }

  @Test
  void keepsUsingTheJournalOnASlowDiskWithSomeFastWrites() {
    InMemoryDisk disk = cluster.getDisk(NODE);
    for (int offset = 0; offset < 100; offset++) {
      disk.setLatency(offset % 10 == 0 ? InMemoryDisk.FAST_LATENCY : Duration.ofMillis(5));
      assertThat(append(offset, new byte[1])).isEqualTo(APPEND_STATUS_OK);
    }

    assertThat(appendAndCheckFile(cluster, 300_000)).isFalse();
  }

  @Test
  void slowsCopiesHomeOnlyWhileUploadsWaitForTheDisk() {
    var busyCluster = new SimulatedStorageCluster(1);
    ExtentLocation source = createExtent(busyCluster);
    ExtentLocation upload = createExtent(busyCluster);
    int length = (int) BackgroundThrottle.MIN_BYTES_PER_SECOND * 4;
    for (int offset = 0; offset < length; offset += 1 << 20) {
      busyCluster.append(source, offset, new byte[1 << 20]);
    }
    busyCluster.startDirectWrites(NODE);
    busyCluster.getDisk(NODE).setLatency(Duration.ofMillis(20));
    var uploadOffset = new AtomicLong();
    Cancellable uploads =
        busyCluster.scheduler.scheduleRepeatedly(
            Duration.ofMillis(10),
            () -> busyCluster.startAppend(upload, uploadOffset.getAndIncrement(), new byte[1]));
    busyCluster.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(measureCopy(busyCluster, source, length))
        .isBetween(Duration.ofMillis(3800), Duration.ofMillis(5000));

    uploads.cancel();
    busyCluster.scheduler.runFor(Duration.ofSeconds(3));
    assertThat(measureCopy(busyCluster, source, length)).isLessThan(Duration.ofSeconds(2));
  }

  /** Returns the virtual time of a copy to a home node. */
  private static Duration measureCopy(
      SimulatedStorageCluster cluster, ExtentLocation source, long length) {
    long startNanos = cluster.scheduler.getNanoTime();
    cluster.scheduler.await(
        cluster
            .getNode(1)
            .getCopier()
            .rebuildReplicas(
                source,
                length,
                List.of(cluster.createReplica(1, 0)),
                WritePurpose.WRITE_PURPOSE_RELOCATION));
    return Duration.ofNanos(cluster.scheduler.getNanoTime() - startNanos);
  }

  @Test
  void acknowledgesDuplicateAndRefusesGap() {
    byte[] data = cluster.createBytes(SMALL_SIZE);

    assertThat(append(0, data)).isEqualTo(APPEND_STATUS_OK);
    assertThat(append(0, data)).isEqualTo(APPEND_STATUS_OK);
    assertThat(append(SMALL_SIZE + 1, data)).isEqualTo(APPEND_STATUS_CLOSED);
    assertThat(listReplicas(ListReplicasRequest.newBuilder()).getReplicas(0).getLength())
        .isEqualTo(SMALL_SIZE);
  }

  @Test
  void refusesAppendToExtentOpenedBeforeRestart() {
    byte[] data = cluster.createBytes(SMALL_SIZE);
    append(0, data);

    cluster.restartAfterPowerLoss(NODE);
    assertThat(append(SMALL_SIZE, data)).isEqualTo(APPEND_STATUS_CLOSED);
    assertThat(cluster.read(NEARBY_CLIENT, extent, 0, SMALL_SIZE)).isEqualTo(data);

    cluster.restartWithEmptyDisk(NODE);
    assertThat(append(SMALL_SIZE, data)).isEqualTo(APPEND_STATUS_CLOSED);
  }

  @ParameterizedTest
  @ValueSource(ints = {SMALL_SIZE, LARGE_SIZE})
  void neverAcknowledgesFailedSync(int size) {
    byte[] data = cluster.createBytes(size);
    append(0, data);
    cluster.getDisk(NODE).setFailingWrites(true);

    assertThat(append(size, data)).isEqualTo(APPEND_STATUS_IO_ERROR);
    cluster.getDisk(NODE).setFailingWrites(false);
    assertThat(append(size, data)).isNotEqualTo(APPEND_STATUS_OK);
    assertThat(cluster.read(NEARBY_CLIENT, extent, 0, size)).isEqualTo(data);
  }

  @Test
  void keepsJournaledBytesWhileDeviceIsFull() {
    byte[] data = cluster.createBytes(SMALL_SIZE);
    append(0, data);
    cluster.getDisk(NODE).setDeviceSize(cluster.getDisk(NODE).getUsedBytes());

    assertThat(append(SMALL_SIZE, data)).isEqualTo(APPEND_STATUS_NO_SPACE);
    cluster.scheduler.runFor(Duration.ofMinutes(2));
    assertThat(cluster.read(NEARBY_CLIENT, extent, 0, SMALL_SIZE)).isEqualTo(data);
    cluster.restartAfterPowerLoss(NODE);
    assertThat(cluster.read(NEARBY_CLIENT, extent, 0, SMALL_SIZE)).isEqualTo(data);
  }

  @Test
  void keepsSpaceForSmallUploadsWhenLargeOnesFillTheDisk() {
    byte[] data = cluster.createBytes(LARGE_SIZE);
    long length = 0;
    while (append(length, data) == APPEND_STATUS_OK) {
      length += LARGE_SIZE;
    }

    AppendResponse refusal = appendToNewExtent(TrafficClass.WRITE, data);
    assertThat(refusal.getStatus()).isEqualTo(APPEND_STATUS_NO_SPACE);
    assertThat(refusal.getFillRatio()).isBetween(StorageClient.MAX_LARGE_UPLOAD_FILL_RATIO, 0.99f);
    assertThat(appendToNewExtent(TrafficClass.SMALL_WRITE, new byte[BATCH_SIZE]).getStatus())
        .isEqualTo(APPEND_STATUS_OK);
  }

  private AppendResponse appendToNewExtent(TrafficClass trafficClass, byte[] data) {
    var options = new CallOptions(trafficClass, Duration.ofSeconds(10));
    return cluster.scheduler.await(
        cluster.client.append(createExtent(), 0, Unpooled.wrappedBuffer(data), options).getFirst());
  }

  @Test
  void leavesHeadroomForMaintenanceAndRecoversSpaceAfterDeletion() {
    byte[] data = cluster.createBytes(LARGE_SIZE);
    long length = 0;
    while (append(length, data) == APPEND_STATUS_OK) {
      length += LARGE_SIZE;
    }
    assertThat(length).isBetween(45L << 20, 52L << 20);
    assertThat(cluster.append(createExtent(), 0, data)).containsOnly(APPEND_STATUS_NO_SPACE);

    assertThatThrownBy(() -> copyToSameNode(WritePurpose.WRITE_PURPOSE_RELOCATION))
        .hasMessageContaining("TARGET_FULL");
    copyToSameNode(WritePurpose.WRITE_PURPOSE_MAINTENANCE);

    cluster.scheduler.await(cluster.client.deleteReplicas(NODE, List.of(getKey(extent))));
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getNode(NODE).getDiskUsage().storedBytes()).isEqualTo(4L * LARGE_SIZE);
    assertThat(cluster.append(createExtent(), 0, data)).containsOnly(APPEND_STATUS_OK);
  }

  private void copyToSameNode(WritePurpose purpose) {
    cluster.scheduler.await(
        cluster
            .getNode(NODE)
            .getCopier()
            .rebuildReplicas(
                extent, 4L * LARGE_SIZE, List.of(cluster.createReplica(NODE, 0)), purpose));
  }

  @Test
  void erasesDeletedBytesFromJournal() {
    append(0, cluster.createBytes(SMALL_SIZE));

    cluster.scheduler.await(cluster.client.deleteReplicas(NODE, List.of(getKey(extent))));
    cluster.scheduler.runFor(Duration.ofSeconds(15));

    assertThat(cluster.getDisk(NODE).getFileNames()).containsExactly("format-1");
  }

  @Test
  void reusesFileOfDeletedReplicaWithoutExposingItsBytes() {
    List<ExtentLocation> deleted = List.of(createExtent(), createExtent());
    for (ExtentLocation old : deleted) {
      cluster.append(old, 0, cluster.createBytes(2_500_000));
      cluster.client.seal(old);
      cluster.scheduler.runFor(Duration.ofMillis(100));
      cluster.client.deleteReplicas(NODE, List.of(getKey(old)));
      cluster.scheduler.runFor(Duration.ofMillis(100));
      if (old.equals(deleted.getFirst())) {
        append(0, new byte[200_000]);
        assertThat(cluster.getDisk(NODE).getUsedBytes()).isBetween(2_500_000L, 2_600_000L);
        cluster.restartAfterPowerLoss(NODE);
      }
    }

    cluster.scheduler.runFor(Duration.ofSeconds(15));

    assertThat(cluster.read(NEARBY_CLIENT, extent, 0, 200_000)).isEqualTo(new byte[200_000]);
    assertThat(cluster.getDisk(NODE).getUsedBytes()).isBetween(200_000L, 210_000L);
  }

  @Test
  void sealsIdleReplica() {
    append(0, cluster.createBytes(SMALL_SIZE));

    cluster.scheduler.runFor(Duration.ofSeconds(70));

    assertThat(cluster.getReplicaFileName(NODE)).endsWith(Integer.toHexString(SMALL_SIZE));
    assertThat(append(SMALL_SIZE, new byte[1])).isEqualTo(APPEND_STATUS_CLOSED);
  }

  @Test
  void listsInventoryInPages() {
    List<ReplicaKey> expectedKeys = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      ExtentLocation written = createExtent();
      cluster.append(written, 0, new byte[1]);
      expectedKeys.add(getKey(written));
    }

    ListReplicasResponse first = listReplicas(ListReplicasRequest.newBuilder().setLimit(3));
    ListReplicasResponse second =
        listReplicas(ListReplicasRequest.newBuilder().setStartAfter(first.getReplicas(2).getKey()));

    assertThat(first.getHasMore()).isTrue();
    assertThat(first.getReplicasList())
        .map(ReplicaInfo::getKey)
        .isEqualTo(expectedKeys.subList(0, 3));
    assertThat(second.getHasMore()).isFalse();
    assertThat(second.getReplicasList())
        .map(ReplicaInfo::getKey)
        .isEqualTo(expectedKeys.subList(3, 5));
  }

  @Test
  void scrubberReportsFlippedBitAndIntactBlocksStayReadable() {
    byte[] data = cluster.createBytes(3 * LARGE_SIZE);
    append(0, data);
    cluster.client.seal(extent);
    cluster.scheduler.runFor(Duration.ofMinutes(2));
    assertThat(listCorruptKeys()).isEmpty();

    cluster.getDisk(NODE).flipBit(cluster.getReplicaFileName(NODE), 2_500_000);
    cluster.scheduler.runFor(Duration.ofMinutes(1));

    assertThat(listCorruptKeys()).containsExactly(getKey(extent));
    assertThat(cluster.read(NEARBY_CLIENT, extent, 0, LARGE_SIZE))
        .isEqualTo(Arrays.copyOf(data, LARGE_SIZE));
  }

  @Test
  void refusesNewerFormat() {
    var disk = new InMemoryDisk(cluster.scheduler, cluster.random);
    cluster.scheduler.await(disk.openWriter("new", Disk.WriteMode.SYNCED).finish(0, "format-2"));

    assertThatThrownBy(() -> cluster.restartFromSnapshot(NODE, disk))
        .hasMessageContaining("format version=2");
  }

  @ParameterizedTest
  @CsvSource({"list,0", "list,4096", "inspect,0", "inspect,4096"})
  void reportsASealedFileThatIsShorterThanItsNameAsCorrupt(String request, int fileSize) {
    ExtentLocation intact = createExtent();
    append(0, cluster.createBytes(SMALL_SIZE));
    cluster.client.seal(extent);
    cluster.scheduler.runFor(Duration.ofSeconds(20));
    String name = cluster.getReplicaFileName(NODE);
    cluster.append(intact, 0, cluster.createBytes(SMALL_SIZE));
    cluster.client.seal(intact);
    cluster.scheduler.runFor(Duration.ofSeconds(20));
    InMemoryDisk disk = cluster.getDisk(NODE).takeSnapshot(cluster.scheduler);
    cluster.scheduler.await(disk.openWriter(name, Disk.WriteMode.UNSYNCED).truncate(fileSize));

    cluster.restartFromSnapshot(NODE, disk);

    List<ReplicaInfo> replicas =
        request.equals("list")
            ? listReplicas(ListReplicasRequest.newBuilder()).getReplicasList()
            : cluster.scheduler.await(
                cluster.client.inspectReplicas(
                    NODE, List.of(getKey(extent), getKey(intact)), /* verify= */ false));
    assertThat(replicas).extracting(ReplicaInfo::getCorrupt).containsExactly(true, false);
  }
}

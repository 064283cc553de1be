package io.homeward.storage.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.homeward.cluster.view.DiskUsage;
import io.homeward.common.DirectMemoryLimit;
import io.homeward.common.Scheduler;
import io.homeward.common.WaitStage;
import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.AppendResponse;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ListReplicasResponse;
import io.homeward.protocol.storage.WritePurpose;
import io.homeward.storage.HeadroomShare;
import io.homeward.storage.StorageClient;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.disk.BlockFormat;
import io.homeward.storage.disk.Disk;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's replicas: admits appends, accounts for space, lists and deletes. */
final class ReplicaStore {
  private static final int MAX_OPEN_REPLICA_COUNT = 4096;
  private static final int MAX_PAGE_SIZE = 10_000;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final Disk disk;
  private final Scheduler scheduler;
  private final AppendTimes appendTimes = new AppendTimes();
  private final NavigableMap<ReplicaId, StoredReplica> replicas;
  private final Map<ReplicaId, StoredReplica> openReplicas = new LinkedHashMap<>();

  /** The replicas that need repair, which the inventory lists every few seconds. */
  private final NavigableMap<ReplicaId, StoredReplica> damagedReplicas = new TreeMap<>();

  private final SpaceReservations space;
  private final JournalPolicy journalPolicy;
  private final Journal journal;
  private final BackgroundThrottle backgroundThrottle;
  private final FilePool filePool;
  private final MeterRegistry meters;
  private final Counter appendedBytesCounter;
  private final Timer uploadSyncWait;
  private final long maxUnsyncedBytes = DirectMemoryLimit.UNSYNCED_APPENDS.getBytes();
  private long unsyncedBytes;
  private long sealedBytes;

  ReplicaStore(
      Disk disk,
      Scheduler scheduler,
      NavigableMap<ReplicaId, StoredReplica> replicas,
      long deviceFreeBytes,
      StorageSettings settings,
      MeterRegistry meters) {
    this.disk = disk;
    this.scheduler = scheduler;
    this.replicas = replicas;
    this.meters = meters;
    long usedBytes = 0;
    for (StoredReplica replica : replicas.values()) {
      replica.reservedBytes = BlockFormat.getFileSize(replica.getLength());
      usedBytes += replica.reservedBytes;
      sealedBytes += replica.sealedLength;
      updateDamagedReplicas(replica);
    }
    space = new SpaceReservations(settings.capacityBytes(), usedBytes, deviceFreeBytes);
    backgroundThrottle = new BackgroundThrottle(scheduler);
    journalPolicy = new JournalPolicy(settings);
    filePool = new FilePool(disk, scheduler, space, journalPolicy);
    journal =
        new Journal(
            disk,
            scheduler,
            journalPolicy,
            space.getJournalSegmentBytes(),
            settings.syncInterval(),
            meters);
    uploadSyncWait = WaitStage.REPLICA_SYNC.register(meters);
    appendedBytesCounter =
        Counter.builder("homeward.storage.appended.bytes")
            .description("Bytes appended to replicas")
            .register(meters);
    for (StoredReplica replica : replicas.values()) {
      if (replica.writer != null) {
        attachWriter(replica, replica.writer);
      }
    }
    disk.setLossListener(this::handleLostFile);
  }

  private void handleLostFile(String name, boolean isLost) {
    switch (FileName.parse(name)) {
      case FileName.OpenReplica(var id) -> markReplicaLost(id, isLost);
      case FileName.SealedReplica(var id, _) -> markReplicaLost(id, isLost);
      case FileName.JournalSegment _ -> journal.flushActiveSegment();
      default -> {}
    }
  }

  /** The inventory reports the replica as corrupt, and so has it repaired. */
  private void markReplicaLost(ReplicaId id, boolean isLost) {
    StoredReplica replica = replicas.get(id);
    if (replica != null) {
      replica.isOnLostDisk = isLost;
      updateDamagedReplicas(replica);
      if (replica.writer != null) {
        replica.writer.seal(AppendStatus.APPEND_STATUS_IO_ERROR);
      }
    }
  }

  void markReplicaCorrupt(StoredReplica replica) {
    replica.isCorrupt = true;
    updateDamagedReplicas(replica);
  }

  private void updateDamagedReplicas(StoredReplica replica) {
    if (replica.needsRepair()) {
      damagedReplicas.put(replica.id, replica);
    } else {
      damagedReplicas.remove(replica.id);
    }
  }

  SpaceReservations getSpace() {
    return space;
  }

  @Nullable StoredReplica findReplica(ReplicaId id) {
    scheduler.checkOwnership("the replicas");
    return replicas.get(id);
  }

  List<StoredReplica> listAllReplicas() {
    return List.copyOf(replicas.values());
  }

  int getReplicaCount() {
    return replicas.size();
  }

  DiskUsage getDiskUsage() {
    scheduler.checkOwnership("the replicas");
    long storedBytes = sealedBytes;
    for (StoredReplica replica : openReplicas.values()) {
      storedBytes += replica.getLength();
    }
    return new DiskUsage(
            space.getUploadCapacityBytes(), Math.max(0, space.getFreeBytes()), storedBytes)
        .withFaults(!disk.isWritable(), disk.listFaults());
  }

  /** Takes ownership of {@code data}. */
  CompletableFuture<AppendResponse> append(AppendRequest request, ByteBuf data) {
    return admitAppend(request, data)
        .thenApply(
            status -> {
              if (status != AppendStatus.APPEND_STATUS_OK) {
                String reason = status.name().toLowerCase(Locale.ROOT);
                Counter.builder("homeward.storage.refused.appends")
                    .description("Refused appends, by reason")
                    .tags("reason", reason)
                    .register(meters)
                    .increment();
              }
              // A refusal reads as full for its kind of append, even if a shorter one would fit.
              float fillRatio =
                  status == AppendStatus.APPEND_STATUS_NO_SPACE
                      ? Math.max(space.getFillRatio(), getMaxFillRatio(request))
                      : space.getFillRatio();
              return AppendResponse.newBuilder().setStatus(status).setFillRatio(fillRatio).build();
            });
  }

  private CompletableFuture<AppendStatus> admitAppend(AppendRequest request, ByteBuf data) {
    scheduler.checkOwnership("the replicas");
    var id = new ReplicaId(request.getExtentId(), request.getReplicaId());
    StoredReplica replica = openReplicas.get(id);
    if (replica == null && request.getOffset() == 0 && !replicas.containsKey(id)) {
      if (openReplicas.size() >= MAX_OPEN_REPLICA_COUNT) {
        return refuseAppend(data, AppendStatus.APPEND_STATUS_OVERLOADED);
      }
      replica = createReplica(id);
    }
    ReplicaWriter writer = replica == null ? null : replica.writer;
    if (replica == null || writer == null) {
      return refuseAppend(data, AppendStatus.APPEND_STATUS_CLOSED);
    }
    int byteCount = data.readableBytes();
    long endOffset = request.getOffset() + byteCount;
    if (request.getOffset() >= 0 && endOffset >= 0 && endOffset <= writer.getLength()) {
      if (byteCount == 0) {
        // A copy keeps the replica open while it waits for its next bytes.
        replica.lastAppendNanos = scheduler.getNanoTime();
      }
      data.release();
      return writer.getOutcome(endOffset);
    }
    AppendStatus refusal = writer.getRefusal();
    if (refusal != null || request.getOffset() != writer.getLength()) {
      return refuseAppend(data, refusal != null ? refusal : AppendStatus.APPEND_STATUS_CLOSED);
    }
    refusal = reserveResources(replica, request, byteCount);
    if (refusal != null) {
      writer.seal(refusal);
      return refuseAppend(data, refusal);
    }
    replica.lastAppendNanos = scheduler.getNanoTime();
    appendedBytesCounter.increment(byteCount);
    boolean isCopy =
        request.getFinalLength() > 0 || request.getPurpose() != WritePurpose.WRITE_PURPOSE_UPLOAD;
    if (!isCopy) {
      appendTimes.recordAppend(id, request.getOffset(), replica.lastAppendNanos);
    }
    boolean isMeasured = !isCopy && journalPolicy.hasFastDataDisk();
    long startNanos = replica.lastAppendNanos;
    CompletableFuture<AppendStatus> outcome =
        !isCopy && journalPolicy.routeAppend(byteCount, request.getIsSmall(), startNanos)
            ? writer.appendToJournal(data, journal)
            : writer.appendToFile(data);
    if (request.getFinalLength() > 0 && endOffset >= request.getFinalLength()) {
      writer.seal(AppendStatus.APPEND_STATUS_CLOSED);
    }
    unsyncedBytes += byteCount;
    return outcome.whenComplete(
        (status, _) -> {
          if (isMeasured) {
            long durationNanos = scheduler.getNanoTime() - startNanos;
            uploadSyncWait.record(durationNanos, NANOSECONDS);
            backgroundThrottle.recordUploadSync(byteCount, durationNanos);
          }
          if (status == AppendStatus.APPEND_STATUS_CLOSED) {
            // A discarded writer holds the bytes until its file operations have ended.
            writer.whenClosed().thenRun(() -> unsyncedBytes -= byteCount);
          } else {
            unsyncedBytes -= byteCount;
          }
        });
  }

  private static CompletableFuture<AppendStatus> refuseAppend(ByteBuf data, AppendStatus status) {
    data.release();
    return completedFuture(status);
  }

  /** Returns the reason for refusing the append, or null once its space is reserved. */
  private @Nullable AppendStatus reserveResources(
      StoredReplica replica, AppendRequest request, int byteCount) {
    // Copies leave a quarter of the buffer memory to uploads.
    boolean isUpload = request.getPurpose() == WritePurpose.WRITE_PURPOSE_UPLOAD;
    if (unsyncedBytes + byteCount > (isUpload ? maxUnsyncedBytes : maxUnsyncedBytes / 4 * 3)) {
      return AppendStatus.APPEND_STATUS_OVERLOADED;
    }
    long length = Math.max(request.getOffset() + byteCount, request.getFinalLength());
    long missingBytes = BlockFormat.getFileSize(length) - replica.reservedBytes;
    if (missingBytes > 0) {
      // Gateways learn the fill ratio from responses, so a burst reaches the node before they do.
      if (isUpload && space.getFillRatio() >= getMaxFillRatio(request)) {
        return AppendStatus.APPEND_STATUS_NO_SPACE;
      }
      boolean isReplacement =
          request.getFinalLength() > 0 && hasReplicaOfLength(request.getExtentId(), length);
      if (!space.tryReserve(missingBytes, HeadroomShare.of(request.getPurpose(), isReplacement))) {
        return AppendStatus.APPEND_STATUS_NO_SPACE;
      }
      replica.reservedBytes += missingBytes;
    }
    return null;
  }

  private static float getMaxFillRatio(AppendRequest request) {
    return request.getPurpose() == WritePurpose.WRITE_PURPOSE_UPLOAD && !request.getIsSmall()
        ? StorageClient.MAX_LARGE_UPLOAD_FILL_RATIO
        : 1;
  }

  BackgroundThrottle getBackgroundThrottle() {
    return backgroundThrottle;
  }

  AppendTimes getAppendTimes() {
    return appendTimes;
  }

  private boolean hasReplicaOfLength(long extentId, long minLength) {
    return replicas
        .subMap(new ReplicaId(extentId, 0), new ReplicaId(extentId + 1, 0))
        .values()
        .stream()
        .anyMatch(replica -> replica.getLength() >= minLength);
  }

  private StoredReplica createReplica(ReplicaId id) {
    var replica = new StoredReplica(id);
    replica.lastAppendNanos = scheduler.getNanoTime();
    replica.firstAppendNanos = OptionalLong.of(replica.lastAppendNanos);
    replicas.put(id, replica);
    Disk.FileWriter file = filePool.createFile(id);
    attachWriter(replica, new ReplicaWriter(id, file, scheduler, 0, Unpooled.EMPTY_BUFFER));
    return replica;
  }

  private void attachWriter(StoredReplica replica, ReplicaWriter writer) {
    replica.writer = writer;
    openReplicas.put(replica.id, replica);
    writer
        .whenClosed()
        .thenRun(
            () -> {
              replica.sealedLength = writer.getDurableLength();
              replica.writer = null;
              if (openReplicas.remove(replica.id, replica)) {
                sealedBytes += replica.sealedLength;
                setReservation(replica, BlockFormat.getFileSize(replica.sealedLength));
              } else {
                // It was deleted while open, and its file may have been sealed just before.
                deleteSealedFile(replica);
              }
            });
  }

  private void setReservation(StoredReplica replica, long bytes) {
    space.adjustUsedBytes(bytes - replica.reservedBytes);
    replica.reservedBytes = bytes;
  }

  void sealReplica(ReplicaId id) {
    scheduler.checkOwnership("the replicas");
    StoredReplica replica = openReplicas.get(id);
    if (replica != null && replica.writer != null) {
      replica.writer.seal(AppendStatus.APPEND_STATUS_CLOSED);
    }
  }

  /** Forgets the replica at once. Its space is free when the file is gone. */
  void deleteReplica(ReplicaId id) {
    scheduler.checkOwnership("the replicas");
    StoredReplica replica = replicas.remove(id);
    if (replica == null) {
      return;
    }
    damagedReplicas.remove(id);
    replica.extraFiles.forEach(name -> disk.delete(name.toString()));
    if (replica.writer == null) {
      sealedBytes -= replica.sealedLength;
      deleteSealedFile(replica);
    } else {
      openReplicas.remove(id);
      replica.writer.discard();
      filePool.releaseSurplusFile(id);
    }
  }

  private void deleteSealedFile(StoredReplica replica) {
    filePool
        .releaseFile(replica.getFile(disk).name(), BlockFormat.getFileSize(replica.sealedLength))
        .whenComplete((_, _) -> setReservation(replica, 0));
  }

  /**
   * Erases what journal segments and reused files keep of the replicas deleted by {@code nanos}.
   */
  StaleFiles eraseStaleFiles(long nanos) {
    scheduler.checkOwnership("the replicas");
    List<Long> byteCounts = filePool.eraseFilesFreedBy(nanos);
    int segmentCount = journal.eraseSegmentsCreatedBy(nanos);
    return new StaleFiles(
        byteCounts.size() + segmentCount + (int) disk.countOverdueDeletions(nanos),
        byteCounts.stream().mapToLong(Long::longValue).sum());
  }

  ListReplicasResponse listReplicas(ListReplicasRequest request) {
    scheduler.checkOwnership("the replicas");
    int limit =
        request.getLimit() > 0 ? Math.min(request.getLimit(), MAX_PAGE_SIZE) : MAX_PAGE_SIZE;
    NavigableMap<ReplicaId, StoredReplica> listed =
        request.getOnlyCorrupt() ? damagedReplicas : replicas;
    Map<ReplicaId, StoredReplica> remaining =
        request.hasStartAfter()
            ? listed.tailMap(ReplicaId.of(request.getStartAfter()), false)
            : listed;
    ListReplicasResponse.Builder page = ListReplicasResponse.newBuilder();
    for (StoredReplica replica : remaining.values()) {
      if (page.getReplicasCount() == limit) {
        return page.setHasMore(true).build();
      }
      page.addReplicas(replica.toInfo());
    }
    return page.build();
  }

  /** Seals idle replicas, expires old files and measures the device's free space. */
  void runPeriodicTasks() {
    long idleSinceNanos = scheduler.getNanoTime() - IDLE_TIMEOUT.toNanos();
    for (StoredReplica replica : List.copyOf(openReplicas.values())) {
      if (replica.lastAppendNanos - idleSinceNanos < 0) {
        sealReplica(replica.id);
      }
    }
    journal.expireSegments();
    filePool.trimExpiredFiles();
    disk.getUsableBytes()
        .thenAccept(bytes -> space.setDeviceFreeBytes(bytes - getUnwrittenBytes()));
  }

  /** Returns the space that is reserved, but that the device does not count yet. */
  private long getUnwrittenBytes() {
    long unwrittenBytes = 0;
    for (StoredReplica replica : openReplicas.values()) {
      if (replica.writer != null) {
        unwrittenBytes +=
            replica.reservedBytes - BlockFormat.getFileSize(replica.writer.getBufferOffset());
      }
    }
    return unwrittenBytes;
  }

  boolean hasDiskFault() {
    return !disk.listFaults().isEmpty();
  }
}

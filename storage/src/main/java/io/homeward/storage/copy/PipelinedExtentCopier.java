package io.homeward.storage.copy;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.common.DirectMemoryLimit;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Packing;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.WritePurpose;
import io.homeward.rpc.RpcClient;
import io.homeward.storage.CopyQueue;
import io.homeward.storage.CopySource;
import io.homeward.storage.ExtentCopier;
import io.homeward.storage.Placements;
import io.homeward.storage.ReplicaInspection;
import io.homeward.storage.StorageClient;
import io.homeward.storage.StorageException;
import io.homeward.storage.coding.StripeEncoder;
import io.homeward.storage.copy.Transfer.Unit;
import io.homeward.storage.disk.Buffers;
import io.homeward.storage.read.ClusterExtentReader;
import io.homeward.storage.read.PackedRanges;
import io.homeward.storage.read.ReadPriority;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Divides each copy into units, and queues them by the region that they are read from. */
public final class PipelinedExtentCopier implements ExtentCopier {
  private static final int READ_BYTES = 512 << 10;

  /** A read costs its source about six wake-ups at any length. */
  private static final int REWRITE_READ_BYTES = 1 << 20;

  /** More ranges would bloat every index lookup, so they go into the replicas instead. */
  private static final int MAX_INLINE_RANGE_COUNT = 16;

  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(5);

  private final RpcClient rpc;
  private final Scheduler scheduler;
  private final StorageClient client;
  private final ClusterExtentReader reader;
  private final Map<String, TransferQueue> queuesByRegion = new HashMap<>();

  public PipelinedExtentCopier(RpcClient rpc, ClusterExtentReader reader) {
    this.rpc = rpc;
    scheduler = rpc.getScheduler();
    client = new StorageClient(rpc);
    this.reader = reader;
  }

  @Override
  public CompletableFuture<Placement> copyExtent(
      CopySource source,
      List<ByteRange> liveRanges,
      Layout layout,
      List<Replica> targets,
      WritePurpose purpose) {
    checkArgument(
        !liveRanges.isEmpty(),
        "extentId=%s has no live ranges",
        source.getLocation().getExtentId());
    var ranges = new PackedRanges(liveRanges);
    long packedLength = ranges.getPackedLength();
    List<Unit> units = createRewriteUnits(source, ranges, layout, targets, REWRITE_READ_BYTES);

    Packing.Builder packing = Packing.newBuilder().setPackedLength(packedLength);
    if (ranges.getRangeCount() <= MAX_INLINE_RANGE_COUNT) {
      packing.addAllRanges(ranges.toLogical(0, packedLength));
    } else {
      byte[] rangeMap = ranges.encode();
      packing.setRangeMapSize(rangeMap.length);
      units.add(
          createRangeMapUnit(
              rangeMap.length, targets, () -> completedFuture(Unpooled.wrappedBuffer(rangeMap))));
    }
    Placement placement =
        Placement.newBuilder()
            .setLayout(layout)
            .addAllReplicas(targets)
            .setPacking(packing)
            .build();
    var result = new CompletableFuture<Placement>();
    runTransfer(source.getLocation(), targets, purpose, units, result, placement);
    return result;
  }

  @Override
  public CompletableFuture<Void> extendCopy(CopySource source, ByteRange range, Placement target) {
    Layout layout = target.getLayout();
    List<Replica> targets = target.getReplicasList();
    // A stream's stripes are short, and each append costs a sync, so a unit takes several.
    int unitBytes = READ_BYTES * Placements.getRequiredReplicaCount(layout);
    List<Unit> units =
        createRewriteUnits(source, new PackedRanges(List.of(range)), layout, targets, unitBytes);
    var result = new CompletableFuture<Void>();
    runTransfer(
        source.getLocation(),
        Transfer.createExtension(
            client,
            source.getLocation().getExtentId(),
            targets,
            Placements.getReplicaLength(layout, range.getOffset()),
            units),
        result,
        null);
    return result;
  }

  @Override
  public CompletableFuture<Void> finishCopy(long extentId, Placement target, long length) {
    var copy = ExtentLocation.newBuilder().setExtentId(extentId).setPlacement(target).build();
    client.seal(copy);
    var inspection = new ReplicaInspection();
    target.getReplicasList().forEach(replica -> inspection.addReplica(extentId, replica));
    return inspection
        .run(rpc, INSPECTION_TIMEOUT)
        .thenRun(
            () -> {
              for (Replica replica : target.getReplicasList()) {
                if (!inspection.isComplete(copy, replica, length)) {
                  throw new StorageException(
                      StorageException.Reason.TARGET_FAILED,
                      replica.getNodeId(),
                      "nodeId=%d has not confirmed length=%d of extentId=%d"
                          .formatted(replica.getNodeId(), length, extentId));
                }
              }
            });
  }

  @Override
  public CopyQueue getQueue(String sourceRegion) {
    return getTransferQueue(sourceRegion);
  }

  private TransferQueue getTransferQueue(String sourceRegion) {
    return queuesByRegion.computeIfAbsent(
        sourceRegion, _ -> new TransferQueue(scheduler, this::getMaxWindowBytes));
  }

  /** The regions with running transfers share one limit. */
  private long getMaxWindowBytes() {
    long activeQueueCount =
        queuesByRegion.values().stream().filter(TransferQueue::hasTransfers).count();
    return DirectMemoryLimit.COPY_WINDOW.getBytes() / Math.max(1, activeQueueCount);
  }

  private List<Unit> createRewriteUnits(
      CopySource source,
      PackedRanges ranges,
      Layout layout,
      List<Replica> targets,
      int minUnitBytes) {
    long unitBytes = Placements.getPaddedLength(layout, minUnitBytes);
    List<Unit> units = new ArrayList<>();
    for (long offset = 0; offset < ranges.getPackedLength(); offset += unitBytes) {
      long startOffset = offset;
      long endOffset = Math.min(ranges.getPackedLength(), offset + unitBytes);
      units.add(
          new Unit(
              endOffset - startOffset,
              (int) Placements.getReplicaLength(layout, endOffset - startOffset),
              () ->
                  readPackedBytes(source, ranges, startOffset, endOffset)
                      .thenApply(data -> StripeEncoder.encode(layout, data))
                      .thenApply(buffers -> distribute(buffers, targets, Replica::getCodeIndex))));
    }
    return units;
  }

  private CompletableFuture<ByteBuf> readPackedBytes(
      CopySource source, PackedRanges ranges, long startOffset, long endOffset) {
    // A coded source divides each read among its nodes.
    int maxReadBytes =
        REWRITE_READ_BYTES
            * (Placements.isCoded(source.getLocation().getPlacement().getLayout()) ? 2 : 1);
    long readBytes =
        Math.ceilDiv(endOffset - startOffset, Math.ceilDiv(endOffset - startOffset, maxReadBytes));
    List<CompletableFuture<ByteBuf>> parts = new ArrayList<>();
    for (long offset = startOffset; offset < endOffset; offset += readBytes) {
      List<ByteRange> logical = ranges.toLogical(offset, Math.min(endOffset, offset + readBytes));
      parts.add(readRanges(source, logical));
    }
    return Buffers.collectAll(parts).thenApply(Buffers::concatenate);
  }

  /** Repeats a failed read if the source's replicas have changed since it started. */
  private CompletableFuture<ByteBuf> readRanges(CopySource source, List<ByteRange> ranges) {
    ExtentLocation location = source.getLocation();
    return reader
        .readRanges(location, ranges, ReadPriority.BACKGROUND)
        .exceptionallyCompose(
            failure ->
                source.getLocation().getEpoch() == location.getEpoch()
                    ? CompletableFuture.failedFuture(failure)
                    : readRanges(source, ranges));
  }

  @Override
  public CompletableFuture<Void> rebuildReplicas(
      ExtentLocation source,
      long liveEndOffset,
      List<Replica> targets,
      WritePurpose purpose,
      BooleanSupplier isThrottled) {
    Placement placement = source.getPlacement();
    long length = placement.hasPacking() ? placement.getPacking().getPackedLength() : liveEndOffset;
    List<Unit> units =
        createRebuildUnits(
            source, Placements.getReplicaLength(placement.getLayout(), length), targets);
    int rangeMapSize = placement.getPacking().getRangeMapSize();
    if (rangeMapSize > 0) {
      units.add(
          createRangeMapUnit(
              rangeMapSize,
              targets,
              () -> reader.getPlacementReader().readRangeMap(source, ReadPriority.BACKGROUND)));
    }
    var result = new CompletableFuture<Void>();
    Transfer transfer = Transfer.createCopy(client, source.getExtentId(), targets, purpose, units);
    runTransfer(source, transfer.throttleWhile(isThrottled), result, null);
    return result;
  }

  @Override
  public CompletableFuture<Long> copyOpenPrefix(ExtentLocation source, List<Replica> targets) {
    Layout layout = source.getPlacement().getLayout();
    var result = new CompletableFuture<Long>();
    new OpenPrefixProbe(client, scheduler, source)
        .findReplicaLength()
        .thenAccept(
            replicaLength ->
                runTransfer(
                    source,
                    targets,
                    WritePurpose.WRITE_PURPOSE_MAINTENANCE,
                    createRebuildUnits(source, replicaLength, targets),
                    result,
                    replicaLength * Placements.getRequiredReplicaCount(layout)))
        .exceptionally(
            failure -> {
              result.completeExceptionally(failure);
              return null;
            });
    return result;
  }

  private List<Unit> createRebuildUnits(
      ExtentLocation source, long replicaLength, List<Replica> targets) {
    List<Integer> codeIndexes = targets.stream().map(Replica::getCodeIndex).distinct().toList();
    int inputCount =
        codeIndexes.size() * Placements.getRequiredReplicaCount(source.getPlacement().getLayout());
    List<Unit> units = new ArrayList<>();
    for (long offset = 0; offset < replicaLength; offset += READ_BYTES) {
      int length = (int) Math.min(READ_BYTES, replicaLength - offset);
      List<ByteRange> ranges = List.of(Placements.createRange(offset, length));
      units.add(
          new Unit(
              (long) length * inputCount,
              length,
              () ->
                  readCodeIndexes(source, codeIndexes, ranges)
                      .thenApply(
                          buffers ->
                              distribute(
                                  buffers,
                                  targets,
                                  target -> codeIndexes.indexOf(target.getCodeIndex())))));
    }
    return units;
  }

  private CompletableFuture<List<ByteBuf>> readCodeIndexes(
      ExtentLocation source, List<Integer> codeIndexes, List<ByteRange> ranges) {
    List<CompletableFuture<ByteBuf>> reads = new ArrayList<>();
    for (int codeIndex : codeIndexes) {
      reads.add(
          reader
              .getPlacementReader()
              .readCodeIndex(source, codeIndex, ranges, ReadPriority.BACKGROUND));
    }
    return Buffers.collectAll(reads);
  }

  private static Unit createRangeMapUnit(
      int size, List<Replica> targets, Supplier<CompletableFuture<ByteBuf>> read) {
    return new Unit(
        size, size, () -> read.get().thenApply(data -> distribute(List.of(data), targets, _ -> 0)));
  }

  /** Returns each target's own view of one of {@code buffers}, and takes ownership of those. */
  private static List<ByteBuf> distribute(
      List<ByteBuf> buffers, List<Replica> targets, Function<Replica, Integer> getBufferIndex) {
    List<ByteBuf> views =
        targets.stream()
            .map(target -> buffers.get(getBufferIndex.apply(target)).retainedDuplicate())
            .toList();
    buffers.forEach(ByteBuf::release);
    return views;
  }

  /** Completes {@code result} with {@code value} on success, and stops if it is cancelled. */
  private <T> void runTransfer(
      ExtentLocation source,
      List<Replica> targets,
      WritePurpose purpose,
      List<Unit> units,
      CompletableFuture<T> result,
      @Nullable T value) {
    runTransfer(
        source,
        Transfer.createCopy(client, source.getExtentId(), targets, purpose, units),
        result,
        value);
  }

  private <T> void runTransfer(
      ExtentLocation source, Transfer transfer, CompletableFuture<T> result, @Nullable T value) {
    transfer
        .getResult()
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(failure);
              }
            });
    result.whenComplete((_, _) -> transfer.getResult().cancel(false));
    getTransferQueue(source.getRegion())
        .addTransfer(transfer, reader.getPlacementReader().isLocal(source));
  }
}

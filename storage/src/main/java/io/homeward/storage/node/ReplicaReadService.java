package io.homeward.storage.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.common.ConcurrencyLimiter;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.protocol.storage.ReadResponse;
import io.homeward.protocol.storage.ReadStatus;
import io.homeward.rpc.Envelope;
import io.homeward.storage.ByteRanges;
import io.homeward.storage.Placements;
import io.homeward.storage.ReadResponses;
import io.homeward.storage.disk.BlockFormat;
import io.homeward.storage.disk.Buffers;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.DiskUnavailableException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads this node's replicas, and marks those that turn out to be corrupt. */
final class ReplicaReadService {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaReadService.class);
  private static final int MAX_FOREGROUND_READ_COUNT = 32;

  /** Fewer than the disk has threads for reading, so that no client waits behind a copy. */
  private static final int MAX_BACKGROUND_READ_COUNT = 4;

  private final ReplicaStore store;
  private final Disk disk;
  private final Counter readBytesCounter;
  private final Counter corruptionCounter;
  private final ConcurrencyLimiter foregroundQueue;
  private final ConcurrencyLimiter backgroundQueue;

  ReplicaReadService(ReplicaStore store, Disk disk, Scheduler scheduler, MeterRegistry meters) {
    foregroundQueue = new ConcurrencyLimiter(scheduler, MAX_FOREGROUND_READ_COUNT);
    backgroundQueue = new ConcurrencyLimiter(scheduler, MAX_BACKGROUND_READ_COUNT);
    this.store = store;
    this.disk = disk;
    readBytesCounter =
        Counter.builder("homeward.storage.read.bytes")
            .description("Bytes read from replicas")
            .register(meters);
    corruptionCounter =
        Counter.builder("homeward.storage.corrupt.replicas")
            .description("Replicas in which a checksum failed")
            .register(meters);
  }

  /** Repairs read within their region, so only copies home yield to uploads. */
  CompletableFuture<Envelope<ReadResponse>> handleRead(
      ReadRequest request, boolean isFromOtherRegion) {
    List<ByteRange> ranges = request.getRangesList();
    ByteRanges.checkReadable(ranges);
    StoredReplica replica = store.findReplica(ReplicaId.of(request.getKey()));
    long endOffset = Placements.getEndOffset(ranges.getLast());
    // A file that was sealed at a damaged block has valid blocks beyond its length.
    if (replica == null || (replica.writer != null && endOffset > replica.getLength())) {
      return completedFuture(ReadResponses.createFailure(ReadStatus.READ_STATUS_MISSING));
    }
    ConcurrencyLimiter queue = request.getBackground() ? backgroundQueue : foregroundQueue;
    if (queue.isFull()) {
      return completedFuture(ReadResponses.createFailure(ReadStatus.READ_STATUS_UNAVAILABLE));
    }
    return queue
        .submit(
            () ->
                request.getBackground() && isFromOtherRegion
                    ? readWhenDue(replica, ranges)
                    : readRanges(replica, ranges, !request.getBackground()))
        .handle(
            (data, failure) -> {
              if (failure != null) {
                return ReadResponses.createFailure(
                    endOffset > replica.getLength()
                        ? ReadStatus.READ_STATUS_MISSING
                        : reportFailure(replica, failure));
              }
              readBytesCounter.increment(data.readableBytes());
              return ReadResponses.createSuccess(data);
            });
  }

  /** Returns whether {@code range} could be read and verified. */
  CompletableFuture<Boolean> verifyRange(StoredReplica replica, ByteRange range) {
    CompletableFuture<Void> verified =
        replica.writer == null
            ? replica.getFile(disk).verifyRange(range)
            : readRanges(replica, List.of(range), /* usesPageCache= */ false)
                .thenAccept(ByteBuf::release);
    return verified.handle(
        (_, failure) -> {
          if (failure != null) {
            reportFailure(replica, failure);
          }
          return failure == null;
        });
  }

  /**
   * Marks those of {@code replicas} as corrupt whose file is shorter than its name says, as after
   * an interrupted copy. It checks each file once, and one at a time, so that no read waits long.
   */
  CompletableFuture<Void> checkFileSizes(List<StoredReplica> replicas) {
    CompletableFuture<Void> checked = completedFuture(null);
    for (StoredReplica replica : replicas) {
      if (replica.needsSizeCheck) {
        checked = checked.thenCompose(_ -> checkFileSize(replica));
      }
    }
    return checked;
  }

  private CompletableFuture<Void> checkFileSize(StoredReplica replica) {
    if (!replica.needsSizeCheck || replica.writer != null || replica.needsRepair()) {
      return completedFuture(null);
    }
    String name = replica.getFile(disk).name();
    long expectedSize = BlockFormat.getFileSize(replica.sealedLength);
    return disk.getFileSize(name)
        .handle(
            (size, failure) -> {
              if (failure != null) {
                reportFailure(replica, failure);
              } else if (size < expectedSize) {
                reportFailure(
                    replica,
                    new EOFException(
                        "file=%s has size=%d, below expectedSize=%d"
                            .formatted(name, size, expectedSize)));
              } else {
                replica.needsSizeCheck = false;
              }
              return null;
            });
  }

  private CompletableFuture<ByteBuf> readWhenDue(StoredReplica replica, List<ByteRange> ranges) {
    return store
        .getBackgroundThrottle()
        .awaitTurn(Placements.sumLengths(ranges))
        .thenCompose(_ -> readRanges(replica, ranges, /* usesPageCache= */ false));
  }

  private CompletableFuture<ByteBuf> readRanges(
      StoredReplica replica, List<ByteRange> ranges, boolean usesPageCache) {
    ReplicaWriter writer = replica.writer;
    if (writer == null) {
      return replica.getFile(disk).readRanges(ranges, usesPageCache);
    }
    List<ByteRange> fileRanges = ByteRanges.clip(ranges, 0, writer.getBufferOffset());
    List<ByteRange> bufferRanges =
        ByteRanges.clip(ranges, writer.getBufferOffset(), Long.MAX_VALUE);
    List<CompletableFuture<ByteBuf>> parts = new ArrayList<>();
    if (!fileRanges.isEmpty()) {
      parts.add(readOpenFile(replica, writer, fileRanges));
    }
    if (!bufferRanges.isEmpty()) {
      parts.add(completedFuture(writer.readBuffered(bufferRanges)));
    }
    return Buffers.collectAll(parts).thenApply(Buffers::concatenate);
  }

  private CompletableFuture<ByteBuf> readOpenFile(
      StoredReplica replica, ReplicaWriter writer, List<ByteRange> ranges) {
    // Read-ahead into the page cache would race with the direct writes to this file.
    return replica
        .getFile(disk)
        .readRanges(ranges, /* usesPageCache= */ false)
        .exceptionallyCompose(
            failure -> {
              boolean mayBeRenamed =
                  Futures.unwrap(failure) instanceof NoSuchFileException
                      && writer.getRefusal() != null;
              return mayBeRenamed
                  ? writer.whenClosed().thenCompose(_ -> readRanges(replica, ranges, false))
                  : CompletableFuture.failedFuture(failure);
            });
  }

  private static boolean indicatesDamage(Throwable cause) {
    return cause instanceof IOException || cause instanceof UncheckedIOException;
  }

  private ReadStatus reportFailure(StoredReplica replica, Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    if (!replica.equals(store.findReplica(replica.id))) {
      return ReadStatus.READ_STATUS_MISSING;
    }
    if (cause instanceof DiskUnavailableException) {
      LOG.debug("Cannot read replica={}: {}", replica.id, cause.toString());
      return ReadStatus.READ_STATUS_UNAVAILABLE;
    }
    if (!indicatesDamage(cause)) {
      LOG.warn("Cannot read replica={}", replica.id, cause);
      return ReadStatus.READ_STATUS_UNAVAILABLE;
    }
    if (!replica.isCorrupt) {
      store.markReplicaCorrupt(replica);
      corruptionCounter.increment();
      LOG.error("Corrupt replica={}: {}", replica.id, cause.toString());
    }
    return ReadStatus.READ_STATUS_CORRUPT;
  }
}

package io.homeward.storage.node;

import static io.homeward.storage.disk.BlockFormat.BLOCK_SIZE;
import static io.homeward.storage.disk.BlockFormat.HEADER_SIZE;
import static io.homeward.storage.disk.BlockFormat.PAYLOAD_SIZE;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.storage.disk.Buffers;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.Disk.FileWriter;
import io.homeward.storage.disk.Disk.WriteMode;
import io.homeward.storage.node.JournalFormat.Entry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the replicas of a storage directory at start-up. Each replica that was open is cut to its
 * verified prefix, extended from the journal and sealed, so it never takes another append.
 *
 * <p>While a disk is absent, the journal can recreate the start of a replica on another one. Of a
 * replica's files, the longest therefore counts.
 */
final class DirectoryLoader {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryLoader.class);
  private static final FileName.Format FORMAT = new FileName.Format(1);
  private static final int MAX_SEGMENT_BYTES = 16 << 20;

  /** A file's verified length, and the payload of its partial last block. */
  private record VerifiedPrefix(long length, ByteBuf lastBlock) {
    static final VerifiedPrefix EMPTY = new VerifiedPrefix(0, Unpooled.EMPTY_BUFFER);
  }

  private final Disk disk;
  private final Scheduler scheduler;
  private final NavigableMap<ReplicaId, StoredReplica> replicas = new TreeMap<>();
  private final Set<ReplicaId> openFiles = new TreeSet<>();
  private final List<FileName.JournalSegment> segments = new ArrayList<>();
  private final List<ByteBuf> segmentBuffers = new ArrayList<>();
  private final Map<ReplicaId, List<Entry>> entriesByReplica = new TreeMap<>();
  private final List<CompletableFuture<Void>> replayFlushes = new ArrayList<>();

  private DirectoryLoader(Disk disk, Scheduler scheduler) {
    this.disk = disk;
    this.scheduler = scheduler;
  }

  /** Returns all replicas. Those that still have a writer are readable, and being sealed. */
  static CompletableFuture<NavigableMap<ReplicaId, StoredReplica>> loadReplicas(
      Disk disk, Scheduler scheduler) {
    var loader = new DirectoryLoader(disk, scheduler);
    return disk.listFiles()
        .thenCompose(loader::classifyFiles)
        .thenCompose(
            _ -> Futures.collectAll(loader.segments.stream().map(loader::readSegment).toList()))
        .thenCompose(_ -> loader.recoverReplicas())
        .thenApply(_ -> loader.finishLoading());
  }

  private CompletableFuture<List<Void>> classifyFiles(List<String> names) {
    List<String> temporaryFiles = new ArrayList<>();
    for (String name : names) {
      switch (FileName.parse(name)) {
        case FileName.Format format -> checkFormat(format);
        case FileName.SealedReplica(var id, var length) -> {
          StoredReplica replica = replicas.computeIfAbsent(id, StoredReplica::new);
          replica.sealedLength = Math.max(replica.sealedLength, length);
        }
        case FileName.OpenReplica(var id) -> openFiles.add(id);
        case FileName.JournalSegment segment -> segments.add(segment);
        case FileName.Cache _, FileName.Free _ -> temporaryFiles.add(name);
        case FileName.Unknown _ -> LOG.warn("Ignoring unknown file={}", name);
      }
    }
    List<CompletableFuture<Void>> operations = new ArrayList<>();
    temporaryFiles.forEach(name -> operations.add(disk.delete(name)));
    String formatName = FORMAT.toString();
    if (!names.contains(formatName)) {
      operations.add(disk.openWriter(formatName, WriteMode.UNSYNCED).finish(0, formatName));
    }
    return Futures.collectAll(operations);
  }

  private static void checkFormat(FileName.Format format) {
    if (!format.equals(FORMAT)) {
      throw new IllegalStateException(
          "The storage directory has format version=%d, but this release reads version=%d"
              .formatted(format.version(), FORMAT.version()));
    }
  }

  private CompletableFuture<Void> readSegment(FileName.JournalSegment segment) {
    String name = segment.toString();
    return disk.getFileSize(name)
        .thenCompose(
            size ->
                disk.read(name, 0, (int) Math.min(size, MAX_SEGMENT_BYTES), true, Buffers::copyOf))
        .thenAccept(
            bytes -> {
              segmentBuffers.add(bytes);
              for (Entry entry : JournalFormat.decodeSegment(segment.nonce(), bytes)) {
                entriesByReplica.computeIfAbsent(entry.id(), _ -> new ArrayList<>()).add(entry);
              }
            });
  }

  /** Recovers one replica at a time, which bounds memory. */
  private CompletableFuture<Void> recoverReplicas() {
    Set<ReplicaId> ids = new TreeSet<>(openFiles);
    entriesByReplica.forEach(
        (id, entries) -> {
          entries.sort(Comparator.comparingLong(Entry::offset));
          // Without its file and its first entry, the replica was deleted.
          if (entries.getFirst().offset() == 0) {
            ids.add(id);
          }
        });
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (ReplicaId id : ids) {
      done = done.thenCompose(_ -> recoverReplica(id));
    }
    return done;
  }

  private CompletableFuture<Void> recoverReplica(ReplicaId id) {
    String name = new FileName.OpenReplica(id).toString();
    if (replicas.containsKey(id) && !openFiles.contains(id)) {
      // The file was sealed after its last flush, so the journal has nothing to add.
      return CompletableFuture.completedFuture(null);
    }
    FileWriter file = disk.openWriter(name, WriteMode.SYNCED);
    CompletableFuture<VerifiedPrefix> prefix =
        openFiles.contains(id)
            ? file.sync()
                .thenCompose(_ -> disk.getFileSize(name))
                .thenCompose(size -> findWrittenBlockCount(id, Math.ceilDiv(size, BLOCK_SIZE)))
                .thenCompose(blockCount -> verifyTail(id, blockCount))
            : CompletableFuture.completedFuture(VerifiedPrefix.EMPTY);
    return prefix.thenAccept(verified -> replayJournal(id, file, verified));
  }

  /** Returns the end of the last valid block. A reused file continues with old contents. */
  private CompletableFuture<Long> findWrittenBlockCount(ReplicaId id, long maxBlockCount) {
    long firstIndex = Math.max(0, maxBlockCount - ReplicaWriter.MAX_FLUSH_BLOCKS);
    return readBlocks(
            id,
            firstIndex,
            maxBlockCount,
            blocks -> {
              int count = (int) (maxBlockCount - firstIndex);
              while (count > 0
                  && id.getFormat()
                          .verifyBlock(blocks, (count - 1) * BLOCK_SIZE, firstIndex + count - 1)
                      == 0) {
                count--;
              }
              return count;
            })
        .thenCompose(
            count ->
                count > 0 || firstIndex == 0
                    ? CompletableFuture.completedFuture(firstIndex + count)
                    : findWrittenBlockCount(id, firstIndex));
  }

  private <T> CompletableFuture<T> readBlocks(
      ReplicaId id, long firstIndex, long endIndex, Function<ByteBuffer, T> decoder) {
    return disk.read(
        new FileName.OpenReplica(id).toString(),
        firstIndex * BLOCK_SIZE,
        (int) (endIndex - firstIndex) * BLOCK_SIZE,
        /* usesPageCache= */ false,
        decoder);
  }

  /** Only the last write can be torn. Damage before it is left to the scrubber. */
  private CompletableFuture<VerifiedPrefix> verifyTail(ReplicaId id, long blockCount) {
    long firstIndex = Math.max(0, blockCount - ReplicaWriter.MAX_FLUSH_BLOCKS);
    return readBlocks(
        id,
        firstIndex,
        blockCount,
        blocks -> {
          long blockIndex = firstIndex;
          int position = 0;
          int length = id.getFormat().verifyBlock(blocks, position, blockIndex);
          while (length == PAYLOAD_SIZE) {
            position += BLOCK_SIZE;
            length = id.getFormat().verifyBlock(blocks, position, ++blockIndex);
          }
          ByteBuf lastBlock =
              length == 0
                  ? Unpooled.EMPTY_BUFFER
                  : Buffers.copyOf(blocks.slice(position + HEADER_SIZE, length));
          return new VerifiedPrefix(blockIndex * PAYLOAD_SIZE + length, lastBlock);
        });
  }

  private void replayJournal(ReplicaId id, FileWriter file, VerifiedPrefix prefix) {
    var writer = new ReplicaWriter(id, file, scheduler, prefix.length(), prefix.lastBlock());
    for (Entry entry : entriesByReplica.getOrDefault(id, List.of())) {
      long presentLength = writer.getLength() - entry.offset();
      long newLength = entry.data().readableBytes() - presentLength;
      if (presentLength >= 0 && newLength > 0) {
        writer.appendReplayed(
            Buffers.copyOf(entry.data().nioBuffer((int) presentLength, (int) newLength)));
      }
    }
    StoredReplica sealed = replicas.get(id);
    if (sealed != null && sealed.sealedLength >= writer.getLength()) {
      writer.discard();
      return;
    }
    replayFlushes.add(writer.flush());
    writer.seal(AppendStatus.APPEND_STATUS_CLOSED);
    var replica = new StoredReplica(id);
    replica.writer = writer;
    replicas.put(id, replica);
  }

  private NavigableMap<ReplicaId, StoredReplica> finishLoading() {
    segmentBuffers.forEach(ByteBuf::release);
    Futures.collectAll(replayFlushes)
        .thenRun(() -> segments.forEach(segment -> disk.delete(segment.toString())));
    return replicas;
  }
}

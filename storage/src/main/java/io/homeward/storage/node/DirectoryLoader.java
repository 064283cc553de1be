package io.homeward.storage.node;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.storage.disk.Buffers;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.Disk.FileWriter;
import io.homeward.storage.disk.Disk.WriteMode;
import io.homeward.storage.node.JournalFormat.Entry;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the replicas of a storage directory at start-up. Each replica that was open is extended
 * from the journal and sealed, so it never takes another append. No valid block or journal entry is
 * destroyed, and an I/O error affects only the file that has it.
 *
 * <p>While a disk is absent, the journal can recreate the start of a replica on another one. Of a
 * replica's files, the longest therefore counts.
 */
final class DirectoryLoader {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryLoader.class);
  private static final FileName.Format FORMAT = new FileName.Format(1);

  private final Disk disk;
  private final Scheduler scheduler;
  private final RecoveredJournal journal;
  private final NavigableMap<ReplicaId, StoredReplica> replicas = new TreeMap<>();
  private final Set<ReplicaId> openFiles = new TreeSet<>();
  private final List<CompletableFuture<Void>> replayFlushes = new ArrayList<>();
  private final List<FileName.Duplicate> duplicates = new ArrayList<>();
  private boolean hasFormatFile;

  private DirectoryLoader(Disk disk, Scheduler scheduler, UnreadableJournalFiles unreadableFiles) {
    this.disk = disk;
    this.scheduler = scheduler;
    journal = new RecoveredJournal(disk, unreadableFiles);
  }

  /** Returns all replicas. Those that still have a writer are readable, and being sealed. */
  static CompletableFuture<NavigableMap<ReplicaId, StoredReplica>> loadReplicas(
      Disk disk, Scheduler scheduler, UnreadableJournalFiles unreadableFiles) {
    var loader = new DirectoryLoader(disk, scheduler, unreadableFiles);
    return disk.listFiles()
        .thenCompose(loader::classifyFiles)
        .thenCompose(_ -> loader.selectOpenFiles())
        .thenCompose(_ -> loader.recoverReplicas())
        .thenApply(_ -> loader.finishLoading());
  }

  private CompletableFuture<List<Void>> classifyFiles(List<String> names) {
    List<String> temporaryFiles = new ArrayList<>();
    Map<String, Long> noncesByJournalFile = new TreeMap<>();
    for (String name : names) {
      switch (FileName.parse(name)) {
        case FileName.Format format -> checkFormat(format);
        case FileName.SealedReplica file -> addSealedFile(file);
        case FileName.OpenReplica(var id) -> openFiles.add(id);
        case FileName.JournalSegment(_, var nonce) -> noncesByJournalFile.put(name, nonce);
        case FileName.UnappliedEntries(_, var nonce) -> noncesByJournalFile.put(name, nonce);
        case FileName.Duplicate(FileName.JournalSegment(_, var nonce), _) ->
            noncesByJournalFile.put(name, nonce);
        case FileName.Duplicate(FileName.UnappliedEntries(_, var nonce), _) ->
            noncesByJournalFile.put(name, nonce);
        case FileName.Cache _, FileName.Free _ -> temporaryFiles.add(name);
        case FileName.Duplicate(FileName.Cache _, _), FileName.Duplicate(FileName.Free _, _) ->
            temporaryFiles.add(name);
        case FileName.Duplicate duplicate -> duplicates.add(duplicate);
        case FileName.Unknown _ -> LOG.warn("Ignoring unknown file={}", name);
      }
    }
    List<CompletableFuture<Void>> operations = new ArrayList<>();
    temporaryFiles.forEach(name -> operations.add(logFailure(name, disk.delete(name))));
    noncesByJournalFile.forEach((name, nonce) -> operations.add(journal.loadFile(name, nonce)));
    if (!hasFormatFile) {
      String name = FORMAT.toString();
      operations.add(logFailure(name, disk.openWriter(name, WriteMode.UNSYNCED).finish(0, name)));
    }
    return Futures.collectAll(operations);
  }

  private static CompletableFuture<Void> logFailure(
      String name, CompletableFuture<Void> operation) {
    return operation.exceptionally(
        failure -> {
          LOG.error("Cannot update file={}: {}", name, Futures.unwrap(failure).toString());
          return null;
        });
  }

  private void checkFormat(FileName.Format format) {
    if (!format.equals(FORMAT)) {
      throw new IllegalStateException(
          "The storage directory has format version=%d, but this release reads version=%d"
              .formatted(format.version(), FORMAT.version()));
    }
    hasFormatFile = true;
  }

  private void addSealedFile(FileName.SealedReplica file) {
    StoredReplica replica = replicas.get(file.id());
    if (replica == null) {
      replica = new StoredReplica(file.id());
      replicas.put(file.id(), replica);
    } else {
      replica.addExtraFile(
          new FileName.SealedReplica(file.id(), Math.min(replica.sealedLength, file.length())));
    }
    replica.sealedLength = Math.max(replica.sealedLength, file.length());
    replica.needsSizeCheck = true;
  }

  /** The size of a reused file says nothing about its content, so this compares the valid bytes. */
  private CompletableFuture<Void> selectOpenFiles() {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (FileName.Duplicate duplicate : duplicates) {
      if (duplicate.original() instanceof FileName.OpenReplica file) {
        done = done.thenCompose(_ -> swapIfLonger(file, duplicate.alias()));
      }
    }
    return done;
  }

  private CompletableFuture<Void> swapIfLonger(FileName.OpenReplica file, String alias) {
    return readValidLength(file.id(), file.toString())
        .thenAcceptBoth(
            readValidLength(file.id(), alias),
            (selectedLength, duplicateLength) -> {
              if (duplicateLength > selectedLength) {
                disk.swapDuplicate(alias);
              }
            });
  }

  private CompletableFuture<Long> readValidLength(ReplicaId id, String name) {
    return ReplicaTail.readTail(disk, id, name)
        .thenApply(ReplicaTail::getVerifiedEndOffset)
        .exceptionally(_ -> -1L);
  }

  /** Recovers one replica at a time, which bounds memory. */
  private CompletableFuture<Void> recoverReplicas() {
    Set<ReplicaId> ids = new TreeSet<>(openFiles);
    // A replica without a file was deleted, or is on an absent disk. The inventory decides.
    ids.addAll(journal.getReplicaIds());
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (ReplicaId id : ids) {
      done =
          done.thenCompose(_ -> recoverReplica(id))
              .exceptionallyCompose(failure -> skipReplica(id, Futures.unwrap(failure)));
    }
    return done;
  }

  private CompletableFuture<Void> recoverReplica(ReplicaId id) {
    if (openFiles.contains(id)) {
      return recoverOpenFile(id);
    }
    String name = new FileName.OpenReplica(id).toString();
    StoredReplica sealed = replicas.get(id);
    if (sealed == null) {
      // A data disk without the format file may be a bare mount point, which a mount will hide.
      WriteMode mode = hasFormatFile ? WriteMode.SYNCED : WriteMode.SYNCED_URGENT;
      replayJournal(id, disk.openWriter(name, mode), ReplicaTail.createEmpty(id));
    } else if (!journal.listEntries(id, sealed.sealedLength).isEmpty()) {
      // The file was sealed without these entries, as when the journal's disk was absent.
      return disk.rename(sealed.getFile(disk).name(), name)
          .thenRun(() -> sealed.sealedLength = 0)
          .thenCompose(_ -> recoverOpenFile(id));
    }
    return CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> recoverOpenFile(ReplicaId id) {
    String name = new FileName.OpenReplica(id).toString();
    FileWriter file = disk.openWriter(name, WriteMode.SYNCED);
    return file.sync()
        .thenCompose(_ -> ReplicaTail.readTail(disk, id, name))
        .thenCompose(
            tail ->
                tail.fillGaps(file, journal.listEntries(id, 0))
                    .thenRun(() -> replayJournal(id, file, tail)));
  }

  /** Leaves the replica's file and entries for the next start, and has the replica repaired. */
  private CompletableFuture<Void> skipReplica(ReplicaId id, Throwable cause) {
    if (!(cause instanceof IOException)) {
      return CompletableFuture.failedFuture(cause);
    }
    var name = new FileName.OpenReplica(id);
    LOG.error("Cannot recover file={}: {}", name, cause.toString());
    StoredReplica replica = replicas.computeIfAbsent(id, StoredReplica::new);
    replica.isCorrupt = true;
    replica.addExtraFile(name);
    replayFlushes.add(journal.saveUnappliedEntries(replica, 0));
    return CompletableFuture.completedFuture(null);
  }

  private void replayJournal(ReplicaId id, FileWriter file, ReplicaTail tail) {
    var writer =
        new ReplicaWriter(id, file, scheduler, tail.getEndOffset(), tail.copyPartialBlock());
    tail.findGapOffset().ifPresent(writer::setGapOffset);
    for (Entry entry : journal.listEntries(id, writer.getLength())) {
      ByteBuf bytes = entry.sliceFrom(writer.getLength());
      if (bytes.isReadable()) {
        writer.appendReplayed(Buffers.copyOf(bytes.nioBuffer()));
      }
    }
    StoredReplica replica = replicas.computeIfAbsent(id, StoredReplica::new);
    replayFlushes.add(
        journal.saveUnappliedEntries(
            replica, Math.max(replica.sealedLength, writer.getDurableLength())));
    if (replica.sealedLength > 0 && replica.sealedLength >= writer.getLength()) {
      writer.discard();
      return;
    }
    if (replica.sealedLength != writer.getDurableLength()) {
      replica.addExtraFile(new FileName.SealedReplica(id, replica.sealedLength));
    }
    replayFlushes.add(writer.flush());
    writer.seal(AppendStatus.APPEND_STATUS_CLOSED);
    replica.sealedLength = 0;
    replica.writer = writer;
  }

  private void addExtraFile(ReplicaId id, FileName name) {
    replicas.computeIfAbsent(id, StoredReplica::new).addExtraFile(name);
  }

  private NavigableMap<ReplicaId, StoredReplica> finishLoading() {
    for (FileName.Duplicate duplicate : duplicates) {
      switch (duplicate.original()) {
        case FileName.OpenReplica(var id) -> addExtraFile(id, duplicate);
        case FileName.SealedReplica(var id, _) -> addExtraFile(id, duplicate);
        default -> {}
      }
    }
    Futures.collectAll(replayFlushes).thenRun(journal::deleteLoadedFiles);
    return replicas;
  }
}

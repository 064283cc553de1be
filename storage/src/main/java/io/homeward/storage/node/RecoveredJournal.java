package io.homeward.storage.node;

import static io.homeward.storage.disk.BlockFormat.BLOCK_SIZE;

import io.homeward.common.Futures;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.Disk.FileWriter;
import io.homeward.storage.disk.Disk.WriteMode;
import io.homeward.storage.node.JournalFormat.Entry;
import io.netty.buffer.Unpooled;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The journal entries that earlier processes left on disk. Their bytes are on the heap. */
final class RecoveredJournal {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveredJournal.class);
  private static final int MAX_FILE_BYTES = 64 << 20;

  private final Disk disk;
  private final UnreadableJournalFiles unreadableFiles;
  private final List<String> loadedFileNames = new ArrayList<>();
  private final Map<ReplicaId, NavigableMap<Long, Entry>> entriesByReplica = new TreeMap<>();

  RecoveredJournal(Disk disk, UnreadableJournalFiles unreadableFiles) {
    this.unreadableFiles = unreadableFiles;
    this.disk = disk;
  }

  /** Never fails: a file that cannot be read in full is reported and kept. */
  CompletableFuture<Void> loadFile(String name, long nonce) {
    return disk.getFileSize(name)
        .thenApply(size -> Math.ceilDiv((int) Math.min(size, MAX_FILE_BYTES), BLOCK_SIZE))
        .thenCompose(blockCount -> SalvageReader.readBlocks(disk, name, 0, blockCount))
        .thenAccept(
            result -> {
              for (Entry entry :
                  JournalFormat.decodeSegment(nonce, Unpooled.wrappedBuffer(result.blocks()))) {
                entriesByReplica
                    .computeIfAbsent(entry.id(), _ -> new TreeMap<>())
                    .put(entry.offset(), entry);
              }
              if (result.unreadableIndexes().isEmpty()) {
                loadedFileNames.add(name);
              } else {
                unreadableFiles.addFile(name);
              }
            })
        .exceptionally(
            failure -> {
              LOG.error("Starting without file={}: {}", name, Futures.unwrap(failure).toString());
              unreadableFiles.addFile(name);
              return null;
            });
  }

  Set<ReplicaId> getReplicaIds() {
    return entriesByReplica.keySet();
  }

  /** Returns the replica's entries that end after {@code offset}, in ascending order. */
  List<Entry> listEntries(ReplicaId id, long offset) {
    return entriesByReplica.getOrDefault(id, Collections.emptyNavigableMap()).values().stream()
        .filter(entry -> entry.getEndOffset() > offset)
        .toList();
  }

  /**
   * Copies the entries that end after {@code offset} to a file that is deleted with the replica.
   */
  CompletableFuture<Void> saveUnappliedEntries(StoredReplica replica, long offset) {
    Deque<Entry> entries = new ArrayDeque<>(listEntries(replica.id, offset));
    if (entries.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    var name =
        new FileName.UnappliedEntries(replica.id, new SecureRandom().nextLong(Long.MAX_VALUE));
    replica.addExtraFile(name);
    return writeGroups(disk.openWriter(name.toString(), WriteMode.SYNCED_URGENT), name, 0, entries);
  }

  private static CompletableFuture<Void> writeGroups(
      FileWriter file, FileName.UnappliedEntries name, long position, Deque<Entry> entries) {
    if (entries.isEmpty()) {
      return file.finish(position, name.toString());
    }
    List<Entry> group = new ArrayList<>();
    int bodyLength = 0;
    while (!entries.isEmpty() && bodyLength < Journal.MAX_GROUP_BYTES) {
      group.add(entries.remove());
      bodyLength += group.getLast().getEncodedSize();
    }
    int groupSize = JournalFormat.getGroupSize(bodyLength);
    return file.write(
            position, groupSize, buffer -> JournalFormat.encodeGroup(name.nonce(), group, buffer))
        .thenCompose(_ -> writeGroups(file, name, position + groupSize, entries));
  }

  void deleteLoadedFiles() {
    loadedFileNames.forEach(disk::delete);
    unreadableFiles.markReplayed();
  }
}

package io.homeward.storage.node;

import io.homeward.storage.disk.Disk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The journal files that the start could not read in full. It belongs to the disk's scheduler. */
final class UnreadableJournalFiles {
  private static final Logger LOG = LoggerFactory.getLogger(UnreadableJournalFiles.class);

  private final Disk disk;
  private final List<String> names = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> replayed = new CompletableFuture<>();

  UnreadableJournalFiles(Disk disk) {
    this.disk = disk;
  }

  /** Reports the file as a disk fault until it is deleted. */
  void addFile(String name) {
    names.add(name);
    disk.recordFileFault(
        name,
        """
        Cannot read all of file=%s. It is deleted once no extent can need its bytes. If objects \
        are unreadable, restart the node to read it again.\
        """
            .formatted(name));
  }

  /** Any thread may call it. */
  boolean isEmpty() {
    return names.isEmpty();
  }

  /** Call it once the files' readable entries are durable in other files. */
  void markReplayed() {
    replayed.complete(null);
  }

  /** Deletes the files, but not before {@link #markReplayed}. */
  void deleteFiles() {
    for (String name : names) {
      LOG.info("Deleting the unreadable file={}, which no extent needs", name);
      replayed.thenCompose(_ -> disk.delete(name));
    }
    names.clear();
  }
}

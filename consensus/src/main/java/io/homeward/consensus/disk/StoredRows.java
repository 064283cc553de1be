package io.homeward.consensus.disk;

import io.homeward.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's directories {@code rows-N}, of which the highest-numbered is current. */
final class StoredRows {
  private static final Logger LOG = LoggerFactory.getLogger(StoredRows.class);
  private static final String PREFIX = "rows-";

  private final Path groupDirectory;
  private final Options options;
  private final Consumer<DiskException> onFailure;
  private volatile @Nullable RocksKeyValueStore currentStore;

  StoredRows(Path groupDirectory, Options options, Consumer<DiskException> onFailure) {
    this.groupDirectory = groupDirectory;
    this.options = options;
    this.onFailure = onFailure;
  }

  /** Returns the rows that were opened last. They may be closed. */
  Optional<RocksKeyValueStore> findStore() {
    return Optional.ofNullable(currentStore);
  }

  List<Path> listTables() {
    return findStore().map(RocksKeyValueStore::listTables).orElse(List.of());
  }

  /** Opens the rows as they were last flushed, or empty ones if they are missing or damaged. */
  RocksKeyValueStore openCurrent() throws IOException {
    Path current = getCurrentDirectory();
    for (Path child : Directories.listChildren(groupDirectory)) {
      // A renamed directory of snapshots may be the only copy of the history.
      if (!child.equals(current)
          && !child.getFileName().toString().startsWith(GroupDirectory.SNAPSHOTS_NAME)) {
        Directories.deleteIfExists(child);
      }
    }
    try {
      return openStore(current);
    } catch (DiskException e) {
      // After an I/O error, the rows stay until a diagnosis has verified the history.
      if (e.getKind() == DiskException.Kind.FULL || e.isIoError()) {
        throw e;
      }
      LOG.warn("Rebuilding the rows in {} from the snapshot and the log", current, e);
      Directories.deleteIfExists(current);
      return openStore(current);
    }
  }

  /** Opens a copy of {@code checkpoint}, which from now on is the current rows. */
  RocksKeyValueStore restoreCheckpoint(Path checkpoint) throws IOException {
    // JRaft does not sync the directory of a download, and ignores a failed sync of its files.
    DurableFiles.syncPath(checkpoint);
    Path temporary = groupDirectory.resolve("restoring");
    Directories.deleteIfExists(temporary);
    Files.createDirectory(temporary);
    for (Path source : Directories.listChildren(checkpoint)) {
      DurableFiles.syncPath(source);
      Path target = temporary.resolve(source.getFileName());
      if (TableFiles.isTable(source)) {
        Files.createLink(target, source);
      } else {
        DurableFiles.syncPath(Files.copy(source, target));
      }
    }
    DurableFiles.syncPath(temporary);
    return openStore(
        Files.move(temporary, groupDirectory.resolve(PREFIX + (findLastNumber() + 1))));
  }

  /** Deletes all closed rows, so that they are rebuilt from the history. */
  void deleteAll() throws IOException {
    for (long number : Directories.listNumbers(groupDirectory, PREFIX, "")) {
      Directories.deleteIfExists(groupDirectory.resolve(PREFIX + number));
    }
  }

  Path getCurrentDirectory() throws IOException {
    return groupDirectory.resolve(PREFIX + findLastNumber());
  }

  private long findLastNumber() throws IOException {
    return Directories.findHighestNumber(groupDirectory, PREFIX).orElse(1L);
  }

  private RocksKeyValueStore openStore(Path directory) throws DiskException {
    try {
      var store = new RocksKeyValueStore(options, directory, onFailure);
      currentStore = store;
      return store;
    } catch (RocksDBException e) {
      throw DiskException.wrap(directory, e);
    }
  }
}

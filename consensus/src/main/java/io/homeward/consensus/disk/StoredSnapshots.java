package io.homeward.consensus.disk;

import static java.util.stream.Collectors.toSet;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;

/** A replica's directory of snapshots, which JRaft may change during any call. */
record StoredSnapshots(Path directory) {
  @FunctionalInterface
  private interface Check {
    void run(SnapshotFiles snapshot) throws IOException;
  }

  Optional<SnapshotFiles> findLatest() throws DiskException {
    try {
      return Directories.findHighestNumber(directory, Snapshot.JRAFT_SNAPSHOT_PREFIX)
          .map(
              index ->
                  new SnapshotFiles(directory.resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + index)));
    } catch (IOException e) {
      throw DiskException.wrap(directory, e);
    }
  }

  /** Returns the default if there is no snapshot. */
  SnapshotMeta readMeta() throws DiskException {
    Optional<SnapshotFiles> snapshot = findLatest();
    return snapshot.isEmpty()
        ? SnapshotMeta.getDefaultInstance()
        : snapshot.get().readDescription().getMeta();
  }

  List<Path> listTables() throws DiskException {
    Optional<SnapshotFiles> snapshot = findLatest();
    return snapshot.isEmpty() ? List.of() : snapshot.get().listTables();
  }

  /** JRaft throws on a snapshot's name without a number, which may be the latest one renamed. */
  void requireValidNames() throws IOException {
    for (Path child : Directories.listChildren(directory)) {
      if (child
          .getFileName()
          .toString()
          .matches(Snapshot.JRAFT_SNAPSHOT_PREFIX + "(?![0-9]{1,18}$).*")) {
        throw new DiskException(
            DiskException.Kind.UNEXPLAINED,
            "path=" + child + " is not named like a snapshot. Rename it back, or move it away",
            null);
      }
    }
  }

  /** Verifies all of the latest snapshot but the content of its tables. */
  void verifyMetadata() throws IOException {
    verifyLatest(SnapshotFiles::verifyMetadata);
  }

  /** Verifies the file {@code name} of the latest snapshot. */
  void verifyFile(String name) throws IOException {
    verifyLatest(
        snapshot -> {
          if (name.equals(Snapshot.JRAFT_SNAPSHOT_META_FILE)) {
            snapshot.verifyMetadata();
          }
          for (Path table : snapshot.listTables()) {
            if (table.toString().endsWith(name)) {
              TableFiles.verifyTable(table);
            }
          }
        });
  }

  /** Skips the tables that are hard links to the open {@code rows}, which have their own check. */
  void verifyContent(StoredRows rows, LongConsumer onProgress) throws IOException {
    verifyLatest(
        snapshot -> {
          Set<Path> rowNames = rows.listTables().stream().map(Path::getFileName).collect(toSet());
          Path rowsDirectory = rows.getCurrentDirectory();
          snapshot.verifyMetadata();
          for (Path table : snapshot.listTables()) {
            Path name = table.getFileName();
            if (!rowNames.contains(name) || !isSameFile(table, rowsDirectory.resolve(name))) {
              TableFiles.verifyTable(table);
              onProgress.accept(Files.size(table));
            }
          }
        });
  }

  private static boolean isSameFile(Path first, Path second) throws IOException {
    try {
      return Files.isSameFile(first, second);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** JRaft deletes a snapshot at any time after its successor exists. */
  private void verifyLatest(Check check) throws IOException {
    Optional<SnapshotFiles> snapshot = findLatest();
    try {
      if (snapshot.isPresent()) {
        check.run(snapshot.get());
      }
    } catch (IOException e) {
      if (findLatest().equals(snapshot)) {
        throw e;
      }
    }
  }
}

package io.homeward.consensus.disk;

import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import io.homeward.common.PrivateFiles;
import io.homeward.consensus.IdentityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.rocksdb.Options;

/**
 * The copies of replicas that may hold commits which their groups have lost. Each has the layout of
 * a data directory, so that {@link ReplicaImporter} reads it. They never expire.
 */
record DivergedCopies(Path consensusDirectory, Options logOptions) {
  static final String DIRECTORY_NAME = "diverged";

  int countCopies() throws IOException {
    return Directories.listChildren(consensusDirectory.resolve(DIRECTORY_NAME)).size();
  }

  /** Durably deletes the copies of the replica in {@code groupDirectory}. */
  void deleteCopies(Path groupDirectory) throws IOException {
    for (Path copy : Directories.listChildren(consensusDirectory.resolve(DIRECTORY_NAME))) {
      if (copy.getFileName().toString().startsWith(groupDirectory.getFileName() + "-")) {
        Directories.deleteIfExists(copy);
        Directories.syncParent(copy);
      }
    }
  }

  /** Copies the history of a stopped replica durably, and returns the copy's directory. */
  Path createCopy(Path snapshotDirectory, GroupLog log) throws IOException {
    Path groupDirectory = Directories.getParent(snapshotDirectory);
    // After a crash, GroupDisk.openRows deletes it.
    Path staging = groupDirectory.resolve("copying");
    try {
      Path target = staging.resolve("consensus");
      linkFiles(
          snapshotDirectory,
          target.resolve(groupDirectory.getFileName()).resolve(snapshotDirectory.getFileName()));
      try (var targetLog = new SharedLog(logOptions, target.resolve(Quarantine.CURRENT_LOG_NAME))) {
        log.copyKeysTo(targetLog);
      }
      copyIdentityFiles(staging);
      Path parent = consensusDirectory.resolve(DIRECTORY_NAME);
      DurableFiles.createDirectories(parent);
      Path copy =
          Files.move(
              staging, parent.resolve(groupDirectory.getFileName() + "-" + UUID.randomUUID()));
      Directories.syncParent(copy);
      return copy;
    } finally {
      Directories.deleteIfExists(staging);
    }
  }

  /** An import checks these files. A data directory of release 0.1.0 has no history file. */
  private void copyIdentityFiles(Path target) throws IOException {
    for (String name : List.of(IdentityFiles.IDENTITY_FILE_NAME, IdentityFiles.HISTORY_FILE_NAME)) {
      Path source = consensusDirectory.resolveSibling(name);
      if (FileExistence.isPresent(source)) {
        PrivateFiles.write(target.resolve(name), Files.readAllBytes(source));
      }
    }
  }

  private static void linkFiles(Path source, Path target) throws IOException {
    DurableFiles.createDirectories(target);
    for (Path child : Directories.listChildren(source)) {
      if (Files.isDirectory(child)) {
        linkFiles(child, target.resolve(child.getFileName()));
      } else {
        Files.createLink(target.resolve(child.getFileName()), child);
      }
    }
    DurableFiles.syncPath(target);
  }
}

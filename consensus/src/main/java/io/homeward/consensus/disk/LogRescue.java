package io.homeward.consensus.disk;

import io.homeward.common.FileExistence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a {@link SharedLog} whose files are lost or damaged, while it is still open. The copy
 * {@code log.saved} is complete or absent, and is current until the log opens again.
 */
record LogRescue(Options options, Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(LogRescue.class);

  /** Returns whether every key of {@code failed} could be read and written. */
  boolean saveCopy(SharedLog failed) {
    try {
      deleteCopies();
      // Creates no ancestor, which would be on the wrong device.
      Files.createDirectory(getStagingDirectory());
      try (var copy = new SharedLog(options, getStagingDirectory())) {
        failed.callEvenIfFailed(
            source -> {
              try (RocksIterator iterator = source.newIterator()) {
                iterator.seekToFirst();
                LogSalvage.readKeys(iterator, copy::writeSynced);
              }
              return copy;
            });
      }
      Directories.syncParent(Files.move(getStagingDirectory(), getSavedDirectory()));
      LOG.warn("Saved the open Raft log in directory={}", getSavedDirectory());
      return true;
    } catch (IOException | UncheckedIOException e) {
      LOG.error("Cannot save the open Raft log of directory={}: {}", directory, e.toString());
      deleteStagingDirectory();
      return false;
    }
  }

  private void deleteStagingDirectory() {
    try {
      Directories.deleteIfExists(getStagingDirectory());
    } catch (IOException e) {
      LOG.debug("Cannot delete directory={}", getStagingDirectory(), e);
    }
  }

  boolean hasCopy() throws IOException {
    return FileExistence.isPresent(getSavedDirectory());
  }

  /** Replaces what is left of the closed log. It may be repeated after a failure. */
  void installCopy() throws IOException {
    Path replaced = getStagingDirectory();
    if (FileExistence.isPresent(directory)) {
      Directories.deleteIfExists(replaced);
      Files.move(directory, replaced);
    }
    Directories.syncParent(Files.move(getSavedDirectory(), directory));
  }

  /** Call it before the log takes another write. */
  void deleteCopies() throws IOException {
    Directories.deleteIfExists(getStagingDirectory());
    if (hasCopy()) {
      // A crash must leave no part of it under its name.
      Directories.syncParent(Files.move(getSavedDirectory(), getStagingDirectory()));
      Directories.deleteIfExists(getStagingDirectory());
    }
  }

  private Path getSavedDirectory() {
    return Path.of(directory + ".saved");
  }

  private Path getStagingDirectory() {
    return Path.of(directory + ".saving");
  }
}

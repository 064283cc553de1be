package io.homeward.consensus.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Detects a backup that was copied over a node's later files. RocksDB would replay their
 * write-ahead files, and so undo the restore or leave a gap in the log.
 */
public final class MixedDirectories {
  private MixedDirectories() {}

  /** Call it before the log opens, which deletes the evidence. It changes no file. */
  public static void requireSingleGeneration(Path consensusDirectory) throws IOException {
    if (isMixed(consensusDirectory)) {
      throw new IOException(
          "directory=%s has the files of a backup and later ones. Empty all directories of this node, and restore it again"
              .formatted(consensusDirectory));
    }
  }

  /** A crash can leave either sign alone. The replicas report a disk error themselves. */
  private static boolean isMixed(Path consensusDirectory) {
    try {
      return new MarkerFiles(consensusDirectory).hasOriginalBesideCopy()
          && DatabaseFiles.hasLaterManifest(
              new LogLocation(consensusDirectory, Optional.empty()).getCurrentDirectory());
    } catch (IOException _) {
      return false;
    }
  }
}

package io.homeward.consensus.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;

/**
 * A directory's {@code ctime}. It changes when an entry is created, deleted or renamed, and when
 * the directory itself is renamed, even if it returns.
 */
record DirectoryVersion(Path directory, Instant changeTime) {
  /** An absent directory has a version too. */
  static DirectoryVersion read(Path directory) throws IOException {
    try {
      return new DirectoryVersion(
          directory, ((FileTime) Files.getAttribute(directory, "unix:ctime")).toInstant());
    } catch (NoSuchFileException _) {
      return new DirectoryVersion(directory, Instant.EPOCH);
    }
  }

  /** Call it before acting on a file's absence, which a rename may have caused for a moment. */
  void requireUnchanged() throws IOException {
    if (!equals(read(directory))) {
      throw new DiskException(
          DiskException.Kind.UNEXPLAINED,
          "Another program changed directory=" + directory + " while it was read",
          null);
    }
  }
}

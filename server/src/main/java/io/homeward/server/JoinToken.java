package io.homeward.server;

import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import io.homeward.common.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A random value that a data directory without a history shares with its empty storage directories.
 * Release 0.2.0 does not bind those when it joins, so only this shows that their data is the
 * node's.
 */
record JoinToken(Path dataPath) {
  private static final Logger LOG = LoggerFactory.getLogger(JoinToken.class);
  private static final String FILE_NAME = "join-token";

  /** Only logs an error, since the token matters only if the node joins during a rollback. */
  void markDirectory(Path directory) {
    Path file = dataPath.resolve(FILE_NAME);
    try {
      if (!FileExistence.isPresent(file)) {
        PrivateFiles.write(file, UUID.randomUUID() + "\n");
      }
      PrivateFiles.write(directory.resolve(FILE_NAME), Files.readAllBytes(file));
    } catch (IOException e) {
      LOG.warn("Cannot write file={} in directory={}: {}", FILE_NAME, directory, e.toString());
    }
  }

  boolean isMarked(Path directory) throws IOException {
    Path file = dataPath.resolve(FILE_NAME);
    Path copy = directory.resolve(FILE_NAME);
    return FileExistence.isPresent(file)
        && FileExistence.isPresent(copy)
        && Files.mismatch(file, copy) < 0;
  }

  /** Durably invalidates every mark. */
  void deleteToken() throws IOException {
    if (Files.deleteIfExists(dataPath.resolve(FILE_NAME))) {
      DurableFiles.syncPath(dataPath);
    }
  }
}

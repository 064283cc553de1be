package io.homeward.consensus.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import io.homeward.common.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs that a node's earlier data directories have left in {@code consensus.log_directory}. The
 * log of another history is never due, so that its original disks can return. Its methods block.
 */
public final class OrphanedLogs {
  private static final Logger LOG = LoggerFactory.getLogger(OrphanedLogs.class);
  private static final String HISTORY_NAME = "history";

  private final LogLocation location;
  private final LogOwner owner;

  public OrphanedLogs(Path consensusDirectory, Path logDirectory, LogOwner owner) {
    location = new LogLocation(consensusDirectory, Optional.of(logDirectory));
    this.owner = owner;
  }

  /**
   * Marks the current log with {@code historyId}, and returns the other logs with that mark that
   * have not changed for {@code minAge}.
   */
  public List<Path> listDueLogs(long historyId, Duration minAge) throws IOException {
    // While the data disk is missing, the current log would look orphaned.
    Optional<Path> current = location.findExternalDirectory().filter(Files::isDirectory);
    if (current.isEmpty()) {
      return List.of();
    }
    byte[] history = Long.toHexString(historyId).getBytes(UTF_8);
    PrivateFiles.write(current.get().resolve(HISTORY_NAME), history);
    List<Path> dueLogs = new ArrayList<>();
    for (Path log : location.listOrphanedLogs(owner)) {
      Path historyFile = log.resolveSibling(HISTORY_NAME);
      if (!Files.isSameFile(Directories.getParent(log), current.get())
          && FileExistence.isPresent(historyFile)
          && Arrays.equals(Files.readAllBytes(historyFile), history)
          && isUnchangedSince(log, Instant.now().minus(minAge))) {
        dueLogs.add(log);
      }
    }
    return dueLogs;
  }

  /** Keeps each log's parent, so that a data directory that returns counts its log as damaged. */
  public static void deleteLogs(List<Path> logs) throws IOException {
    for (Path log : logs) {
      LOG.info("Deleting the Raft log of an earlier data directory in directory={}", log);
      Directories.deleteIfExists(log);
      DurableFiles.syncPath(Directories.getParent(log));
    }
  }

  private static boolean isUnchangedSince(Path log, Instant instant) throws IOException {
    for (Path file : Directories.listChildren(log)) {
      if (Files.getLastModifiedTime(file).toInstant().isAfter(instant)) {
        return false;
      }
    }
    return true;
  }
}

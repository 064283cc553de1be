package io.homeward.server;

import io.homeward.rpc.HistoryGuard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Binds storage directories to their node's history, and refuses those that may have another. */
final class HistoryBinder {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryBinder.class);

  private final PathListFile boundFile;
  private final JoinToken joinToken;

  HistoryBinder(Path dataPath) {
    boundFile =
        new PathListFile(
            dataPath.resolve("storage-bound.yaml"),
            "The directories that this node had before it joined its history.");
    joinToken = new JoinToken(dataPath);
  }

  /** Binds {@code directory} to {@code historyId}, unless the node has no history yet. */
  void bindAtStart(Path path, StorageDirectory directory, boolean isKnown, long historyId)
      throws IOException {
    checkOrigin(path, directory, isKnown);
    try {
      directory.bindHistory(historyId);
    } catch (UncheckedIOException e) {
      // A full disk of release 0.2.0 stays in use, and the next start repeats the write. In any
      // other case checkOrigin could refuse what this process writes there.
      boolean mayStayUnbound =
          directory.holdsUnboundData()
              || (directory.historyId() == HistoryGuard.NO_HISTORY
                  && boundFile.readPaths().isEmpty());
      if (!mayStayUnbound) {
        throw e;
      }
      LOG.warn("{}: {}", e.getMessage(), String.valueOf(e.getCause()));
    }
    if (historyId == HistoryGuard.NO_HISTORY && !directory.holdsData()) {
      joinToken.markDirectory(path);
    }
  }

  /** Durably records the directories of a node that has no history yet. */
  void recordPathsBeforeJoin(List<Path> paths) throws IOException {
    boundFile.addPaths(paths);
  }

  /** Binds {@code directories} to the history that this node is about to join. */
  void bindAtJoin(List<StorageDirectory> directories, long historyId) throws IOException {
    joinToken.deleteToken();
    for (StorageDirectory directory : directories) {
      directory.bindHistory(historyId);
    }
  }

  /**
   * Fails if {@code directory} may predate this node's history. A node that listed its directories
   * before joining owns unbound data only at a path that release 0.2.0 added after a rollback, or
   * in a directory that was empty before the node joined on that release.
   */
  private void checkOrigin(Path path, StorageDirectory directory, boolean isKnown)
      throws IOException {
    if (!directory.holdsUnboundData() || joinToken.isMarked(path)) {
      return;
    }
    List<Path> boundPaths = boundFile.readPaths();
    if (boundPaths.contains(path) || (!boundPaths.isEmpty() && !isKnown)) {
      throw new IOException(
          """
          The storage directory=%s holds data of an unknown history, from release 0.2.0, but this \
          node joined its history with other disks. Mount the original data directory. If 0.2.0 \
          wrote the data beside this one, delete %s from the data directory and restart the node\
          """
              .formatted(path, boundFile.getFileName()));
    }
  }
}

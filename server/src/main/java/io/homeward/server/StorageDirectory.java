package io.homeward.server;

import io.homeward.cluster.map.FileMapStore;
import io.homeward.common.FileExistence;
import io.homeward.common.Scheduler;
import io.homeward.rpc.HistoryGuard;
import io.homeward.storage.disk.FileSystemDisk;
import io.homeward.storage.node.StorageNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** One locked directory of the storage role. Its methods block on its disk. */
record StorageDirectory(
    DataDirectory directory,
    FileSystemDisk disk,
    Object deviceId,
    long historyId,
    boolean holdsData) {
  static final String EXTENTS_NAME = "extents";

  /** Returns whether a node of any release has opened {@code path} as a storage directory. */
  static boolean isInUse(Path path) throws IOException {
    return FileExistence.isPresent(path.resolve(DataDirectory.IDENTITY_FILE_NAME))
        && FileExistence.isPresent(path.resolve(EXTENTS_NAME));
  }

  static StorageDirectory openDirectory(DataDirectory directory, Scheduler scheduler)
      throws IOException {
    Path extents = directory.createSubdirectory(EXTENTS_NAME);
    try (Stream<Path> files = Files.list(extents)) {
      boolean holdsData =
          files.anyMatch(file -> StorageNode.isDataFile(file.getFileName().toString()));
      return new StorageDirectory(
          directory,
          new FileSystemDisk(extents, scheduler),
          Files.getAttribute(extents, "unix:dev"),
          createMapStore(directory).loadHistoryId(),
          holdsData);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static FileMapStore createMapStore(DataDirectory directory) {
    return new FileMapStore(directory.getPath().resolve(FileMapStore.FILE_NAME));
  }

  /** Returns whether release 0.2.0, which records no history here, has written the data. */
  boolean holdsUnboundData() {
    return holdsData && historyId == HistoryGuard.NO_HISTORY;
  }

  /** Fails if the directory may hold data of another history, whose ids this one would reuse. */
  void bindHistory(long newHistoryId) throws IOException {
    if (holdsUnboundData() && newHistoryId == HistoryGuard.NO_HISTORY) {
      throw new IOException(
          ("The storage directory=%s holds data of an unknown history, from release 0.2.0, but the"
                  + " data directory is new. Mount the node's data directory. If that is lost, empty"
                  + " the storage directory once fsck reports no missing extent")
              .formatted(directory.getPath()));
    }
    if (newHistoryId == historyId || newHistoryId == HistoryGuard.NO_HISTORY) {
      return;
    }
    if (holdsData && historyId != HistoryGuard.NO_HISTORY) {
      throw new IOException(
          "The storage directory=%s holds data of history=%s, but this node has history=%s"
              .formatted(
                  directory.getPath(),
                  HistoryGuard.formatHistory(historyId),
                  HistoryGuard.formatHistory(newHistoryId)));
    }
    createMapStore(directory).saveHistoryId(newHistoryId);
  }
}

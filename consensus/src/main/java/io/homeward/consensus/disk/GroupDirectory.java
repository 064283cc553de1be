package io.homeward.consensus.disk;

import static java.util.stream.Collectors.toCollection;

import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import io.homeward.common.PathIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The directory {@code group-N} and its {@code snapshots}, across all reopenings of a replica. Once
 * a process has seen one of them, it neither recreates it nor takes its absence for an empty or
 * damaged history: the history is intact if the directory returns.
 */
final class GroupDirectory {
  /** Ends the name of a group's directory until the group's log entries are deleted too. */
  static final String ERASED_SUFFIX = ".erased";

  static final String SNAPSHOTS_NAME = "snapshots";

  private static final String PREFIX = "group-";

  private final Path path;
  private final OpenSnapshot openSnapshot;
  private final Map<Path, PathIdentity> identitiesByPath = new ConcurrentHashMap<>();

  GroupDirectory(Path path) {
    this.path = path;
    openSnapshot =
        new OpenSnapshot(
            new StoredSnapshots(path.resolve(SNAPSHOTS_NAME)), path.resolve("restored-file"));
  }

  static Path getPath(Path consensusDirectory, int groupId) {
    return consensusDirectory.resolve(PREFIX + groupId);
  }

  static Set<Integer> listGroupIds(Path consensusDirectory) throws IOException {
    return listGroupIds(consensusDirectory, "");
  }

  /** Returns each {@code N} for which {@code group-N} followed by {@code suffix} exists. */
  static Set<Integer> listGroupIds(Path consensusDirectory, String suffix) throws IOException {
    return Directories.listNumbers(consensusDirectory, PREFIX, suffix).stream()
        .filter(number -> number <= Integer.MAX_VALUE)
        .map(Long::intValue)
        .collect(toCollection(TreeSet::new));
  }

  Path getPath() {
    return path;
  }

  Path getSnapshotsPath() {
    return path.resolve(SNAPSHOTS_NAME);
  }

  OpenSnapshot getOpenSnapshot() {
    return openSnapshot;
  }

  /** Fails if a directory that this process has seen is gone. Any thread may call it. */
  void requireKnownDirectories() throws DiskException {
    for (Path directory : List.of(path, getSnapshotsPath())) {
      PathIdentity identity =
          identitiesByPath.computeIfAbsent(directory, PathIdentity::trackOncePresent);
      if (identity.findLoss().isPresent()) {
        throw DiskException.createDirectoryLoss(directory);
      }
    }
  }

  /** Like {@link #requireKnownDirectories}, and returns the version to compare after reading. */
  DirectoryVersion startReading() throws IOException {
    DirectoryVersion version = DirectoryVersion.read(path);
    requireKnownDirectories();
    return version;
  }

  /** Creates the directories that this process has never seen. */
  void createIfNew() throws IOException {
    for (Path directory : List.of(path, getSnapshotsPath())) {
      boolean isPresent = FileExistence.isPresent(directory);
      requireKnownDirectories();
      if (!isPresent && !FileExistence.isPresent(directory)) {
        DurableFiles.syncPath(Directories.getParent(Files.createDirectory(directory)));
      }
    }
    requireKnownDirectories();
  }

  /** Renames the directory, after which the replica may create a new one. */
  void moveTo(Path target) throws IOException {
    requireKnownDirectories();
    Files.move(path, target);
    openSnapshot.close();
    identitiesByPath.clear();
    Directories.syncParent(path);
  }
}

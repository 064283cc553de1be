package io.homeward.server;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import io.homeward.consensus.disk.LogLocation;
import io.homeward.server.config.NodeConfig;
import io.homeward.server.config.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Allows a node to use the directories that its configuration names. It erases nothing. */
public final class DiskFormatter {
  /**
   * A formatted directory.
   *
   * @param mountPoint where the file system that holds it is mounted
   */
  public record Result(Path directory, Path mountPoint, long usableBytes, UserPrincipal owner) {}

  private final NodeConfig config;
  private final List<Path> storagePaths = new ArrayList<>();
  private final Optional<Path> logPath;

  public DiskFormatter(NodeConfig config) {
    this.config = config;
    if (config.hasRole(NodeRole.STORAGE)) {
      storagePaths.addAll(config.storage().directories());
      config.storage().journalDirectory().ifPresent(storagePaths::add);
      storagePaths.replaceAll(StorageDirectories::normalize);
    }
    logPath =
        config
            .consensus()
            .logDirectory()
            .filter(_ -> config.hasRole(NodeRole.INDEX))
            .map(StorageDirectories::normalize);
  }

  /** Formats {@code directories}, unless one is not configured or holds foreign files. */
  public List<Result> formatDirectories(List<Path> directories) throws IOException {
    String clusterId = config.cluster().readInitialMap().getClusterId();
    List<Path> paths = new ArrayList<>();
    for (Path directory : directories) {
      Path path = findConfiguredPath(StorageDirectories.normalize(directory));
      checkArgument(
          !Files.exists(path) || Files.isDirectory(path), "path=%s is not a directory", path);
      if (storagePaths.contains(path) && FileExistence.isPresent(path)) {
        DataDirectory.checkContent(path, clusterId, config.node().id());
      }
      paths.add(path);
    }
    List<Result> results = new ArrayList<>();
    for (Path path : paths) {
      results.add(formatDirectory(path));
    }
    return results;
  }

  /**
   * Formats each configured directory that the node has no record of, as the local cluster does.
   * One that the node has used and that is gone stays a missing disk.
   */
  public void formatNewDirectories() throws IOException {
    List<Path> newPaths = new ArrayList<>(storagePaths);
    if (!newPaths.isEmpty()) {
      PathListFile listFile = StorageDirectories.createListFile(config.dataDirectory());
      // The node would replace a damaged list in the same way.
      listFile.replaceIfDamaged(Set.copyOf(storagePaths));
      newPaths.removeAll(listFile.readPaths());
    }
    if (!isLogDirectoryUsable()) {
      newPaths.add(logPath.orElseThrow());
    }
    for (Path path : newPaths) {
      if (!FormatMarker.isFormatted(path)) {
        formatDirectory(path);
      }
    }
  }

  /** Fails if the Raft log would move to a directory that is not formatted. */
  public void checkLogDirectory() throws IOException {
    if (!isLogDirectoryUsable()) {
      Path path = logPath.orElseThrow();
      throw new IOException(
          "consensus.log_directory=%s is not formatted. %s"
              .formatted(path, FormatMarker.describeRemedy(path)));
    }
  }

  private boolean isLogDirectoryUsable() throws IOException {
    return logPath.isEmpty()
        || LogLocation.isInUse(
            config.dataDirectory().resolve(DataDirectory.CONSENSUS_NAME), logPath.get())
        || FormatMarker.isFormatted(logPath.get());
  }

  private Path findConfiguredPath(Path path) throws IOException {
    List<Path> configuredPaths = new ArrayList<>(storagePaths);
    logPath.ifPresent(configuredPaths::add);
    if (configuredPaths.contains(path)) {
      return path;
    }
    Path realPath = FileExistence.resolveRealPath(path);
    for (Path configuredPath : configuredPaths) {
      if (FileExistence.resolveRealPath(configuredPath).equals(realPath)) {
        return configuredPath;
      }
    }
    throw new IllegalArgumentException(
        "directory=%s is not in storage.directories, storage.journal_directory or consensus.log_directory of node %s, which has %s"
            .formatted(path, config.node().name(), configuredPaths));
  }

  private Result formatDirectory(Path path) throws IOException {
    DurableFiles.createDirectories(path);
    Path marker = FormatMarker.getFile(path);
    new FormatMarker(config.dataDirectory()).writeMarker(path);
    if (isOwnedByRoot(marker)) {
      // The node runs as the owner of its private key, and must read the marker.
      UserPrincipal nodeUser = Files.getOwner(config.tls().privateKeyFile());
      Files.setOwner(marker, nodeUser);
      if (isOwnedByRoot(path)) {
        // Only root can write to a new file system.
        Files.setOwner(path, nodeUser);
      }
      DurableFiles.syncPath(path);
    }
    return new Result(
        path,
        MountPoints.listCurrentMountPoints(path).stream().findFirst().orElse(Path.of("/")),
        path.toFile().getUsableSpace(),
        Files.getOwner(path));
  }

  private static boolean isOwnedByRoot(Path path) throws IOException {
    return Files.getAttribute(path, "unix:uid").equals(0);
  }
}

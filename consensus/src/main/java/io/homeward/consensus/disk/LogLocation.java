package io.homeward.consensus.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import io.homeward.common.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the shared log is: in the consensus directory, or on another device in a directory that the
 * file {@code log-location} names. That directory's name is random, so a node that starts with an
 * empty data directory never adopts an earlier log.
 */
public record LogLocation(Path consensusDirectory, Optional<Path> configuredDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(LogLocation.class);
  private static final String POINTER_NAME = "log-location";
  private static final String LOG_NAME = "log";
  private static final String EXTERNAL_PREFIX = "raft-";
  private static final String OWNER_NAME = "owner";

  /**
   * Returns whether {@code logDirectory} holds a log of any node, or the node with {@code
   * consensusDirectory} has put its log there. The replicas report a disk error themselves.
   */
  public static boolean isInUse(Path consensusDirectory, Path logDirectory) {
    try {
      return new LogLocation(consensusDirectory, Optional.empty())
              .findExternalDirectory()
              .filter(external -> logDirectory.equals(external.normalize().getParent()))
              .isPresent()
          || Directories.listChildren(logDirectory).stream()
              .anyMatch(child -> child.getFileName().toString().startsWith(EXTERNAL_PREFIX));
    } catch (IOException e) {
      LOG.warn("Cannot look for a Raft log in directory={}: {}", logDirectory, e.toString());
      return true;
    }
  }

  /** Returns whether a log has been created, on either device. */
  boolean hasLog() throws IOException {
    return FileExistence.isPresent(consensusDirectory.resolve(POINTER_NAME))
        || FileExistence.isPresent(consensusDirectory.resolve(LOG_NAME));
  }

  /** Returns the file that names a log on another device, if the setting asks for such a log. */
  Optional<Path> findPointerFile() {
    return configuredDirectory.map(_ -> consensusDirectory.resolve(POINTER_NAME));
  }

  /** Returns where the log is now, whatever the setting says. */
  Path getCurrentDirectory() throws IOException {
    return findExternalDirectory().orElse(consensusDirectory).resolve(LOG_NAME);
  }

  /** Returns the log's directory, after moving the log if the setting has changed. */
  Path prepareDirectory() throws IOException {
    Path pointer = consensusDirectory.resolve(POINTER_NAME);
    Optional<Path> external = findExternalDirectory();
    if (external.isPresent()) {
      if (!Files.isDirectory(external.get())) {
        throw new DiskException(
            DiskException.Kind.UNEXPLAINED,
            "The Raft log's directory %s is missing. Mount its device; if that is lost, create the directory"
                .formatted(external.get()),
            null);
      }
      PrivateFiles.restrictToOwner(external.get());
    }
    Path current = getCurrentDirectory();
    Optional<Path> configured = configuredDirectory.map(Path::toAbsolutePath);
    if (external.map(Directories::getParent).equals(configured)) {
      return current;
    }
    Path parent =
        configured
            .map(directory -> directory.resolve(EXTERNAL_PREFIX + UUID.randomUUID()))
            .orElse(consensusDirectory);
    DurableFiles.createDirectories(consensusDirectory);
    copyLog(current, parent);
    if (configured.isPresent()) {
      PrivateFiles.write(pointer, parent.toString());
    } else {
      Files.delete(pointer);
    }
    DurableFiles.syncPath(consensusDirectory);
    Directories.deleteIfExists(current);
    return parent.resolve(LOG_NAME);
  }

  /** Marks a log on another device as that of {@code owner}, since nodes may share the device. */
  void recordOwner(LogOwner owner) throws IOException {
    Optional<Path> external = findExternalDirectory();
    if (external.isPresent() && !isOwnedBy(external.get(), owner)) {
      PrivateFiles.write(external.get().resolve(OWNER_NAME), describeOwner(owner));
    }
  }

  /** Returns the logs that earlier data directories of {@code owner} have left on the device. */
  List<Path> listOrphanedLogs(LogOwner owner) throws IOException {
    List<Path> logs = new ArrayList<>();
    if (configuredDirectory.isPresent()) {
      Optional<Path> currentName = findExternalDirectory().map(Path::getFileName);
      for (Path child : Directories.listChildren(configuredDirectory.get())) {
        if (!currentName.equals(Optional.of(child.getFileName()))
            && isOwnedBy(child, owner)
            && Files.isDirectory(child.resolve(LOG_NAME))) {
          logs.add(child.resolve(LOG_NAME));
        }
      }
    }
    return logs;
  }

  /** One damaged owner file must not hide the other logs on the device. */
  private boolean isOwnedBy(Path directory, LogOwner owner) {
    Path file = directory.resolve(OWNER_NAME);
    try {
      return Files.isRegularFile(file)
          && Arrays.equals(Files.readAllBytes(file), describeOwner(owner).getBytes(UTF_8));
    } catch (IOException e) {
      LOG.error("Cannot read the owner of the Raft log in directory={}", directory, e);
      return false;
    }
  }

  private String describeOwner(LogOwner owner) {
    return owner.clusterId() + " " + owner.nodeId() + " " + consensusDirectory.toAbsolutePath();
  }

  Optional<Path> findExternalDirectory() throws IOException {
    Path pointer = consensusDirectory.resolve(POINTER_NAME);
    return FileExistence.isPresent(pointer)
        ? Optional.of(Path.of(Files.readString(pointer)))
        : Optional.empty();
  }

  private static void copyLog(Path source, Path targetParent) throws IOException {
    Path target = targetParent.resolve(LOG_NAME);
    DurableFiles.createDirectories(targetParent);
    PrivateFiles.restrictToOwner(targetParent);
    Directories.deleteIfExists(target);
    if (FileExistence.isPresent(source)) {
      DurableFiles.createDirectories(target);
      for (Path file : Directories.listChildren(source)) {
        DurableFiles.syncPath(Files.copy(file, target.resolve(file.getFileName())));
      }
      DurableFiles.syncPath(target);
    }
  }
}

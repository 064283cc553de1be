package io.homeward.consensus.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.homeward.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The durable record of one replica's damage. The marker {@code group-N.damaged} says that the
 * replica's files must not be used. When the rebuild starts, they move to {@code
 * group-N.quarantine}, and stay there until it has finished.
 */
record Quarantine(Path groupDirectory) {
  private static final String MARKER_SUFFIX = ".damaged";
  private static final String DIRECTORY_SUFFIX = ".quarantine";
  private static final String CAUSE_NAME = "cause";

  /** Returns whether {@code path} is the marker or the quarantine of any group. */
  static boolean isRecordOfDamage(Path path) {
    return path.toString().endsWith(MARKER_SUFFIX) || path.toString().endsWith(DIRECTORY_SUFFIX);
  }

  Path getDirectory() {
    return Path.of(groupDirectory + DIRECTORY_SUFFIX);
  }

  boolean isMarked() {
    return Files.exists(getMarker());
  }

  void writeMarker(DiskException damage) throws IOException {
    DurableFiles.syncPath(Files.writeString(getMarker(), String.valueOf(damage.getMessage())));
    Directories.syncParent(groupDirectory);
  }

  /** Returns the description of damage that is not repaired yet. */
  Optional<String> readCause() throws IOException {
    for (Path file : List.of(getMarker(), getDirectory().resolve(CAUSE_NAME))) {
      if (Files.exists(file)) {
        return Optional.of(new String(Files.readAllBytes(file), UTF_8));
      }
    }
    return Optional.empty();
  }

  /** Moves the marker into the quarantine, once the replica is empty. */
  void moveMarker() throws IOException {
    DurableFiles.createDirectories(getDirectory());
    Files.move(getMarker(), getDirectory().resolve(CAUSE_NAME), REPLACE_EXISTING);
    Directories.syncParent(groupDirectory);
  }

  void delete() throws IOException {
    Directories.deleteIfExists(getDirectory());
    Files.deleteIfExists(getMarker());
  }

  private Path getMarker() {
    return Path.of(groupDirectory + MARKER_SUFFIX);
  }
}

package io.homeward.consensus.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import io.homeward.common.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable record of one replica's damage. The marker {@code group-N.damaged} says that the
 * replica's files must not be used. When the rebuild starts, they move to {@code
 * group-N.quarantine}, and stay there until it has finished.
 *
 * <p>Until then the marker is revocable, because a failed read does not prove that the bytes are
 * lost. Its last line names the log that holds the group's entries, or is absent if none does.
 *
 * <p>The marker {@code group-N.truncated} says that the log is intact, but has lost its last
 * acknowledged writes. It stays until the replica is a voter again.
 */
record Quarantine(Path groupDirectory) {
  static final String CURRENT_LOG_NAME = "log";

  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);
  private static final String MARKER_SUFFIX = ".damaged";
  private static final String TRUNCATION_SUFFIX = ".truncated";
  private static final String DIRECTORY_SUFFIX = ".quarantine";
  private static final String CAUSE_NAME = "cause";
  private static final Pattern LOG_NAME_LINE = Pattern.compile("\nlog_name=(.+)\n\\z");

  /** Returns whether {@code path} is the marker or the quarantine of any group. */
  static boolean isRecordOfDamage(Path path) {
    return path.toString().endsWith(MARKER_SUFFIX) || path.toString().endsWith(DIRECTORY_SUFFIX);
  }

  Path getDirectory() {
    return Path.of(groupDirectory + DIRECTORY_SUFFIX);
  }

  boolean isMarked() throws IOException {
    return FileExistence.isPresent(getMarker());
  }

  /** {@code logName} is {@link #CURRENT_LOG_NAME}, or the name of a replaced log's directory. */
  void writeMarker(String cause, Optional<String> logName) throws IOException {
    PrivateFiles.write(
        getMarker(), cause + logName.map(name -> "\nlog_name=" + name + "\n").orElse(""));
  }

  /** Has no effect on a group of which the node has no replica. */
  void markTruncated(Path logDirectory) throws IOException {
    if (FileExistence.isPresent(groupDirectory)) {
      String cause =
          "The Raft log in directory=%s has lost acknowledged writes of %s, because a write-ahead file was deleted or damaged"
              .formatted(logDirectory, groupDirectory.getFileName());
      LOG.error("The replica counts as an empty disk until it has caught up: {}", cause);
      PrivateFiles.write(getTruncationMarker(), cause);
    }
  }

  boolean isTruncated() throws IOException {
    return FileExistence.isPresent(getTruncationMarker());
  }

  void deleteTruncationMarker() throws IOException {
    Files.deleteIfExists(getTruncationMarker());
  }

  /** Returns the log that holds the group's entries, if there is a revocable marker. */
  Optional<String> readLogName() throws IOException {
    Matcher line = LOG_NAME_LINE.matcher(isMarked() ? readText(getMarker()) : "");
    return line.find() ? Optional.of(line.group(1)) : Optional.empty();
  }

  /** Removes the log's name from the marker that holds {@code cause}. It needs no free space. */
  void makeMarkerFinal(String cause) throws IOException {
    try (FileChannel channel = FileChannel.open(getMarker(), CREATE, WRITE)) {
      channel.truncate(cause.getBytes(UTF_8).length).force(true);
    }
  }

  void deleteMarker() throws IOException {
    Files.deleteIfExists(getMarker());
    Directories.syncParent(groupDirectory);
  }

  private static String readText(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8);
  }

  /** Returns the description of damage that is not repaired yet. */
  Optional<String> readCause() throws IOException {
    for (Path file :
        List.of(getMarker(), getDirectory().resolve(CAUSE_NAME), getTruncationMarker())) {
      if (FileExistence.isPresent(file)) {
        return Optional.of(LOG_NAME_LINE.matcher(readText(file)).replaceFirst(""));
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

  private Path getTruncationMarker() {
    return Path.of(groupDirectory + TRUNCATION_SUFFIX);
  }

  private Path getMarker() {
    return Path.of(groupDirectory + MARKER_SUFFIX);
  }
}

package io.homeward.consensus.disk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.homeward.common.DurableFiles;
import io.homeward.protocol.consensus.MarkerIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** The empty files {@code marker-*} of a consensus directory, which no file copy can reproduce. */
record MarkerFiles(Path directory) {
  private static final String PREFIX = "marker-";
  private static final String COPY_PREFIX = PREFIX + "copy-";

  /** Without birth times, the JDK returns the mtime in their place. This offset reveals that. */
  private static final Duration MODIFICATION_TIME_OFFSET = Duration.ofMinutes(1);

  /** Allows for the rounding of file times, and for the delay between two system calls. */
  static final Duration TIME_TOLERANCE = Duration.ofSeconds(1);

  /** Durably creates a marker under a name that no earlier one had. */
  MarkerIdentity createMarker(boolean isCopy) throws IOException {
    Path file =
        Files.createFile(directory.resolve((isCopy ? COPY_PREFIX : PREFIX) + UUID.randomUUID()));
    try {
      Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(MODIFICATION_TIME_OFFSET)));
      DurableFiles.syncPath(file);
      DurableFiles.syncPath(directory);
      return readIdentity(file);
    } catch (IOException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  /**
   * Returns whether the file that {@code expected} describes is still in the directory. The birth
   * time identifies it after a {@code chown} or {@code chmod}, which change the ctime. The device
   * number is ignored, because it changes when a disk moves.
   */
  boolean hasOriginal(MarkerIdentity expected) throws IOException {
    MarkerIdentity actual;
    try {
      actual = readIdentity(directory.resolve(expected.getFileName()));
    } catch (NoSuchFileException _) {
      return false;
    }
    return actual.getInode() == expected.getInode()
        && actual.getModificationNanos() == expected.getModificationNanos()
        && (actual.getChangeNanos() == expected.getChangeNanos()
            || (actual.getBirthNanos() != 0 && actual.getBirthNanos() == expected.getBirthNanos()));
  }

  /**
   * Returns the only marker, if its name and times show that the directory has never been a copy.
   * Unlike {@link #hasOriginal}, this says nothing about the age of the log.
   */
  Optional<MarkerIdentity> findUncopiedMarker() throws IOException {
    List<Path> files = listMarkers();
    if (files.size() != 1) {
      return Optional.empty();
    }
    MarkerIdentity marker = readIdentity(files.getFirst());
    return !marker.getFileName().startsWith(COPY_PREFIX) && hasTimesOfCreation(marker)
        ? Optional.of(marker)
        : Optional.empty();
  }

  /** Returns whether one marker was created in this directory, and another copied into it. */
  boolean hasOriginalBesideCopy() throws IOException {
    Set<Boolean> kinds = new HashSet<>();
    for (Path file : listMarkers()) {
      kinds.add(hasTimesOfCreation(readIdentity(file)));
    }
    return kinds.size() == 2;
  }

  private static boolean hasTimesOfCreation(MarkerIdentity marker) {
    long creationNanos =
        marker.getBirthNanos() != 0 ? marker.getBirthNanos() : marker.getChangeNanos();
    Duration offset = Duration.ofNanos(creationNanos - marker.getModificationNanos());
    return offset.minus(MODIFICATION_TIME_OFFSET).abs().compareTo(TIME_TOLERANCE) <= 0;
  }

  /** Makes {@link #hasOriginal} false for every hard link to {@code marker}, as in a backup. */
  void invalidateMarker(MarkerIdentity marker) throws IOException {
    Files.setLastModifiedTime(
        directory.resolve(marker.getFileName()), FileTime.from(Instant.now()));
  }

  void deleteMarkersExcept(MarkerIdentity kept) throws IOException {
    for (Path file : listMarkers()) {
      if (!file.endsWith(kept.getFileName())) {
        Files.deleteIfExists(file);
      }
    }
  }

  List<Path> listMarkers() throws IOException {
    return Directories.listChildren(directory).stream()
        .filter(file -> file.getFileName().toString().startsWith(PREFIX))
        .toList();
  }

  private static MarkerIdentity readIdentity(Path file) throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(file, "unix:ino,ctime,creationTime,lastModifiedTime");
    long birthNanos = getNanos(attributes, "creationTime");
    long modificationNanos = getNanos(attributes, "lastModifiedTime");
    return MarkerIdentity.newBuilder()
        .setFileName(file.getFileName().toString())
        .setInode((Long) Objects.requireNonNull(attributes.get("ino")))
        .setChangeNanos(getNanos(attributes, "ctime"))
        .setModificationNanos(modificationNanos)
        .setBirthNanos(birthNanos == modificationNanos ? 0 : birthNanos)
        .build();
  }

  private static long getNanos(Map<String, Object> attributes, String name) {
    return ((FileTime) Objects.requireNonNull(attributes.get(name))).to(NANOSECONDS);
  }
}

package io.homeward.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes small files that only their owner can read, and makes existing files private. */
public final class PrivateFiles {
  /** The JDK puts a random 64-bit number into each name. */
  private static final Pattern TEMPORARY_NAME_PATTERN =
      Pattern.compile("\\.(.+?)[0-9]{12,20}\\.tmp");

  private PrivateFiles() {}

  public static void write(Path file, String content) throws IOException {
    write(file, content.getBytes(UTF_8));
  }

  /** Replaces {@code file} atomically and durably, creating its parent directories. */
  public static void write(Path file, byte[] content) throws IOException {
    if (Files.exists(file) && Arrays.equals(Files.readAllBytes(file), content)) {
      restrictToOwner(file);
      return;
    }
    Path directory = file.toAbsolutePath().resolveSibling("");
    Files.createDirectories(directory);
    // A temporary file is created with mode 0600.
    Path temporaryFile = Files.createTempFile(directory, "." + file.getFileName(), ".tmp");
    try {
      Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
      Files.move(temporaryFile, file, ATOMIC_MOVE);
    } catch (IOException e) {
      try {
        Files.deleteIfExists(temporaryFile);
      } catch (IOException deletionFailure) {
        e.addSuppressed(deletionFailure);
      }
      throw e;
    }
    DurableFiles.syncPath(directory);
  }

  /** Deletes what interrupted writes have left beside their files. No write may be running. */
  public static void deleteTemporaryFiles(Path directory) throws IOException {
    for (Path child : MoreFiles.listFiles(directory)) {
      Matcher name = TEMPORARY_NAME_PATTERN.matcher(child.getFileName().toString());
      if (name.matches() && Files.exists(directory.resolve(name.group(1)))) {
        Files.deleteIfExists(child);
      }
    }
  }

  /** Removes the permissions of the group and of others from a file or directory. */
  public static void restrictToOwner(Path path) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
    if (permissions.retainAll(PosixFilePermissions.fromString("rwx------"))) {
      Files.setPosixFilePermissions(path, permissions);
    }
  }
}

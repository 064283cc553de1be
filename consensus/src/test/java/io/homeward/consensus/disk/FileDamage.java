package io.homeward.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Damages files in place, so that their hard links and open descriptors see it. */
public final class FileDamage {
  private FileDamage() {}

  /** Returns the files below {@code directory} whose paths match {@code pattern}, sorted. */
  public static List<Path> listFiles(Path directory, String pattern) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(Files::isRegularFile)
          .filter(file -> directory.relativize(file).toString().matches(pattern))
          .sorted()
          .toList();
    }
  }

  /** Deletes what {@link #listFiles} returns, which must be at least one file. */
  public static void deleteFiles(Path directory, String pattern) throws IOException {
    List<Path> files = listFiles(directory, pattern);
    assertThat(files).as("files that match pattern=%s", pattern).isNotEmpty();
    for (Path file : files) {
      Files.delete(file);
    }
  }

  /** Copies {@code source} as a kill of the process that has it open would leave it. */
  public static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  /** Makes each read of {@code file} fail with {@code EIO}, until {@link #restoreFile}. */
  public static void makeUnreadable(Path file) throws IOException {
    // The first page of a process's memory is never mapped.
    replaceWithLink(file, Path.of("/proc/self/mem"));
  }

  /** Makes even {@code stat} fail for {@code file}, until {@link #restoreFile}. */
  public static void makeInaccessible(Path file) throws IOException {
    replaceWithLink(file, file);
  }

  /** {@code file} may have moved with its directory in the meantime. */
  public static void restoreFile(Path file) throws IOException {
    if (Files.isDirectory(getBackup(file))) {
      Files.delete(file);
    }
    Files.move(getBackup(file), file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static void replaceWithLink(Path file, Path target) throws IOException {
    Files.move(file, getBackup(file));
    Files.createSymbolicLink(file, target);
  }

  private static Path getBackup(Path file) {
    return file.resolveSibling("backup-" + file.getFileName());
  }

  /** A second call with the same arguments restores the file. */
  public static void flipBit(Path file, long offset) throws IOException {
    try (var access = new RandomAccessFile(file.toFile(), "rw")) {
      access.seek(offset);
      int value = access.read();
      access.seek(offset);
      access.write(value ^ (1 << (offset % Byte.SIZE)));
    }
  }
}

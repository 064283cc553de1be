package io.homeward.consensus.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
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

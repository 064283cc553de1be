package io.homeward.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** Writes small files that only their owner can read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  public static void write(Path file, String content) throws IOException {
    write(file, content.getBytes(UTF_8));
  }

  /** Replaces {@code file} atomically and durably, creating its parent directories. */
  public static void write(Path file, byte[] content) throws IOException {
    if (Files.exists(file) && Arrays.equals(Files.readAllBytes(file), content)) {
      return;
    }
    Path directory = file.toAbsolutePath().resolveSibling("");
    Files.createDirectories(directory);
    // A temporary file is created with mode 0600.
    Path temporaryFile = Files.createTempFile(directory, "." + file.getFileName(), ".tmp");
    Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
    Files.move(temporaryFile, file, ATOMIC_MOVE);
    DurableFiles.syncPath(directory);
  }
}

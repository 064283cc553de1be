package io.homeward.common;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Blocking file system operations whose effect survives a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Creates {@code directory} and its missing ancestors, and syncs the parent of each. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  /** Syncs the content of a file, or the entries of a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}

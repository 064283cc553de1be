package io.homeward.common;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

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

  /** Returns whether {@code file} has another name, so that a change would reach a backup too. */
  public static boolean hasHardLink(Path file) throws IOException {
    return (Integer) Files.getAttribute(file, "unix:nlink") > 1;
  }

  /** Gives {@code file} an inode of its own, if it exists and has a hard link. */
  public static void breakHardLink(Path file) throws IOException {
    if (Files.exists(file) && hasHardLink(file)) {
      Path copy = file.resolveSibling(file.getFileName() + ".copy");
      syncPath(Files.copy(file, copy, REPLACE_EXISTING));
      Files.move(copy, file, ATOMIC_MOVE);
      syncPath(file.toAbsolutePath().resolveSibling(""));
    }
  }

  /** Syncs the content of a file, or the entries of a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}

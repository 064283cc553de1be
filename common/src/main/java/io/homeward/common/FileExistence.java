package io.homeward.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;

/** Replaces {@link Files#exists}, which reports a file as absent after any I/O error. */
public final class FileExistence {
  private FileExistence() {}

  /** Returns false only if the file system says that {@code path} does not exist. */
  public static boolean isPresent(Path path) throws IOException {
    try {
      Files.readAttributes(path, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Returns {@code path} itself if it exists. It must be absolute. */
  public static Path findPresentAncestor(Path path) throws IOException {
    Path ancestor = path;
    while (!isPresent(ancestor)) {
      ancestor = Objects.requireNonNull(ancestor.getParent());
    }
    return ancestor;
  }

  /** Resolves the symbolic links in the part of the absolute {@code path} that exists. */
  public static Path resolveRealPath(Path path) throws IOException {
    Path ancestor = findPresentAncestor(path);
    return ancestor.toRealPath().resolve(ancestor.relativize(path));
  }
}

package io.homeward.consensus.disk;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import io.homeward.common.PathIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Lists and deletes directories that may be absent. */
final class Directories {
  private Directories() {}

  static void deleteIfExists(Path path) throws IOException {
    if (FileExistence.isPresent(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  static List<Path> listChildren(Path directory) throws IOException {
    return FileExistence.isPresent(directory) ? MoreFiles.listFiles(directory) : List.of();
  }

  /** Returns the highest {@code N} among the children named {@code prefix + N}. */
  static Optional<Long> findHighestNumber(Path directory, String prefix) throws IOException {
    return listChildren(directory).stream()
        .map(child -> child.getFileName().toString())
        .filter(name -> name.startsWith(prefix))
        .map(name -> Long.parseLong(name.substring(prefix.length())))
        .max(Comparator.naturalOrder());
  }

  /**
   * Tracks an open RocksDB database by its lock file, which RocksDB holds open and never replaces.
   * Unlike the directory's own identity, that also shows a deletion of only its content.
   */
  static PathIdentity trackDatabase(Path directory) {
    return PathIdentity.trackExisting(directory.resolve("LOCK"));
  }

  static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }

  static void syncParent(Path path) throws IOException {
    DurableFiles.syncPath(getParent(path));
  }
}

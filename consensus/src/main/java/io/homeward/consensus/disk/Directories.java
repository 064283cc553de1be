package io.homeward.consensus.disk;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
    return listNumbers(directory, prefix, "").stream().max(Comparator.naturalOrder());
  }

  /** Returns each {@code N} for which a child is named {@code prefix + N + suffix}. */
  static List<Long> listNumbers(Path directory, String prefix, String suffix) throws IOException {
    Pattern pattern =
        Pattern.compile(Pattern.quote(prefix) + "(0|[1-9][0-9]{0,17})" + Pattern.quote(suffix));
    return listChildren(directory).stream()
        .map(child -> pattern.matcher(child.getFileName().toString()))
        .filter(Matcher::matches)
        .map(name -> Long.parseLong(name.group(1)))
        .toList();
  }

  static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }

  static void syncParent(Path path) throws IOException {
    DurableFiles.syncPath(getParent(path));
  }
}

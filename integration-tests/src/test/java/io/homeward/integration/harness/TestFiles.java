package io.homeward.integration.harness;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Locates, copies and deletes the files of tests. */
public final class TestFiles {
  /** The root of the checkout. Tests run in the directory of their module. */
  public static final Path PROJECT_DIRECTORY = Path.of("").toAbsolutePath().getParent();

  private TestFiles() {}

  public static void deleteTree(Path directory) {
    try {
      if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Copies {@code source} to {@code target}, which must not exist. */
  public static void copyTree(Path source, Path target) {
    try (Stream<Path> paths = Files.walk(source)) {
      Files.createDirectories(target.getParent());
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)), COPY_ATTRIBUTES);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

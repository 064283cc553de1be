package io.homeward.integration.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Searches the files of running nodes. A sample must be random, so that no compression hides it.
 */
public final class DiskSearch {
  private DiskSearch() {}

  /** Returns the files below {@code directory} that hold any of {@code samples}. */
  public static List<Path> listFilesContaining(Path directory, byte[]... samples)
      throws IOException {
    List<String> texts =
        Arrays.stream(samples).map(sample -> new String(sample, ISO_8859_1)).toList();
    List<Path> found = new ArrayList<>();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            try {
              if (attributes.isRegularFile()
                  && texts.stream().anyMatch(Files.readString(file, ISO_8859_1)::contains)) {
                found.add(file);
              }
              return FileVisitResult.CONTINUE;
            } catch (IOException e) {
              return visitFileFailed(file, e);
            }
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
    return found;
  }
}

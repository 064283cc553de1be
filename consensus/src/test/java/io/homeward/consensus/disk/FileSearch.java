package io.homeward.consensus.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Searches the files of running replicas. */
public final class FileSearch {
  private FileSearch() {}

  public static List<Path> listFilesContaining(Path directory, String text) throws IOException {
    List<Path> found = new ArrayList<>();
    for (File file : com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile())) {
      try {
        if (file.isFile() && Files.readString(file.toPath(), ISO_8859_1).contains(text)) {
          found.add(file.toPath());
        }
      } catch (NoSuchFileException _) {
        // RocksDB has deleted an obsolete file in the background.
      }
    }
    return found;
  }
}

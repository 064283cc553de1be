package io.homeward.server;

import com.google.common.base.Throwables;
import io.homeward.common.FileExistence;
import io.homeward.server.config.ConfigurationException;
import io.homeward.server.config.Section;
import io.homeward.server.config.YamlFiles;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A durable set of paths in a YAML file. A missing file is an empty set. */
public final class PathListFile {
  private static final Logger LOG = LoggerFactory.getLogger(PathListFile.class);

  /** The content of the file. */
  public record Content(List<Path> paths) {}

  private final Path file;
  private final String comment;

  /** The replacement of a damaged file, until it can be written. */
  private @Nullable List<Path> unsavedPaths;

  PathListFile(Path file, String comment) {
    this.file = file;
    this.comment = comment;
  }

  Path getFileName() {
    return file.getFileName();
  }

  synchronized List<Path> readPaths() throws IOException {
    if (unsavedPaths != null) {
      return unsavedPaths;
    }
    return FileExistence.isPresent(file) ? YamlFiles.read(file, Content.class).paths() : List.of();
  }

  synchronized void addPaths(Collection<Path> newPaths) throws IOException {
    Set<Path> paths = new LinkedHashSet<>(readPaths());
    if (paths.addAll(newPaths)) {
      writePaths(paths);
    }
  }

  synchronized void removePaths(Collection<Path> oldPaths) throws IOException {
    Set<Path> paths = new LinkedHashSet<>(readPaths());
    if (paths.removeAll(oldPaths)) {
      writePaths(paths);
    }
  }

  /** Replaces the content with {@code paths} if the file cannot be parsed. */
  synchronized void replaceIfDamaged(Set<Path> paths) {
    try {
      readPaths();
    } catch (ConfigurationException | IOException e) {
      // After a read error the file may be intact. The next read reports that error.
      if (Throwables.getRootCause(e) instanceof IOException cause
          && !(cause instanceof CharacterCodingException)) {
        return;
      }
      LOG.error("Replacing the damaged file={} with paths={}: {}", file, paths, e.getMessage());
      try {
        writePaths(paths);
      } catch (IOException writeFailure) {
        LOG.warn("Cannot replace file={}: {}", file, writeFailure.toString());
        unsavedPaths = List.copyOf(paths);
      }
    }
  }

  private void writePaths(Set<Path> paths) throws IOException {
    YamlFiles.write(
        file, comment, Section.EMPTY.with("paths", paths.stream().map(Path::toString).toList()));
    unsavedPaths = null;
  }
}

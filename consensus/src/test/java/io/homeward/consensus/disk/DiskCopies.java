package io.homeward.consensus.disk;

import io.homeward.consensus.ConsensusSettings;
import java.io.IOException;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Copies the consensus directories of stopped nodes. */
public final class DiskCopies {
  private DiskCopies() {}

  public static void copyTree(Path source, Path target, CopyOption... options) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)), options);
      }
    }
  }

  /**
   * Removes the markers and their record, as in a directory of release 0.3.0. A new copy then
   * passes for the original, like a snapshot of the device.
   */
  public static void removeMarkers(Path directory) throws IOException {
    try (var resources = new RocksResources(ConsensusSettings.DEFAULTS);
        var log = new SharedLog(resources.getLogOptions(), directory.resolve("log"))) {
      log.call(
          database -> {
            database.delete(CopyDetector.RECORD_KEY);
            return database;
          });
    }
    for (Path marker : new MarkerFiles(directory).listMarkers()) {
      Files.delete(marker);
    }
  }
}

package io.homeward.server;

import io.homeward.common.FileExistence;
import io.homeward.common.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file by which {@code homeward disk format} allows a node to initialize a directory. An empty
 * disk looks like its own bare mount point, and a later mount would hide whatever the node wrote
 * there, so the node never decides this itself.
 *
 * <p>A marker that was written before the mount would show again whenever the disk is missing. So
 * it holds a token from the data directory, which changes once the node has consumed a marker.
 */
record FormatMarker(Path dataPath) {
  private static final Logger LOG = LoggerFactory.getLogger(FormatMarker.class);
  private static final String TOKEN_FILE_NAME = ".format-token";
  private static final byte[] INITIAL_TOKEN = {'0'};

  /** Release 0.3.0 understands this name too. */
  static Path getFile(Path directory) {
    return directory.resolve(".new-disk");
  }

  /** Returns whether {@code directory} has a marker, or is in use. */
  static boolean isFormatted(Path directory) throws IOException {
    return FileExistence.isPresent(getFile(directory)) || StorageDirectory.isInUse(directory);
  }

  /** Returns the remedy for a {@code directory} that the node may not use. */
  static String describeRemedy(Path directory) {
    return "Mount its disk. If the disk is new, then run `homeward disk format --config FILE %s`. Restart the node afterwards"
        .formatted(directory);
  }

  void writeMarker(Path directory) throws IOException {
    PrivateFiles.write(getFile(directory), readToken());
  }

  /** An empty marker, which an operator creates for release 0.3.0, never expires. */
  boolean hasCurrentMarker(Path directory) throws IOException {
    Path file = getFile(directory);
    return Files.exists(file)
        && (Files.size(file) == 0 || Arrays.equals(Files.readAllBytes(file), readToken()));
  }

  /** Only logs an error, since a full data directory must not stop the node. */
  void expireMarkers() {
    try {
      PrivateFiles.write(dataPath.resolve(TOKEN_FILE_NAME), UUID.randomUUID().toString());
    } catch (IOException e) {
      LOG.warn("Cannot write file={} in directory={}: {}", TOKEN_FILE_NAME, dataPath, e.toString());
    }
  }

  private byte[] readToken() throws IOException {
    Path file = dataPath.resolve(TOKEN_FILE_NAME);
    return FileExistence.isPresent(file) ? Files.readAllBytes(file) : INITIAL_TOKEN;
  }
}

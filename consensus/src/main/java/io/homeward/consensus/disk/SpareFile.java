package io.homeward.consensus.disk;

import io.homeward.consensus.DiskSpace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds space for the time when another program has filled the device. RocksDB cannot
 * even open a database without writing, so nobody could delete anything.
 */
record SpareFile(Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(SpareFile.class);
  private static final long MAX_BYTES = 32 << 20;
  private static final int CHUNK_BYTES = 64 << 10;

  /** Deletes the file if the device is nearly full, and creates it if there is room again. */
  void adjustTo(DiskSpace space) throws IOException {
    long sizeBytes = Math.min(MAX_BYTES, space.growthBytes()) / CHUNK_BYTES * CHUNK_BYTES;
    if (space.freeBytes() < sizeBytes / 2) {
      delete();
    } else if (space.freeBytes() > space.reserveBytes() + sizeBytes
        && file.toFile().length() < sizeBytes) {
      try (var output = Files.newOutputStream(file)) {
        byte[] chunk = new byte[CHUNK_BYTES];
        for (long writtenBytes = 0; writtenBytes < sizeBytes; writtenBytes += CHUNK_BYTES) {
          output.write(chunk);
        }
      }
    }
  }

  private void delete() throws IOException {
    if (Files.deleteIfExists(file)) {
      LOG.warn("The device is full; deleted {} to keep the index running", file);
    }
  }
}

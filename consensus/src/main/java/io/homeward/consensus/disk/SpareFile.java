package io.homeward.consensus.disk;

import io.homeward.consensus.DiskSpace;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds space for the time when another program has filled the device. RocksDB cannot
 * even open a database without writing, so nobody could delete anything.
 *
 * <p>That program would take whatever is freed while it still writes. So the file is released only
 * after the free space has stopped falling, and in two portions.
 */
final class SpareFile {
  private static final Logger LOG = LoggerFactory.getLogger(SpareFile.class);

  /** Opening the log rewrites its write-ahead files, usually one of 4 MiB, as a table. */
  private static final long MIN_PORTION_BYTES = 8 << 20;

  private static final long MAX_PORTION_BYTES = 16 << 20;
  private static final int PORTION_COUNT = 2;
  private static final int CHUNK_BYTES = 1 << 20;

  /** Two seconds, in which the free space falls by less than a chunk. */
  private static final int STABLE_MEASUREMENT_COUNT = 4;

  private final Path file;
  private long stableFreeBytes;
  private int stableCount;

  SpareFile(Path file) {
    this.file = file;
  }

  /**
   * Shrinks the file if the device stays nearly full, and restores it if there is room again. One
   * thread calls it after each measurement.
   *
   * @param isLogBlocked whether the log cannot open for lack of space
   */
  void adjustTo(DiskSpace space, boolean isLogBlocked) throws IOException {
    long portionBytes = Math.clamp(space.growthBytes(), MIN_PORTION_BYTES, MAX_PORTION_BYTES);
    long fullBytes = PORTION_COUNT * portionBytes;
    long sizeBytes = file.toFile().length();
    boolean isShort = isLogBlocked || space.freeBytes() < portionBytes * 3 / 4;
    if (!isShort || stableCount == 0 || space.freeBytes() < stableFreeBytes - CHUNK_BYTES) {
      stableFreeBytes = space.freeBytes();
      stableCount = isShort ? 1 : 0;
    } else if (stableCount++ == STABLE_MEASUREMENT_COUNT && sizeBytes > 0) {
      stableCount = 0;
      try (var access = new RandomAccessFile(file.toFile(), "rw")) {
        access.setLength(Math.max(0, sizeBytes - portionBytes));
      }
      LOG.warn("The device is full; released part of {} to keep the index running", file);
    }
    if (!isShort && sizeBytes < fullBytes && space.freeBytes() > space.reserveBytes() + fullBytes) {
      try (var output = Files.newOutputStream(file)) {
        byte[] chunk = new byte[CHUNK_BYTES];
        for (long writtenBytes = 0; writtenBytes < fullBytes; writtenBytes += CHUNK_BYTES) {
          output.write(chunk);
        }
      }
    }
  }
}

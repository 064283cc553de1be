package io.homeward.storage.node;

import static io.homeward.storage.disk.BlockFormat.BLOCK_SIZE;

import io.homeward.common.Futures;
import io.homeward.storage.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a range of blocks at start-up, with zeros in place of those that the device cannot read.
 */
final class SalvageReader {
  private static final Logger LOG = LoggerFactory.getLogger(SalvageReader.class);

  /** A device may take seconds for each failed read. */
  private static final int MAX_BAD_BLOCK_COUNT = 16;

  /** An unreadable block may be intact, and readable again after the next start. */
  record Result(ByteBuffer blocks, BitSet unreadableIndexes) {}

  private final Disk disk;
  private final String name;
  private final long firstIndex;
  private final ByteBuffer blocks;
  private final BitSet unreadableIndexes = new BitSet();

  private SalvageReader(Disk disk, String name, long firstIndex, int blockCount) {
    this.disk = disk;
    this.name = name;
    this.firstIndex = firstIndex;
    blocks = ByteBuffer.allocate(blockCount * BLOCK_SIZE);
  }

  /** Fails if the file cannot be opened, or if too many of the blocks are unreadable. */
  static CompletableFuture<Result> readBlocks(
      Disk disk, String name, long firstIndex, int blockCount) {
    var reader = new SalvageReader(disk, name, firstIndex, blockCount);
    return reader
        .readRange(0, blockCount)
        .thenApply(_ -> new Result(reader.blocks, reader.unreadableIndexes));
  }

  private CompletableFuture<ByteBuffer> readRange(int startIndex, int blockCount) {
    return disk.read(
            name,
            (firstIndex + startIndex) * BLOCK_SIZE,
            blockCount * BLOCK_SIZE,
            /* usesPageCache= */ false,
            bytes -> blocks.put(startIndex * BLOCK_SIZE, bytes, 0, bytes.limit()))
        .exceptionallyCompose(
            failure -> bisectRange(startIndex, blockCount, Futures.unwrap(failure)));
  }

  private CompletableFuture<ByteBuffer> bisectRange(
      int startIndex, int blockCount, Throwable cause) {
    if (!(cause instanceof IOException)
        || cause instanceof FileSystemException
        || unreadableIndexes.cardinality() == MAX_BAD_BLOCK_COUNT) {
      return CompletableFuture.failedFuture(cause);
    }
    if (blockCount <= 1) {
      unreadableIndexes.set(startIndex);
      LOG.error(
          "Cannot read block={} of file={}: {}", firstIndex + startIndex, name, cause.toString());
      return CompletableFuture.completedFuture(blocks);
    }
    int halfCount = blockCount / 2;
    return readRange(startIndex, halfCount)
        .thenCompose(_ -> readRange(startIndex + halfCount, blockCount - halfCount));
  }
}

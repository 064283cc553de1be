package io.homeward.storage.disk;

import static io.homeward.storage.disk.BlockFormat.BLOCK_SIZE;
import static io.homeward.storage.disk.BlockFormat.HEADER_SIZE;
import static io.homeward.storage.disk.BlockFormat.PAYLOAD_SIZE;

import io.homeward.protocol.storage.ByteRange;
import io.homeward.storage.Placements;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads verified bytes from a file in the {@link BlockFormat}. */
public record BlockFile(Disk disk, String name, BlockFormat format) {
  /** Ranges this close together are read in one operation. */
  private static final int MAX_GAP_BYTES = 64 << 10;

  private static final int MAX_SPAN_BYTES = 2 << 20;

  /** Returns the bytes of ascending {@code ranges}, back to back. Fails on any bad block. */
  public CompletableFuture<ByteBuf> readRanges(List<ByteRange> ranges, boolean usesPageCache) {
    ByteBuf output = Buffers.allocate((int) Placements.sumLengths(ranges));
    var result = new CompletableFuture<ByteBuf>();
    readSpans(ranges, 0, usesPageCache, output, result);
    return result;
  }

  private void readSpans(
      List<ByteRange> ranges,
      int startIndex,
      boolean usesPageCache,
      ByteBuf output,
      CompletableFuture<ByteBuf> result) {
    if (startIndex == ranges.size()) {
      result.complete(output);
      return;
    }
    int endIndex = findSpanEnd(ranges, startIndex);
    List<ByteRange> span = ranges.subList(startIndex, endIndex);
    long firstBlockIndex = span.getFirst().getOffset() / PAYLOAD_SIZE;
    long position = firstBlockIndex * BLOCK_SIZE;
    long endPosition = BlockFormat.getFileSize(Placements.getEndOffset(span.getLast()));
    disk.read(name, position, (int) (endPosition - position), usesPageCache)
        .thenAccept(
            blocks -> {
              try {
                span.forEach(range -> copyRange(blocks, firstBlockIndex, range, output));
              } finally {
                blocks.release();
              }
            })
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                readSpans(ranges, endIndex, usesPageCache, output, result);
              } else {
                output.release();
                result.completeExceptionally(failure);
              }
            });
  }

  private static int findSpanEnd(List<ByteRange> ranges, int startIndex) {
    long spanOffset = ranges.get(startIndex).getOffset();
    int index = startIndex + 1;
    while (index < ranges.size()
        && ranges.get(index).getOffset() - Placements.getEndOffset(ranges.get(index - 1))
            <= MAX_GAP_BYTES
        && Placements.getEndOffset(ranges.get(index)) - spanOffset <= MAX_SPAN_BYTES) {
      index++;
    }
    return index;
  }

  private void copyRange(ByteBuf blocks, long firstBlockIndex, ByteRange range, ByteBuf output) {
    ByteBuffer view = blocks.nioBuffer();
    long endOffset = Placements.getEndOffset(range);
    for (long offset = range.getOffset(); offset < endOffset; ) {
      long blockIndex = offset / PAYLOAD_SIZE;
      int position = (int) (blockIndex - firstBlockIndex) * BLOCK_SIZE;
      int start = (int) (offset % PAYLOAD_SIZE);
      int length = (int) Math.min(PAYLOAD_SIZE - start, endOffset - offset);
      if (format.verifyBlock(view, position, blockIndex) < start + length) {
        throw new UncheckedIOException(
            new IOException("Bad checksum in file=%s at block=%d".formatted(name, blockIndex)));
      }
      output.writeBytes(blocks, blocks.readerIndex() + position + HEADER_SIZE + start, length);
      offset += length;
    }
  }
}

package io.homeward.storage.disk;

import static io.homeward.storage.disk.BlockFormat.BLOCK_SIZE;
import static io.homeward.storage.disk.BlockFormat.PAYLOAD_SIZE;

import io.homeward.protocol.storage.ByteRange;
import io.homeward.storage.Placements;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads verified bytes from a file in the {@link BlockFormat}. */
public record BlockFile(Disk disk, String name, BlockFormat format) {
  /** Ranges this close together are read in one operation. */
  private static final int MAX_GAP_BYTES = 64 << 10;

  private static final int MAX_SPAN_BYTES = 2 << 20;

  /** Returns the bytes of ascending {@code ranges}, back to back. Fails on any bad block. */
  public CompletableFuture<ByteBuf> readRanges(List<ByteRange> ranges, boolean usesPageCache) {
    ByteBuf output = Buffers.allocate((int) Placements.sumLengths(ranges));
    ByteBuffer view = output.nioBuffer(0, output.capacity());
    var done = new CompletableFuture<Void>();
    readSpans(ranges, 0, usesPageCache, view, done);
    return done.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                output.release();
              }
            })
        .thenApply(_ -> output.writerIndex(output.capacity()));
  }

  /** Reads {@code range} from the device, and fails on any bad block. */
  public CompletableFuture<Void> verifyRange(ByteRange range) {
    var done = new CompletableFuture<Void>();
    readSpans(List.of(range), 0, /* usesPageCache= */ false, null, done);
    return done;
  }

  private void readSpans(
      List<ByteRange> ranges,
      int startIndex,
      boolean usesPageCache,
      @Nullable ByteBuffer output,
      CompletableFuture<Void> done) {
    if (startIndex == ranges.size()) {
      done.complete(null);
      return;
    }
    int endIndex = findSpanEnd(ranges, startIndex);
    List<ByteRange> span = ranges.subList(startIndex, endIndex);
    long firstBlockIndex = span.getFirst().getOffset() / PAYLOAD_SIZE;
    long position = firstBlockIndex * BLOCK_SIZE;
    long endPosition = BlockFormat.getFileSize(Placements.getEndOffset(span.getLast()));
    disk.read(
            name,
            position,
            (int) (endPosition - position),
            usesPageCache,
            blocks -> decodeSpan(blocks, firstBlockIndex, span, output))
        .whenComplete(
            (badBlockIndex, failure) -> {
              if (failure != null) {
                done.completeExceptionally(failure);
              } else if (badBlockIndex.isPresent()) {
                done.completeExceptionally(
                    new IOException(
                        "Bad checksum in file=%s at block=%d"
                            .formatted(name, badBlockIndex.getAsLong())));
              } else {
                readSpans(ranges, endIndex, usesPageCache, output, done);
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

  private OptionalLong decodeSpan(
      ByteBuffer blocks, long firstBlockIndex, List<ByteRange> span, @Nullable ByteBuffer output) {
    for (ByteRange range : span) {
      OptionalLong badBlockIndex = format.decodeRange(blocks, firstBlockIndex, range, output);
      if (badBlockIndex.isPresent()) {
        return badBlockIndex;
      }
    }
    return OptionalLong.empty();
  }
}

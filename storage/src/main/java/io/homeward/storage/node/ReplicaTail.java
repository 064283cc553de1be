package io.homeward.storage.node;

import static io.homeward.storage.disk.BlockFormat.BLOCK_SIZE;
import static io.homeward.storage.disk.BlockFormat.HEADER_SIZE;
import static io.homeward.storage.disk.BlockFormat.PAYLOAD_SIZE;

import io.homeward.storage.disk.BlockFormat;
import io.homeward.storage.disk.Buffers;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.Disk.FileWriter;
import io.homeward.storage.node.JournalFormat.Entry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The blocks of an open replica's file that its last write may have torn, up to the last valid one.
 * An incomplete block among them is torn or damaged. Only the index knows which, since it knows
 * whether the bytes were acknowledged. Damage before the tail is left to the scrubber.
 */
final class ReplicaTail {
  private final BlockFormat format;
  private final long firstIndex;
  private final ByteBuffer blocks;
  private int blockCount;

  private ReplicaTail(ReplicaId id, long firstIndex, ByteBuffer blocks) {
    format = id.getFormat();
    this.firstIndex = firstIndex;
    this.blocks = blocks;
    blockCount = blocks.limit() / BLOCK_SIZE;
    // A reused file continues with old contents.
    while (blockCount > 0 && !getPayload(blockCount - 1).hasRemaining()) {
      blockCount--;
    }
  }

  static ReplicaTail createEmpty(ReplicaId id) {
    return new ReplicaTail(id, 0, ByteBuffer.allocate(0));
  }

  /** Reads the tail of the file's first {@code endIndex} blocks. */
  static CompletableFuture<ReplicaTail> readTail(Disk disk, ReplicaId id, long endIndex) {
    long firstIndex = Math.max(0, endIndex - ReplicaWriter.MAX_FLUSH_BLOCKS);
    String name = new FileName.OpenReplica(id).toString();
    return SalvageReader.readBlocks(disk, name, firstIndex, (int) (endIndex - firstIndex))
        .thenApply(blocks -> new ReplicaTail(id, firstIndex, blocks))
        .thenCompose(
            tail ->
                firstIndex == 0 || firstIndex + tail.blockCount == endIndex
                    ? CompletableFuture.completedFuture(tail)
                    : readTail(disk, id, firstIndex + tail.blockCount));
  }

  /** Returns the offset after the last valid byte. */
  long getEndOffset() {
    return blockCount == 0 ? 0 : getPayloadEndOffset(blockCount - 1);
  }

  /** Returns a copy of the last block's payload, or no bytes if that block is full. */
  ByteBuf copyPartialBlock() {
    return getEndOffset() % PAYLOAD_SIZE == 0
        ? Unpooled.EMPTY_BUFFER
        : Buffers.copyOf(getPayload(blockCount - 1));
  }

  /** Returns the offset of the first invalid byte that valid ones follow. */
  OptionalLong findGapOffset() {
    return streamIncompleteBlocks().mapToLong(this::getPayloadEndOffset).findFirst();
  }

  /** Writes what the ascending {@code entries} add to the incomplete blocks before the last one. */
  CompletableFuture<Void> fillGaps(FileWriter file, List<Entry> entries) {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (int index : streamIncompleteBlocks().toArray()) {
      if (extendBlock(index, entries)) {
        long position = (firstIndex + index) * BLOCK_SIZE;
        ByteBuffer block = blocks.slice(index * BLOCK_SIZE, BLOCK_SIZE);
        done = done.thenCompose(_ -> file.write(position, BLOCK_SIZE, target -> target.put(block)));
      }
    }
    return done;
  }

  private boolean extendBlock(int index, List<Entry> entries) {
    ByteBuffer payload = ByteBuffer.allocate(PAYLOAD_SIZE).put(getPayload(index));
    int durableLength = payload.position();
    for (Entry entry : entries) {
      ByteBuf bytes = entry.sliceFrom((firstIndex + index) * PAYLOAD_SIZE + payload.position());
      payload.put(bytes.nioBuffer(0, Math.min(bytes.readableBytes(), payload.remaining())));
    }
    if (payload.position() == durableLength) {
      return false;
    }
    ByteBuffer[] sources = {payload.flip()};
    format.encodeBlocks(
        firstIndex + index, sources, durableLength, blocks.slice(index * BLOCK_SIZE, BLOCK_SIZE));
    return true;
  }

  private IntStream streamIncompleteBlocks() {
    return IntStream.range(0, blockCount - 1)
        .filter(index -> getPayload(index).remaining() < PAYLOAD_SIZE);
  }

  private long getPayloadEndOffset(int index) {
    return (firstIndex + index) * PAYLOAD_SIZE + getPayload(index).remaining();
  }

  private ByteBuffer getPayload(int index) {
    int position = index * BLOCK_SIZE;
    return blocks.slice(
        position + HEADER_SIZE, format.verifyBlock(blocks, position, firstIndex + index));
  }
}

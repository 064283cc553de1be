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
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The blocks of an open replica's file that its last write may have torn, up to the last valid one.
 * An incomplete block among them is torn or damaged. Only the index knows which, since it knows
 * whether the bytes were acknowledged. A block that the device cannot read may be intact, so it
 * stays in the file. Damage before the tail is left to the scrubber.
 */
final class ReplicaTail {
  /** Bounds the memory for entries that lie far beyond the file, as after a journal's absence. */
  private static final int MAX_EXTENDED_BLOCKS = 8192;

  private final BlockFormat format;
  private final long firstIndex;
  private final BitSet unreadableIndexes;
  private ByteBuffer blocks;
  private int blockCount;

  private ReplicaTail(ReplicaId id, long firstIndex, SalvageReader.Result result) {
    format = id.getFormat();
    this.firstIndex = firstIndex;
    blocks = result.blocks();
    unreadableIndexes = result.unreadableIndexes();
    blockCount = blocks.limit() / BLOCK_SIZE;
    // A reused file continues with old contents.
    dropInvalidLastBlocks();
  }

  private void dropInvalidLastBlocks() {
    while (blockCount > 0
        && !isLastBlockUnreadable()
        && !getPayload(blockCount - 1).hasRemaining()) {
      blockCount--;
    }
  }

  private boolean isLastBlockUnreadable() {
    return blockCount > 0 && unreadableIndexes.get(blockCount - 1);
  }

  static ReplicaTail createEmpty(ReplicaId id) {
    return new ReplicaTail(id, 0, new SalvageReader.Result(ByteBuffer.allocate(0), new BitSet()));
  }

  static CompletableFuture<ReplicaTail> readTail(Disk disk, ReplicaId id, String name) {
    return disk.getFileSize(name).thenCompose(size -> readTail(disk, id, name, size / BLOCK_SIZE));
  }

  /** Reads the tail of the file's first {@code endIndex} blocks. */
  private static CompletableFuture<ReplicaTail> readTail(
      Disk disk, ReplicaId id, String name, long endIndex) {
    long firstIndex = Math.max(0, endIndex - ReplicaWriter.MAX_FLUSH_BLOCKS);
    return SalvageReader.readBlocks(disk, name, firstIndex, (int) (endIndex - firstIndex))
        .thenApply(result -> new ReplicaTail(id, firstIndex, result))
        .thenCompose(
            tail ->
                firstIndex == 0 || firstIndex + tail.blockCount == endIndex
                    ? CompletableFuture.completedFuture(tail)
                    : readTail(disk, id, name, firstIndex + tail.blockCount));
  }

  /** Returns the offset after the last byte that is or may be valid. */
  long getEndOffset() {
    if (isLastBlockUnreadable()) {
      return (firstIndex + blockCount) * PAYLOAD_SIZE;
    }
    return blockCount == 0 ? 0 : getPayloadEndOffset(blockCount - 1);
  }

  /** Returns the offset after the last byte that is known to be valid. */
  long getVerifiedEndOffset() {
    int index = unreadableIndexes.previousClearBit(blockCount - 1);
    return index < 0 ? 0 : getPayloadEndOffset(index);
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

  /**
   * Writes what the ascending {@code entries} add to the incomplete blocks before the last one. If
   * some entries do not continue the file, it also writes the blocks that they fill after it.
   */
  CompletableFuture<Void> fillGaps(FileWriter file, List<Entry> entries) {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    int endIndex =
        addBlocksForDetachedEntries(entries) || isLastBlockUnreadable()
            ? blockCount
            : blockCount - 1;
    for (int index = 0; index < endIndex; index++) {
      if (extendBlock(index, entries)) {
        long position = (firstIndex + index) * BLOCK_SIZE;
        ByteBuffer block = blocks.slice(index * BLOCK_SIZE, BLOCK_SIZE);
        done = done.thenCompose(_ -> file.write(position, BLOCK_SIZE, target -> target.put(block)));
      }
    }
    dropInvalidLastBlocks();
    return done;
  }

  private boolean addBlocksForDetachedEntries(List<Entry> entries) {
    long endOffset = getEndOffset();
    boolean isDetached = false;
    for (Entry entry : entries) {
      if (entry.getEndOffset() <= (firstIndex + MAX_EXTENDED_BLOCKS) * PAYLOAD_SIZE) {
        isDetached |= entry.offset() > endOffset;
        endOffset = Math.max(endOffset, entry.getEndOffset());
      }
    }
    if (isDetached) {
      ByteBuffer validBlocks = blocks.slice(0, blockCount * BLOCK_SIZE);
      blockCount = (int) (Math.ceilDiv(endOffset, PAYLOAD_SIZE) - firstIndex);
      blocks = ByteBuffer.allocate(blockCount * BLOCK_SIZE).put(validBlocks).clear();
    }
    return isDetached;
  }

  private boolean extendBlock(int index, List<Entry> entries) {
    ByteBuffer payload = ByteBuffer.allocate(PAYLOAD_SIZE).put(getPayload(index));
    int durableLength = payload.position();
    if (durableLength == PAYLOAD_SIZE) {
      return false;
    }
    for (Entry entry : entries) {
      ByteBuf bytes = entry.sliceFrom((firstIndex + index) * PAYLOAD_SIZE + payload.position());
      payload.put(bytes.nioBuffer(0, Math.min(bytes.readableBytes(), payload.remaining())));
    }
    if (payload.position() == durableLength
        || (unreadableIndexes.get(index) && payload.hasRemaining())) {
      return false;
    }
    unreadableIndexes.clear(index);
    ByteBuffer[] sources = {payload.flip()};
    format.encodeBlocks(
        firstIndex + index, sources, durableLength, blocks.slice(index * BLOCK_SIZE, BLOCK_SIZE));
    return true;
  }

  private IntStream streamIncompleteBlocks() {
    return IntStream.range(0, isLastBlockUnreadable() ? blockCount : blockCount - 1)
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

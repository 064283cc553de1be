package io.homeward.storage.disk;

import io.homeward.protocol.storage.ByteRange;
import io.homeward.storage.Placements;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A byte stream in checksummed 4 KiB blocks. Checksums cover the stream's identity and the block's
 * index, so a block that is intact but in the wrong file or position is rejected.
 *
 * <p>An append rewrites the stream's last, partial block. Its header therefore has two slots: the
 * new length, and the length that was already durable. A torn write leaves one of them valid.
 */
public record BlockFormat(long extentId, long streamId) {
  public static final int BLOCK_SIZE = Disk.ALIGNMENT;
  public static final int HEADER_SIZE = 16;
  public static final int PAYLOAD_SIZE = BLOCK_SIZE - HEADER_SIZE;

  private static final int FORMAT_VERSION = 1;
  private static final int CURRENT_SLOT = 4;
  private static final int PREVIOUS_SLOT = 10;
  private static final byte[] ZEROS = new byte[PAYLOAD_SIZE];

  /** Returns the size of a file that holds {@code length} bytes. */
  public static long getFileSize(long length) {
    return Math.ceilDiv(length, PAYLOAD_SIZE) * BLOCK_SIZE;
  }

  /**
   * Fills {@code blocks}, whose size is {@link #getFileSize} of the bytes of {@code sources}, which
   * it consumes.
   *
   * @param durableLength how many of these bytes the first block already holds on disk
   */
  public void encodeBlocks(
      long firstBlockIndex, ByteBuffer[] sources, int durableLength, ByteBuffer blocks) {
    var slots = new Slots(this, blocks);
    int sourceIndex = 0;
    for (int position = 0; position < blocks.limit(); position += BLOCK_SIZE) {
      int length = 0;
      while (length < PAYLOAD_SIZE && sourceIndex < sources.length) {
        ByteBuffer source = sources[sourceIndex];
        int byteCount = Math.min(PAYLOAD_SIZE - length, source.remaining());
        blocks.put(position + HEADER_SIZE + length, source, source.position(), byteCount);
        length += byteCount;
        if (!source.position(source.position() + byteCount).hasRemaining()) {
          sourceIndex++;
        }
      }
      blocks.put(position + HEADER_SIZE + length, ZEROS, 0, PAYLOAD_SIZE - length);
      blocks.putInt(position, FORMAT_VERSION).putLong(position + HEADER_SIZE - Long.BYTES, 0);
      long blockIndex = firstBlockIndex + position / BLOCK_SIZE;
      slots.writeSlot(position, CURRENT_SLOT, blockIndex, length);
      if (position == 0 && durableLength > 0) {
        slots.writeSlot(position, PREVIOUS_SLOT, blockIndex, durableLength);
      }
    }
  }

  /**
   * Verifies the blocks of {@code range}, and puts its bytes into {@code output} unless that is
   * null. Returns the index of the first bad block, if there is one.
   */
  OptionalLong decodeRange(
      ByteBuffer blocks, long firstBlockIndex, ByteRange range, @Nullable ByteBuffer output) {
    var slots = new Slots(this, blocks);
    long endOffset = Placements.getEndOffset(range);
    for (long offset = range.getOffset(); offset < endOffset; ) {
      long blockIndex = offset / PAYLOAD_SIZE;
      int position = (int) (blockIndex - firstBlockIndex) * BLOCK_SIZE;
      int start = (int) (offset % PAYLOAD_SIZE);
      int length = (int) Math.min(PAYLOAD_SIZE - start, endOffset - offset);
      if (slots.verifyBlock(position, blockIndex) < start + length) {
        return OptionalLong.of(blockIndex);
      }
      if (output != null) {
        output.put(output.position(), blocks, position + HEADER_SIZE + start, length);
        output.position(output.position() + length);
      }
      offset += length;
    }
    return OptionalLong.empty();
  }

  /** Returns how many payload bytes of the block at {@code position} are verified; 0 if none. */
  public int verifyBlock(ByteBuffer blocks, int position, long blockIndex) {
    return new Slots(this, blocks).verifyBlock(position, blockIndex);
  }

  /** Writes and verifies the slots of one buffer's blocks, without an allocation for each. */
  private static final class Slots {
    private static final int BLOCK_INDEX_POSITION = 2 * Long.BYTES;
    private static final int LENGTH_POSITION = 3 * Long.BYTES;

    private final ByteBuffer blocks;
    private final ByteBuffer payload;
    private final ByteBuffer identity = ByteBuffer.allocate(LENGTH_POSITION + Integer.BYTES);
    private final CRC32C checksum = new CRC32C();

    Slots(BlockFormat format, ByteBuffer blocks) {
      this.blocks = blocks;
      payload = blocks.duplicate();
      identity.putLong(format.extentId()).putLong(format.streamId());
    }

    int verifyBlock(int position, long blockIndex) {
      if (blocks.limit() - position < BLOCK_SIZE || blocks.getInt(position) != FORMAT_VERSION) {
        return 0;
      }
      int length = verifySlot(position, CURRENT_SLOT, blockIndex);
      return length > 0 ? length : verifySlot(position, PREVIOUS_SLOT, blockIndex);
    }

    void writeSlot(int position, int slot, long blockIndex, int length) {
      blocks.putShort(position + slot, (short) length);
      blocks.putInt(position + slot + Short.BYTES, computeChecksum(position, blockIndex, length));
    }

    private int verifySlot(int position, int slot, long blockIndex) {
      int length = blocks.getShort(position + slot);
      boolean isValid =
          length > 0
              && length <= PAYLOAD_SIZE
              && blocks.getInt(position + slot + Short.BYTES)
                  == computeChecksum(position, blockIndex, length);
      return isValid ? length : 0;
    }

    @SuppressWarnings("ByteBufferBackingArray") // The identity fills its array.
    private int computeChecksum(int position, long blockIndex, int length) {
      identity.putLong(BLOCK_INDEX_POSITION, blockIndex).putInt(LENGTH_POSITION, length);
      checksum.reset();
      checksum.update(identity.array());
      checksum.update(
          payload.limit(position + HEADER_SIZE + length).position(position + HEADER_SIZE));
      return (int) checksum.getValue();
    }
  }
}

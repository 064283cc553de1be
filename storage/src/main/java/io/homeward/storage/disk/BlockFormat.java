package io.homeward.storage.disk;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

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

  /** Returns the size of a file that holds {@code length} bytes. */
  public static long getFileSize(long length) {
    return Math.ceilDiv(length, PAYLOAD_SIZE) * BLOCK_SIZE;
  }

  /**
   * Returns the blocks for the readable bytes of {@code data}, which stays unchanged.
   *
   * @param durableLength how many of these bytes the first block already holds on disk
   */
  public ByteBuf encodeBlocks(long firstBlockIndex, ByteBuf data, int durableLength) {
    int length = data.readableBytes();
    int size = (int) getFileSize(length);
    ByteBuf blocks = Buffers.allocateAligned(size);
    ByteBuffer view = blocks.nioBuffer(0, size);
    for (int offset = 0; offset < length; offset += PAYLOAD_SIZE) {
      int position = blocks.writerIndex();
      int payloadLength = Math.min(PAYLOAD_SIZE, length - offset);
      long blockIndex = firstBlockIndex + offset / PAYLOAD_SIZE;
      blocks.writeInt(FORMAT_VERSION).writeZero(HEADER_SIZE - Integer.BYTES);
      blocks.writeBytes(data, data.readerIndex() + offset, payloadLength);
      blocks.writeZero(PAYLOAD_SIZE - payloadLength);
      writeSlot(view, position, CURRENT_SLOT, blockIndex, payloadLength);
      if (offset == 0 && durableLength > 0) {
        writeSlot(view, position, PREVIOUS_SLOT, blockIndex, durableLength);
      }
    }
    return blocks;
  }

  /** Returns how many payload bytes of the block at {@code position} are verified; 0 if none. */
  public int verifyBlock(ByteBuffer blocks, int position, long blockIndex) {
    if (blocks.limit() - position < BLOCK_SIZE || blocks.getInt(position) != FORMAT_VERSION) {
      return 0;
    }
    int length = verifySlot(blocks, position, CURRENT_SLOT, blockIndex);
    return length > 0 ? length : verifySlot(blocks, position, PREVIOUS_SLOT, blockIndex);
  }

  private void writeSlot(ByteBuffer blocks, int position, int slot, long blockIndex, int length) {
    blocks.putShort(position + slot, (short) length);
    blocks.putInt(
        position + slot + Short.BYTES, computeChecksum(blocks, position, blockIndex, length));
  }

  private int verifySlot(ByteBuffer blocks, int position, int slot, long blockIndex) {
    int length = blocks.getShort(position + slot);
    boolean isValid =
        length > 0
            && length <= PAYLOAD_SIZE
            && blocks.getInt(position + slot + Short.BYTES)
                == computeChecksum(blocks, position, blockIndex, length);
    return isValid ? length : 0;
  }

  private int computeChecksum(ByteBuffer blocks, int position, long blockIndex, int length) {
    ByteBuffer identity = ByteBuffer.allocate(3 * Long.BYTES + Integer.BYTES);
    identity.putLong(extentId).putLong(streamId).putLong(blockIndex).putInt(length);
    var checksum = new CRC32C();
    checksum.update(identity.array());
    checksum.update(blocks.slice(position + HEADER_SIZE, length));
    return (int) checksum.getValue();
  }
}

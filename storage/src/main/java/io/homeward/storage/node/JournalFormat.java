package io.homeward.storage.node;

import io.homeward.storage.disk.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A journal segment is a series of groups, each at a multiple of 4 KiB. Segments are overwritten in
 * place, so old groups and parts of them remain. An old group is harmless, since the bytes at an
 * extent offset never change. A group starts with its segment's random nonce, so an object's
 * contents cannot pass for one.
 */
final class JournalFormat {
  /** One append. */
  record Entry(ReplicaId id, long offset, ByteBuf data) {
    int getEncodedSize() {
      return ENTRY_HEADER_SIZE + data.readableBytes();
    }

    long getEndOffset() {
      return offset + data.readableBytes();
    }

    /** Returns the bytes from the replica's {@code startOffset} on, or none if it lies outside. */
    ByteBuf sliceFrom(long startOffset) {
      return startOffset < offset || startOffset >= getEndOffset()
          ? Unpooled.EMPTY_BUFFER
          : data.slice((int) (startOffset - offset), (int) (getEndOffset() - startOffset));
    }
  }

  private static final int FORMAT_VERSION = 1;
  private static final int VERSION_POSITION = 8;
  private static final int CHECKSUM_POSITION = 12;
  private static final int LENGTH_POSITION = 16;
  private static final int GROUP_HEADER_SIZE = 20;
  private static final int ENTRY_HEADER_SIZE = 28;
  private static final byte[] ZEROS = new byte[Disk.ALIGNMENT];

  private JournalFormat() {}

  static int getGroupSize(int bodyLength) {
    return Math.ceilDiv(GROUP_HEADER_SIZE + bodyLength, Disk.ALIGNMENT) * Disk.ALIGNMENT;
  }

  /** Fills {@code group}, whose size is {@link #getGroupSize} of the entries' encoded sizes. */
  static void encodeGroup(long nonce, List<Entry> entries, ByteBuffer group) {
    group.putLong(nonce).putInt(FORMAT_VERSION).position(GROUP_HEADER_SIZE);
    for (Entry entry : entries) {
      ByteBuffer data = entry.data().nioBuffer();
      group.putLong(entry.id().extentId()).putLong(entry.id().replicaId());
      group.putLong(entry.offset()).putInt(data.remaining()).put(data);
    }
    int bodyLength = group.position() - GROUP_HEADER_SIZE;
    group.putInt(LENGTH_POSITION, bodyLength);
    group.putInt(CHECKSUM_POSITION, computeChecksum(group, 0, bodyLength));
    group.put(ZEROS, 0, group.remaining());
  }

  /** Returns the entries of every intact group. Their data are slices of {@code segment}. */
  static List<Entry> decodeSegment(long nonce, ByteBuf segment) {
    List<Entry> entries = new ArrayList<>();
    ByteBuffer view = segment.nioBuffer(0, segment.writerIndex());
    int position = 0;
    while (segment.writerIndex() - position >= GROUP_HEADER_SIZE) {
      int bodyLength = segment.getInt(position + LENGTH_POSITION);
      if (segment.getLong(position) == nonce
          && segment.getInt(position + VERSION_POSITION) == FORMAT_VERSION
          && bodyLength >= 0
          && bodyLength <= segment.writerIndex() - position - GROUP_HEADER_SIZE
          && segment.getInt(position + CHECKSUM_POSITION)
              == computeChecksum(view, position, bodyLength)) {
        decodeBody(segment.slice(position + GROUP_HEADER_SIZE, bodyLength), entries);
        position += getGroupSize(bodyLength);
      } else {
        position += Disk.ALIGNMENT;
      }
    }
    return entries;
  }

  private static void decodeBody(ByteBuf body, List<Entry> entries) {
    while (body.isReadable()) {
      var id = new ReplicaId(body.readLong(), body.readLong());
      entries.add(new Entry(id, body.readLong(), body.readSlice(body.readInt())));
    }
  }

  private static int computeChecksum(ByteBuffer buffer, int groupPosition, int bodyLength) {
    var checksum = new CRC32C();
    checksum.update(buffer.slice(groupPosition + LENGTH_POSITION, Integer.BYTES + bodyLength));
    return (int) checksum.getValue();
  }
}

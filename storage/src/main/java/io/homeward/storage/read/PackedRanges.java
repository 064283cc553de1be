package io.homeward.storage.read;

import static io.homeward.storage.Placements.createRange;
import static io.homeward.storage.Placements.getEndOffset;

import com.google.protobuf.InvalidProtocolBufferException;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.RangeMap;
import io.homeward.storage.ByteRanges;
import io.homeward.storage.StorageException;
import io.homeward.storage.StorageException.Reason;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Translates between an extent's logical offsets and the offsets of its packed live bytes. */
public final class PackedRanges {
  private static final int FORMAT_VERSION = 1;

  private final long[] logicalOffsets;

  /** One more than there are ranges: the last is the packed length. */
  private final long[] packedOffsets;

  /** {@code ranges} must be ascending and disjoint. */
  public PackedRanges(List<ByteRange> ranges) {
    List<ByteRange> merged = new ArrayList<>();
    for (ByteRange range : ranges) {
      long previousEnd = merged.isEmpty() ? 0 : getEndOffset(merged.getLast());
      if (range.getOffset() < previousEnd || getEndOffset(range) <= range.getOffset()) {
        throw new IllegalArgumentException(
            "Range offset=%d length=%d is empty or starts before previousEnd=%d"
                .formatted(range.getOffset(), range.getLength(), previousEnd));
      }
      ByteRanges.appendMerged(merged, range.getOffset(), range.getLength());
    }
    logicalOffsets = merged.stream().mapToLong(ByteRange::getOffset).toArray();
    packedOffsets = new long[merged.size() + 1];
    for (int i = 0; i < merged.size(); i++) {
      packedOffsets[i + 1] = packedOffsets[i] + merged.get(i).getLength();
    }
  }

  /** Parses a {@link RangeMap}, or throws an {@link IllegalArgumentException}. */
  public static PackedRanges decode(ByteBuffer encoded) {
    RangeMap map;
    try {
      map = RangeMap.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("The range map is malformed", e);
    }
    if (map.getFormatVersion() != FORMAT_VERSION || map.getGapsAndLengthsCount() % 2 != 0) {
      throw new IllegalArgumentException(
          "The range map has formatVersion=%d and valueCount=%d"
              .formatted(map.getFormatVersion(), map.getGapsAndLengthsCount()));
    }
    List<ByteRange> ranges = new ArrayList<>();
    long endOffset = 0;
    for (int i = 0; i < map.getGapsAndLengthsCount(); i += 2) {
      ranges.add(createRange(endOffset + map.getGapsAndLengths(i), map.getGapsAndLengths(i + 1)));
      endOffset = getEndOffset(ranges.getLast());
    }
    return new PackedRanges(ranges);
  }

  public byte[] encode() {
    RangeMap.Builder map = RangeMap.newBuilder().setFormatVersion(FORMAT_VERSION);
    long endOffset = 0;
    for (ByteRange range : toLogical(0, getPackedLength())) {
      map.addGapsAndLengths(range.getOffset() - endOffset).addGapsAndLengths(range.getLength());
      endOffset = getEndOffset(range);
    }
    return map.build().toByteArray();
  }

  public int getRangeCount() {
    return logicalOffsets.length;
  }

  public long getPackedLength() {
    return packedOffsets[logicalOffsets.length];
  }

  /** Throws a {@link StorageException} if any of the bytes were dropped. */
  public List<ByteRange> toPacked(List<ByteRange> logicalRanges) {
    List<ByteRange> packed = new ArrayList<>();
    for (ByteRange range : logicalRanges) {
      int index = findFloorIndex(logicalOffsets, range.getOffset());
      long offset =
          index < 0 ? 0 : packedOffsets[index] + range.getOffset() - logicalOffsets[index];
      if (index < 0 || offset + range.getLength() > packedOffsets[index + 1]) {
        throw new StorageException(
            Reason.SOURCE_DAMAGED,
            0,
            "The range offset=%d length=%d was released and dropped"
                .formatted(range.getOffset(), range.getLength()));
      }
      ByteRanges.appendMerged(packed, offset, range.getLength());
    }
    return packed;
  }

  /** Returns the logical ranges of the packed bytes {@code [startOffset, endOffset)}. */
  public List<ByteRange> toLogical(long startOffset, long endOffset) {
    List<ByteRange> logical = new ArrayList<>();
    int index = findFloorIndex(packedOffsets, startOffset);
    for (long offset = startOffset; offset < endOffset; index++) {
      long length = Math.min(endOffset, packedOffsets[index + 1]) - offset;
      logical.add(createRange(logicalOffsets[index] + offset - packedOffsets[index], length));
      offset += length;
    }
    return logical;
  }

  private static int findFloorIndex(long[] offsets, long offset) {
    int index = Arrays.binarySearch(offsets, offset);
    return index >= 0 ? index : -index - 2;
  }
}

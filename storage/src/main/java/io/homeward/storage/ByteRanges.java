package io.homeward.storage;

import static io.homeward.storage.Placements.createRange;
import static io.homeward.storage.Placements.getEndOffset;

import io.homeward.protocol.storage.ByteRange;
import java.util.ArrayList;
import java.util.List;

/** Operations on ascending lists of disjoint ranges. */
public final class ByteRanges {
  private ByteRanges() {}

  /** Adds a range at the end of {@code ranges}, merged with the last one if they touch. */
  public static void appendMerged(List<ByteRange> ranges, long offset, long length) {
    if (!ranges.isEmpty() && getEndOffset(ranges.getLast()) == offset) {
      ByteRange last = ranges.removeLast();
      ranges.add(createRange(last.getOffset(), last.getLength() + length));
    } else {
      ranges.add(createRange(offset, length));
    }
  }

  /** Returns the parts of {@code ranges} within {@code [startOffset, endOffset)}. */
  public static List<ByteRange> clip(List<ByteRange> ranges, long startOffset, long endOffset) {
    List<ByteRange> clipped = new ArrayList<>();
    for (ByteRange range : ranges) {
      long start = Math.max(startOffset, range.getOffset());
      long end = Math.min(endOffset, getEndOffset(range));
      if (start < end) {
        clipped.add(createRange(start, end - start));
      }
    }
    return clipped;
  }

  /** Throws unless {@code ranges} are ascending, disjoint and within the limit of one read. */
  public static void checkReadable(List<ByteRange> ranges) {
    long previousEnd = 0;
    long total = 0;
    for (ByteRange range : ranges) {
      if (range.getOffset() < previousEnd
          || range.getLength() <= 0
          || range.getLength() > StorageMethods.MAX_READ_BYTES - total
          || getEndOffset(range) < 0) {
        throw new IllegalArgumentException(
            "Range offset=%d length=%d is empty, out of order, or beyond maxReadBytes=%d"
                .formatted(range.getOffset(), range.getLength(), StorageMethods.MAX_READ_BYTES));
      }
      previousEnd = getEndOffset(range);
      total += range.getLength();
    }
    if (total == 0) {
      throw new IllegalArgumentException("A read needs at least one range");
    }
  }
}

package io.homeward.s3.wire;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import io.homeward.objectapi.ByteSelection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses the value of a Range header. */
public final class RangeHeader {
  private static final String UNIT = "bytes=";
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private RangeHeader() {}

  /** Returns the selection. No range, several ranges and a malformed one select everything. */
  public static ByteSelection parse(@Nullable String header) {
    int dashIndex = header == null ? -1 : header.indexOf('-');
    if (header == null || dashIndex < 0 || !AmzHeaders.hasPrefix(header, UNIT)) {
      return new ByteSelection.All();
    }
    String first = header.substring(UNIT.length(), dashIndex).trim();
    String last = header.substring(dashIndex + 1).trim();
    if (!DIGIT.matchesAllOf(first) || !DIGIT.matchesAllOf(last)) {
      return new ByteSelection.All();
    }
    if (first.isEmpty()) {
      return last.isEmpty() ? new ByteSelection.All() : new ByteSelection.Suffix(parseOffset(last));
    }
    var range = new ByteSelection.Range(parseOffset(first), parseOffset(last));
    return range.firstOffset() <= range.lastOffset() ? range : new ByteSelection.All();
  }

  public static boolean isRange(ByteSelection selection) {
    return selection instanceof ByteSelection.Range || selection instanceof ByteSelection.Suffix;
  }

  /** An empty or overflowing offset is past the end of every object. */
  private static long parseOffset(String digits) {
    return Objects.requireNonNullElse(Longs.tryParse(digits), Long.MAX_VALUE);
  }
}

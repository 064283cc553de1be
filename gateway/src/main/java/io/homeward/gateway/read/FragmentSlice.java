package io.homeward.gateway.read;

import com.google.common.math.LongMath;
import io.homeward.protocol.storage.Fragment;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** A view of the fragments of a byte range. It copies nothing, so many reads can share one list. */
final class FragmentSlice extends AbstractList<Fragment> implements RandomAccess {
  private final List<Fragment> fragments;

  /** The bytes of the first fragment that precede the range. */
  private final long headBytes;

  /** The bytes of the last fragment that follow the range. */
  private final long tailBytes;

  /** Selects up to {@code maxLength} bytes after the first {@code offset} of {@code source}. */
  FragmentSlice(List<Fragment> source, long offset, long maxLength) {
    int index = 0;
    long position = 0;
    while (index < source.size() && position + source.get(index).getLength() <= offset) {
      position += source.get(index++).getLength();
    }
    int firstIndex = index;
    headBytes = offset - position;
    long endOffset = LongMath.saturatedAdd(offset, maxLength);
    while (index < source.size() && position < endOffset) {
      position += source.get(index++).getLength();
    }
    tailBytes = Math.max(0, position - endOffset);
    fragments = source.subList(firstIndex, index);
  }

  @Override
  public Fragment get(int index) {
    Fragment fragment = fragments.get(index);
    long skippedBytes = index == 0 ? headBytes : 0;
    long removedBytes = skippedBytes + (index == size() - 1 ? tailBytes : 0);
    return removedBytes == 0
        ? fragment
        : fragment.toBuilder()
            .setOffset(fragment.getOffset() + skippedBytes)
            .setLength(fragment.getLength() - removedBytes)
            .build();
  }

  @Override
  public int size() {
    return fragments.size();
  }
}

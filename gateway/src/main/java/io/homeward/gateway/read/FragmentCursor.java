package io.homeward.gateway.read;

import io.homeward.protocol.storage.Fragment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Consumes a list of fragments by byte count. */
public final class FragmentCursor {
  private final Deque<Fragment> remaining;

  public FragmentCursor(List<Fragment> fragments) {
    remaining = new ArrayDeque<>(fragments);
  }

  public static long sumLengths(List<Fragment> fragments) {
    long sum = 0;
    for (Fragment fragment : fragments) {
      sum += fragment.getLength();
    }
    return sum;
  }

  /** Returns the fragments of the next {@code length} bytes, or of all if fewer are left. */
  public List<Fragment> takeBytes(long length) {
    List<Fragment> taken = new ArrayList<>();
    long missingLength = length;
    while (missingLength > 0 && !remaining.isEmpty()) {
      Fragment fragment = remaining.removeFirst();
      if (fragment.getLength() > missingLength) {
        remaining.addFirst(
            fragment.toBuilder()
                .setOffset(fragment.getOffset() + missingLength)
                .setLength(fragment.getLength() - missingLength)
                .build());
        fragment = fragment.toBuilder().setLength(missingLength).build();
      }
      taken.add(fragment);
      missingLength -= fragment.getLength();
    }
    return taken;
  }
}

package io.homeward.gateway;

import io.homeward.protocol.storage.Fragment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Consumes a list of fragments by byte count. */
final class FragmentCursor {
  private final Deque<Fragment> remaining;

  FragmentCursor(List<Fragment> fragments) {
    remaining = new ArrayDeque<>(fragments);
  }

  static long sumLengths(List<Fragment> fragments) {
    return fragments.stream().mapToLong(Fragment::getLength).sum();
  }

  /** Returns the fragments of the next {@code length} bytes, or of all if fewer are left. */
  List<Fragment> takeBytes(long length) {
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

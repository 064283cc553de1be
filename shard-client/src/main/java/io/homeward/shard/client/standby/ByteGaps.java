package io.homeward.shard.client.standby;

import io.homeward.common.Units;
import java.util.ArrayList;
import java.util.List;

/**
 * What keeps one copy of a bucket from having all its bytes in its own home.
 *
 * @param awaitedByteCount the bytes that it has yet to copy from another home
 * @param lostKeys the first keys with bytes in extents of its home that are lost, unreadable or
 *     only on silent nodes
 * @param obstacles why the other two figures may be too low
 */
public record ByteGaps(long awaitedByteCount, List<String> lostKeys, List<String> obstacles) {
  /** Returns whether the copy's home is known to have every byte of its rows. */
  public boolean isEmpty() {
    return awaitedByteCount == 0 && hasOnlyAwaited();
  }

  /** Like {@link #isEmpty}, apart from the awaited bytes. */
  public boolean hasOnlyAwaited() {
    return lostKeys.isEmpty() && obstacles.isEmpty();
  }

  /** Returns clauses whose subject is the copy, or an empty string if there is no gap. */
  public String describe() {
    List<String> clauses = new ArrayList<>();
    if (awaitedByteCount > 0) {
      clauses.add("it awaits " + Units.formatSize(awaitedByteCount));
    }
    if (!lostKeys.isEmpty()) {
      clauses.add(
          "it has lost the bytes of keys=%s, or their nodes do not answer".formatted(lostKeys));
    }
    clauses.addAll(obstacles);
    return String.join("; ", clauses);
  }
}

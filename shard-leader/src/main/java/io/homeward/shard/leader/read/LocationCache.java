package io.homeward.shard.leader.read;

import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The locations of extents at home that lookups have just needed. A hit saves a row and two
 * hand-overs between threads, and may be outdated like a follower's row. Thread-safe.
 */
final class LocationCache {
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  private static final int SLOT_COUNT = 1 << 12;

  private record Entry(ExtentLocation location, long readNanos) {}

  private final AtomicReferenceArray<@Nullable Entry> entries =
      new AtomicReferenceArray<>(SLOT_COUNT);

  @Nullable ExtentLocation findLocation(Fragment fragment, long nowNanos) {
    Entry entry = entries.get(getSlot(fragment.getExtentNonce()));
    return entry != null
            && entry.location().getExtentId() == fragment.getExtentId()
            && entry.location().getNonce() == fragment.getExtentNonce()
            && nowNanos - entry.readNanos() < MAX_AGE.toNanos()
        ? entry.location()
        : null;
  }

  /** Without a nonce, an extent's id may be given to another after lost commits. */
  void addLocation(ExtentLocation location, long readNanos) {
    if (location.getNonce() != 0) {
      entries.set(getSlot(location.getNonce()), new Entry(location, readNanos));
    }
  }

  private static int getSlot(long nonce) {
    return Long.hashCode(nonce) & (SLOT_COUNT - 1);
  }
}

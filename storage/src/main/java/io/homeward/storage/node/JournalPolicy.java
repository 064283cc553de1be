package io.homeward.storage.node;

import io.homeward.storage.StorageSettings;
import java.time.Duration;

/**
 * Decides whether small appends use the journal. It shares one sync among all replicas, but writes
 * every byte twice, which pays only where a sync is slow. So it is used until its own writes have
 * shown a fast device. If that device slows down later, it is busy, and second writes would add to
 * its load. See journal/decisions/one-write-per-byte.md.
 */
final class JournalPolicy {
  private static final int WINDOW_WRITE_COUNT = 32;

  /** A hard disk has a fast write now and then, but not this many in one window. */
  private static final int MIN_FAST_WRITE_COUNT = 16;

  private static final Duration MAX_FAST_SYNC_TIME = Duration.ofNanos(800_000);
  private static final long TRANSFER_NANOS_PER_BYTE = 1;

  private final boolean isJournalRequired;
  private boolean isDeviceFast;
  private int writeCount;
  private int fastWriteCount;

  JournalPolicy(StorageSettings settings) {
    // Both settings say that the data disks should sync rarely.
    isJournalRequired =
        settings.journalDirectory().isPresent() || settings.syncInterval().isPositive();
  }

  boolean usesJournal() {
    return isJournalRequired || !isDeviceFast;
  }

  void recordJournalWrite(int byteCount, long durationNanos) {
    if (durationNanos - byteCount * TRANSFER_NANOS_PER_BYTE < MAX_FAST_SYNC_TIME.toNanos()) {
      isDeviceFast |= ++fastWriteCount == MIN_FAST_WRITE_COUNT;
    }
    if (++writeCount == WINDOW_WRITE_COUNT) {
      writeCount = 0;
      fastWriteCount = 0;
    }
  }
}

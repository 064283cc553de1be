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
  // A fast write raises a score, and a slow one lowers it by one. So it grows if more than a
  // quarter are fast, which a busy SSD achieves and a hard disk does not.
  private static final int FAST_WRITE_SCORE = 3;
  private static final int FAST_DEVICE_SCORE = 48;

  private static final Duration MAX_FAST_SYNC_TIME = Duration.ofNanos(800_000);
  private static final long TRANSFER_NANOS_PER_BYTE = 1;

  private final boolean isJournalRequired;
  private boolean isDeviceFast;
  private int score;

  JournalPolicy(StorageSettings settings) {
    // Both settings say that the data disks should sync rarely.
    isJournalRequired =
        settings.journalDirectory().isPresent() || settings.syncInterval().isPositive();
  }

  boolean usesJournal() {
    return isJournalRequired || !isDeviceFast;
  }

  void recordJournalWrite(int byteCount, long durationNanos) {
    long syncNanos = durationNanos - byteCount * TRANSFER_NANOS_PER_BYTE;
    score =
        Math.clamp(
            score + (syncNanos < MAX_FAST_SYNC_TIME.toNanos() ? FAST_WRITE_SCORE : -1),
            0,
            FAST_DEVICE_SCORE);
    isDeviceFast |= score == FAST_DEVICE_SCORE;
  }
}

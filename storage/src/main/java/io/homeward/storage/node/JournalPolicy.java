package io.homeward.storage.node;

import io.homeward.common.Scheduler;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.disk.Disk.FileWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Decides whether small appends use the journal. It shares one sync among all replicas, but writes
 * every byte twice. That pays only where a sync is slow, so a fast device gets each append in its
 * replica's file. See journal/decisions/one-write-per-byte.md.
 *
 * <p>A device counts as fast if some of its writes are, since a busy thread delays the others.
 */
final class JournalPolicy {
  private static final int WINDOW_WRITE_COUNT = 32;
  private static final int MIN_FAST_WRITE_COUNT = 4;
  private static final Duration FAST_WRITE_TIME = Duration.ofNanos(500_000);

  /** A replica's file may also have to sync its metadata, which must not end its direct writes. */
  private static final Duration FAST_DIRECT_WRITE_TIME = FAST_WRITE_TIME.multipliedBy(2);

  private static final int TRANSFER_NANOS_PER_BYTE = 1;

  private final Scheduler scheduler;
  private final boolean isJournalRequired;
  private boolean isDeviceFast;
  private int writeCount;
  private int fastWriteCount;

  JournalPolicy(Scheduler scheduler, StorageSettings settings) {
    this.scheduler = scheduler;
    // Both settings say that the data disks should sync rarely.
    isJournalRequired =
        settings.journalDirectory().isPresent() || settings.syncInterval().isPositive();
  }

  boolean usesJournal() {
    return isJournalRequired || !isDeviceFast;
  }

  /** Calls {@link FileWriter#write} of a synced {@code file}, and records how long it takes. */
  CompletableFuture<Void> measureWrite(
      FileWriter file, long position, int length, Consumer<ByteBuffer> encoder) {
    long startNanos = scheduler.getNanoTime() + (long) length * TRANSFER_NANOS_PER_BYTE;
    return file.write(position, length, encoder)
        .thenRun(() -> recordWrite(scheduler.getNanoTime() - startNanos));
  }

  private void recordWrite(long syncNanos) {
    if (syncNanos < (isDeviceFast ? FAST_DIRECT_WRITE_TIME : FAST_WRITE_TIME).toNanos()) {
      fastWriteCount++;
    }
    if (++writeCount == WINDOW_WRITE_COUNT) {
      isDeviceFast = fastWriteCount >= MIN_FAST_WRITE_COUNT;
      writeCount = 0;
      fastWriteCount = 0;
    }
  }
}

package io.homeward.consensus.raft;

import io.homeward.consensus.DiskSpace;
import java.time.Duration;

/** Decides when a replica takes a snapshot, which lets it delete its older log. */
record SnapshotPolicy(long intervalBytes) {
  /** A large store keeps a long log, so that a restart needs no copy of the whole store. */
  private static final int MAX_INTERVAL_FACTOR = 16;

  /** A joiner would have to start over if the log behind its snapshot were dropped. */
  private static final int POSTPONEMENT_FACTOR = 8;

  /** Eight groups with two intervals of log each then take a quarter of the free space. */
  private static final int FREE_BYTES_PER_INTERVAL_BYTE = 64;

  private static final long MIN_SPACE_LIMIT_BYTES = 1 << 20;

  /** A snapshot also keeps tables that compactions have replaced, even while nobody writes. */
  private static final Duration FULL_DISK_INTERVAL = Duration.ofSeconds(10);

  private static final Duration MIN_AGE_BEFORE_COPY = Duration.ofSeconds(10);

  /** {@code newBytes} of log were applied in the time {@code age} since the last snapshot. */
  boolean isDue(
      long newBytes, Duration age, long storeBytes, DiskSpace space, boolean hasLaggingJoiner) {
    long dueBytes =
        Math.min(
            Math.clamp(storeBytes, intervalBytes, intervalBytes * MAX_INTERVAL_FACTOR),
            getSpaceLimitBytes(space));
    if (hasLaggingJoiner) {
      return newBytes >= dueBytes * POSTPONEMENT_FACTOR;
    }
    return newBytes >= dueBytes || (space.isFull() && age.compareTo(FULL_DISK_INTERVAL) > 0);
  }

  /**
   * Returns whether an empty replica should wait for a new snapshot, because a copy is much faster
   * than a replay. The minimum {@code age} admits the replica after one attempt, even under load.
   */
  boolean isDueBeforeCopy(long newBytes, Duration age) {
    return newBytes >= intervalBytes && age.compareTo(MIN_AGE_BEFORE_COPY) > 0;
  }

  /** Returns whether deleted entries should not wait for the log's next compaction. */
  boolean isSpaceShort(DiskSpace space) {
    return space.isFull() || getSpaceLimitBytes(space) < intervalBytes;
  }

  private static long getSpaceLimitBytes(DiskSpace space) {
    return space.equals(DiskSpace.NONE)
        ? Long.MAX_VALUE
        : Math.max(MIN_SPACE_LIMIT_BYTES, space.freeBytes() / FREE_BYTES_PER_INTERVAL_BYTE);
  }
}

package io.homeward.storage.node;

import io.homeward.common.load.DecayingSum;
import io.homeward.storage.StorageSettings;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Decides which appends of uploads use the journal. It shares one sync among all replicas and needs
 * no sync of metadata, but writes every byte twice. So a device that has proved fast gets long
 * appends directly, and shorter ones at a rate where their bytes cost more than a sync. If it slows
 * down later, it is busy, and second writes would add to its load. See
 * journal/decisions/one-write-per-byte.md.
 */
final class JournalPolicy {
  // A fast write raises a score, and a slow one lowers it by one. So it grows if more than a
  // quarter are fast, which a busy SSD achieves and a hard disk does not.
  private static final int FAST_WRITE_SCORE = 3;
  private static final int FAST_DEVICE_SCORE = 48;

  private static final Duration MAX_FAST_SYNC_TIME = Duration.ofNanos(800_000);
  private static final long TRANSFER_NANOS_PER_BYTE = 1;

  /** A longer chunk of a large upload goes straight to its file on any device. */
  private static final int MAX_SHORT_APPEND_BYTES = 128 << 10;

  /** A device is saturated while the journal spends over half of its time in such writes. */
  private static final Duration MIN_SLOW_WRITE_TIME = Duration.ofMillis(8);

  /** Single writes end the saturation, so only a new attempt shows whether it would return. */
  private static final Duration SATURATION_HOLD_TIME = Duration.ofSeconds(10);

  private final boolean isJournalRequired;
  private final long maxBytesPerSecond;
  private final DecayingSum smallAppendBytes = new DecayingSum(Duration.ofSeconds(1));
  private final DecayingSum slowWriteSeconds = new DecayingSum(Duration.ofMillis(200));
  private OptionalLong saturatedNanos = OptionalLong.empty();
  private boolean isDeviceFast;
  private int score;

  JournalPolicy(StorageSettings settings) {
    // Both settings say that the data disks should sync rarely.
    isJournalRequired =
        settings.journalDirectory().isPresent() || settings.syncInterval().isPositive();
    maxBytesPerSecond = settings.journalBytesPerSecond();
  }

  /** Returns whether the replicas' own files are fit to sync small appends. */
  boolean hasFastDataDisk() {
    return isDeviceFast && !isJournalRequired;
  }

  /** Returns whether {@code byteCount} bytes of one replica go to its file rather than twice. */
  boolean deservesOwnSync(int byteCount) {
    return byteCount > MAX_SHORT_APPEND_BYTES && hasFastDataDisk();
  }

  /** Counts one append of an upload, and returns whether it uses the journal. */
  boolean routeAppend(int byteCount, boolean isSmallUpload, long nowNanos) {
    boolean isShort = byteCount <= MAX_SHORT_APPEND_BYTES;
    if (!isShort && !isSmallUpload) {
      return false;
    }
    smallAppendBytes.add(byteCount, nowNanos);
    // The journal saves one sync of a growing file at any length, for byteCount more bytes.
    double relativeCost = isSaturated(nowNanos) ? 1 : (double) byteCount / MAX_SHORT_APPEND_BYTES;
    return !hasFastDataDisk()
        || (isShort && smallAppendBytes.getRate(nowNanos) * relativeCost < maxBytesPerSecond);
  }

  private boolean isSaturated(long nowNanos) {
    return saturatedNanos.isPresent()
        && nowNanos - saturatedNanos.getAsLong() < SATURATION_HOLD_TIME.toNanos();
  }

  void recordJournalWrite(int byteCount, long durationNanos, long nowNanos) {
    if (durationNanos >= MIN_SLOW_WRITE_TIME.toNanos()) {
      slowWriteSeconds.add(durationNanos / 1e9, nowNanos);
      if (slowWriteSeconds.getRate(nowNanos) > 0.5) {
        saturatedNanos = OptionalLong.of(nowNanos);
      }
    }
    long syncNanos = durationNanos - byteCount * TRANSFER_NANOS_PER_BYTE;
    score =
        Math.clamp(
            score + (syncNanos < MAX_FAST_SYNC_TIME.toNanos() ? FAST_WRITE_SCORE : -1),
            0,
            FAST_DEVICE_SCORE);
    isDeviceFast |= score == FAST_DEVICE_SCORE;
  }
}

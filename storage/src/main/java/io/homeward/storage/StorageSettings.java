package io.homeward.storage;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The tunables of the storage role.
 *
 * @param capacityBytes the disk space for replicas, the journal and the read cache, or 0 for all
 *     that the device has
 * @param syncInterval the least time between the starts of two journal syncs. At 600 uploads/s per
 *     node, 2 ms saves about 3% of its CPU. It is off because that adds 1 ms to the median upload;
 *     turn it on where the device's operations are limited. See
 *     journal/decisions/nearby-latency.md.
 * @param journalBytesPerSecond the rate of small appends from which a fast disk gets those of 128
 *     KiB without the journal. It is twice as high for half that length, unless the disk is
 *     saturated. 0 halves their disk bytes at any rate, but doubles their syncs, which costs a
 *     tenth more CPU. Use it to spare an SSD. See journal/decisions/one-write-per-byte.md.
 * @param scrubBytesPerSecond the most that the scrubber reads
 * @param scrubPause the least time between two passes of the scrubber
 * @param cacheRetention how long another region's bytes may stay in the read cache
 * @param directories where new replicas go, one for each data disk; if empty, the data directory
 * @param journalDirectory where the journal goes. On a device of its own, its syncs do not wait for
 *     copies, compaction or deletions. See journal/decisions/data-disks.md.
 */
public record StorageSettings(
    long capacityBytes,
    Duration syncInterval,
    long journalBytesPerSecond,
    long scrubBytesPerSecond,
    Duration scrubPause,
    Duration cacheRetention,
    List<Path> directories,
    Optional<Path> journalDirectory) {
  public static final StorageSettings DEFAULTS =
      new StorageSettings(
          0,
          Duration.ZERO,
          88 << 20,
          16 << 20,
          Duration.ofSeconds(30),
          Duration.ofMinutes(10),
          List.of(),
          Optional.empty());

  public StorageSettings {
    checkArgument(capacityBytes >= 0, "capacityBytes=%s must not be negative", capacityBytes);
    checkArgument(!syncInterval.isNegative(), "syncInterval=%s must not be negative", syncInterval);
    checkArgument(
        journalBytesPerSecond >= 0,
        "journalBytesPerSecond=%s must not be negative",
        journalBytesPerSecond);
    checkArgument(
        scrubBytesPerSecond > 0, "scrubBytesPerSecond=%s must be positive", scrubBytesPerSecond);
    checkArgument(scrubPause.isPositive(), "scrubPause=%s must be positive", scrubPause);
    checkArgument(
        cacheRetention.isPositive(), "cacheRetention=%s must be positive", cacheRetention);
  }

  public StorageSettings withCapacityBytes(long bytes) {
    return new StorageSettings(
        bytes,
        syncInterval,
        journalBytesPerSecond,
        scrubBytesPerSecond,
        scrubPause,
        cacheRetention,
        directories,
        journalDirectory);
  }

  public StorageSettings withJournalBytesPerSecond(long rate) {
    return new StorageSettings(
        capacityBytes,
        syncInterval,
        rate,
        scrubBytesPerSecond,
        scrubPause,
        cacheRetention,
        directories,
        journalDirectory);
  }

  public StorageSettings withSyncInterval(Duration interval) {
    return new StorageSettings(
        capacityBytes,
        interval,
        journalBytesPerSecond,
        scrubBytesPerSecond,
        scrubPause,
        cacheRetention,
        directories,
        journalDirectory);
  }
}

package io.homeward.shard.leader;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import io.homeward.protocol.cluster.SharedSettings;
import io.homeward.shard.client.ExtentCatalogClient;
import java.time.Duration;

/**
 * The settings of a shard leader's background work.
 *
 * @param gracePeriod how long the bytes of an overwritten or deleted version stay readable, so that
 *     running reads can finish
 * @param eraseDeadline the time within which released bytes leave the disks. Compaction starts
 *     after half of it.
 * @param repairDelay how long a node may be down before its home extents are repaired. Pending
 *     extents and last copies wait 5 s at most.
 * @param sessionTimeout how long a reachable gateway may fail to renew its session
 * @param minCodedBytes home extents of at least this size are erasure coded; 0 turns coding off
 */
public record ExtentSettings(
    Duration gracePeriod,
    Duration eraseDeadline,
    Duration repairDelay,
    Duration sessionTimeout,
    long minCodedBytes) {
  public static final ExtentSettings DEFAULTS =
      new ExtentSettings(
          Duration.ofSeconds(60),
          Duration.ofDays(7),
          Duration.ofSeconds(30),
          Duration.ofSeconds(30),
          64 << 10);

  public ExtentSettings {
    checkArgument(
        eraseDeadline.compareTo(gracePeriod) > 0,
        "eraseDeadline=%s must exceed gracePeriod=%s",
        eraseDeadline,
        gracePeriod);
    checkArgument(
        sessionTimeout.compareTo(ExtentCatalogClient.RENEWAL_INTERVAL) > 0,
        "sessionTimeout=%s must exceed the renewal interval of %sms",
        sessionTimeout,
        ExtentCatalogClient.RENEWAL_INTERVAL.toMillis());
  }

  /** Returns how long after a release its compaction is due. */
  public Duration getEraseDelay() {
    return eraseDeadline.dividedBy(2);
  }

  /** Like {@link #getEraseDelay}, but no compaction is due before the grace period ends. */
  public Duration getMaxEraseDelay() {
    return Comparators.max(getEraseDelay(), gracePeriod);
  }

  public static ExtentSettings from(SharedSettings shared) {
    return new ExtentSettings(
        Duration.ofMillis(shared.getGracePeriodMillis()),
        Duration.ofMillis(shared.getEraseDeadlineMillis()),
        Duration.ofMillis(shared.getRepairDelayMillis()),
        Duration.ofMillis(shared.getSessionTimeoutMillis()),
        shared.getMinCodedBytes());
  }
}

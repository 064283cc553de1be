package io.homeward.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The tunables of cluster membership.
 *
 * @param voterReplacementDelay how long an index node is down before spare nodes take its votes. It
 *     should exceed a restart, because every replacement copies a whole shard.
 * @param homeLease the duration of the leases that this node grants to the homes in other regions
 * @param requiresHomeLease false lets this node serve its home's buckets without such a lease
 */
public record ClusterSettings(
    Duration voterReplacementDelay, Duration homeLease, boolean requiresHomeLease) {
  /** Leaves time for a renewal that needs a second attempt. */
  private static final Duration MIN_HOME_LEASE = Duration.ofSeconds(10);

  public static final ClusterSettings DEFAULTS =
      new ClusterSettings(
          Duration.ofSeconds(30), Duration.ofMinutes(10), /* requiresHomeLease= */ true);

  public ClusterSettings {
    checkArgument(
        voterReplacementDelay.isPositive(),
        "voterReplacementDelay=%s must be positive",
        voterReplacementDelay);
    checkArgument(
        homeLease.compareTo(MIN_HOME_LEASE) >= 0,
        "homeLease=%s must be at least %s",
        homeLease,
        MIN_HOME_LEASE);
  }
}

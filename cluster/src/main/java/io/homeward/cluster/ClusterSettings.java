package io.homeward.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The tunables of cluster membership.
 *
 * @param voterReplacementDelay how long an index node is down before spare nodes take its votes. It
 *     should exceed a restart, because every replacement copies a whole shard.
 */
public record ClusterSettings(Duration voterReplacementDelay) {
  public static final ClusterSettings DEFAULTS = new ClusterSettings(Duration.ofSeconds(30));

  public ClusterSettings {
    checkArgument(
        voterReplacementDelay.isPositive(),
        "voterReplacementDelay=%s must be positive",
        voterReplacementDelay);
  }
}

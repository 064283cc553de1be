package io.homeward.server.config;

import java.time.Duration;
import java.util.Optional;

/**
 * Conditions that the local cluster simulates. All are off on a real cluster.
 *
 * @param linkSimulatorPort the loopback port through which other regions are reached
 * @param clockOffset added to the wall clock
 * @param lifecycleDay the length of a day in lifecycle rules
 */
public record SimulationSettings(
    Optional<Integer> linkSimulatorPort, Duration clockOffset, Duration lifecycleDay) {
  public static final SimulationSettings DEFAULTS =
      new SimulationSettings(Optional.empty(), Duration.ZERO, Duration.ofDays(1));

  public SimulationSettings {
    if (lifecycleDay.compareTo(Duration.ofSeconds(1)) < 0
        || lifecycleDay.compareTo(Duration.ofDays(1)) > 0) {
      throw new IllegalArgumentException(
          "lifecycleDay=%s must be between 1 s and 24 h".formatted(lifecycleDay));
    }
  }

  /** Returns 0 for a real day, so that the shared settings equal those of release 0.3.0. */
  long getSharedLifecycleDayMillis() {
    return lifecycleDay.equals(DEFAULTS.lifecycleDay) ? 0 : lifecycleDay.toMillis();
  }
}

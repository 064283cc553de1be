package io.homeward.server.config;

import java.time.Duration;
import java.util.Optional;

/**
 * Conditions that the local cluster simulates. Both are off on a real cluster.
 *
 * @param linkSimulatorPort the loopback port through which other regions are reached
 * @param clockOffset added to the wall clock
 */
public record SimulationSettings(Optional<Integer> linkSimulatorPort, Duration clockOffset) {
  public static final SimulationSettings DEFAULTS =
      new SimulationSettings(Optional.empty(), Duration.ZERO);
}

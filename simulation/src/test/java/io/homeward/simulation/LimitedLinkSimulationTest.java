package io.homeward.simulation;

import io.homeward.simulation.FaultInjector.Mix;
import org.junit.jupiter.api.Test;

/** Three homes and a standby on narrow links. {@code -Dsimulation.firstSeed=N} selects the seed. */
class LimitedLinkSimulationTest {
  private static final long LINK_BITS_PER_SECOND = 20_000_000;

  @Test
  void standbyFollowsUnderAllFaults() {
    System.out.println(
        new Simulation(Long.getLong("simulation.firstSeed", 1), Mix.STANDBY, RemovedFence.NONE)
            .withLimitedLinks(LINK_BITS_PER_SECOND)
            .runWithVersions());
  }
}

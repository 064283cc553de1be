package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;

import io.homeward.simulation.FaultInjector.Mix;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The runs of {@link VersionSimulationTest}, with changing lifecycle rules and tags. */
class ExpirySimulationTest {
  private static final int MAX_SEEDS_PER_REMOVED_FENCE = 20;

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("io.homeward.simulation.VersionSimulationTest#listSeeds")
  void expiresExactlyWhatTheRulesSelect(long seed) {
    System.out.println(
        new Simulation(seed, Mix.ALL, RemovedFence.NONE).runWithExpiry(seed % 2 == 1));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("io.homeward.simulation.VersionSimulationTest#listSeeds")
  void obeysNoRemovedRuleAfterLostCommits(long seed) {
    System.out.println(
        new Simulation(seed, Mix.LOST_COMMITS, RemovedFence.NONE).runWithExpiry(seed % 2 == 1));
  }

  @Test
  void catchesTheExpiryOfANewerWrite() {
    for (long seed = 1; seed <= MAX_SEEDS_PER_REMOVED_FENCE; seed++) {
      var simulation = new Simulation(seed, Mix.ALL, RemovedFence.EXPIRY_CONDITION);
      Throwable violation = catchThrowable(() -> simulation.runWithExpiry(true));
      if (violation != null) {
        assertThat(violation).hasMessageStartingWith("L1:");

        return;
      }
    }
    fail("No seed noticed an unconditional expiry");
  }
}

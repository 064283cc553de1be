package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.simulation.FaultInjector.Mix;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The runs of {@link SimulationTest}, with a versioned bucket beside the others. */
class VersionSimulationTest {
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("simulation.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seedCount", 2));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void losesNoVersionAndLeaksNoByte(long seed) {
    System.out.println(new Simulation(seed, Mix.ALL, RemovedFence.NONE).runWithVersions());
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsSettingsAndLaterVersionsAfterLostCommits(long seed) {
    System.out.println(new Simulation(seed, Mix.LOST_COMMITS, RemovedFence.NONE).runWithVersions());
  }

  @Test
  void catchesSettingsThatNoShardApplies() {
    assertThatThrownBy(new Simulation(1, Mix.SLOW_LINK, RemovedFence.SETTINGS)::runWithVersions)
        .hasMessageStartingWith("V1:");
  }
}

package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.homeward.simulation.FaultInjector.Mix;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The runs of {@link VersionSimulationTest}, with notification targets. */
class EventSimulationTest {
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("io.homeward.simulation.VersionSimulationTest#listSeeds")
  void deliversEveryCommitAndNothingElse(long seed) {
    System.out.println(new Simulation(seed, Mix.ALL, RemovedFence.NONE).runWithEvents());
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("io.homeward.simulation.VersionSimulationTest#listSeeds")
  void sequencersRiseAcrossLostCommits(long seed) {
    System.out.println(new Simulation(seed, Mix.LOST_COMMITS, RemovedFence.NONE).runWithEvents());
  }

  @Test
  void catchesATrimPastTheDeliveredEvents() {
    // About one seed in eight misses it, and any change of the timing moves those.
    Throwable violation = null;
    for (long seed = 1; violation == null && seed <= 4; seed++) {
      violation =
          catchThrowable(
              new Simulation(seed, Mix.ALL, RemovedFence.DELIVERY_CURSOR)::runWithEvents);
    }
    assertThat(violation).hasMessageStartingWith("I10:");
  }
}

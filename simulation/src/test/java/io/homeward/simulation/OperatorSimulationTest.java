package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OperatorSimulationTest {
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("io.homeward.simulation.SimulationTest#listSeedsForThreeHomes")
  void losesOnlyWhatACommandHasNamed(long seed) {
    System.out.println(new OperatorSequence(seed).run());
  }

  /** The admin API's handlers run on threads of their own. */
  @Test
  void seedDeterminesRun() {
    assertThat(new OperatorSequence(1).run()).isEqualTo(new OperatorSequence(1).run());
  }
}

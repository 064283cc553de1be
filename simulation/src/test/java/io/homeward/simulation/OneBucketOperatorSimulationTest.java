package io.homeward.simulation;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OneBucketOperatorSimulationTest {
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("io.homeward.simulation.SimulationTest#listSeedsForThreeHomes")
  void losesNoObjectInARandomSequenceOfCommands(long seed) {
    System.out.println("seed=" + seed + " " + new OneBucketOperatorSequence(seed).run());
  }
}

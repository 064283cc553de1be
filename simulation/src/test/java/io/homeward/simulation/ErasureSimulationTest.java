package io.homeward.simulation;

import io.homeward.simulation.FaultInjector.Mix;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code homeward erase} during and after the faults. */
class ErasureSimulationTest {
  static LongStream listSeeds() {
    return SimulationTest.listSeeds().limit(Long.getLong("simulation.seedCount", 1));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void completeErasureLeavesNoPlaintext(long seed) {
    System.out.println(
        new Simulation(seed, Mix.CHANGING_DEADLINES, RemovedFence.NONE).runWithErasure());
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void completeErasureLeavesNoNameInAQueueOfEvents(long seed) {
    System.out.println(
        new Simulation(seed, Mix.ALL, RemovedFence.NONE).withEvents().runWithErasure());
  }
}

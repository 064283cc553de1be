package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.simulation.FaultInjector.Mix;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * All faults, with small uploads that are coded at any rate. It takes the seed properties of {@link
 * SimulationTest}.
 */
class CodedBatchSimulationTest {
  private static final int CODING_NODE_COUNT = 8;

  /** Returns seeds whose regions have enough nodes for the code. */
  static LongStream listSeeds() {
    return LongStream.iterate(Long.getLong("simulation.firstSeed", 1), seed -> seed + 1)
        .filter(
            seed ->
                new SimulatedCluster(seed, RemovedFence.NONE).nodes.size() >= 2 * CODING_NODE_COUNT)
        .limit(Long.getLong("simulation.seedCount", 2));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsInvariantsAndRecovers(long seed) {
    var simulation = new Simulation(seed, Mix.ALL, RemovedFence.NONE).withCodedBatches();

    System.out.println(simulation.run());

    assertThat(simulation.getCodedAppendCount()).isPositive();
  }
}

package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.simulation.FaultInjector.Mix;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dsimulation.firstSeed=N -Dsimulation.seedCount=M} selects other or more seeds. */
class StandbySimulationTest {
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("simulation.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seedCount", 3));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void followsUnderAllFaults(long seed) {
    System.out.println(new Simulation(seed, Mix.STANDBY, RemovedFence.NONE).runWithVersions());
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void failsOverUnderAllFaults(long seed) {
    System.out.println(new Simulation(seed, Mix.FAILOVER, RemovedFence.NONE).run());
  }

  @Test
  void deliversEveryEventAcrossFailovers() {
    System.out.println(
        new Simulation(Long.getLong("simulation.firstSeed", 1), Mix.FAILOVER, RemovedFence.NONE)
            .runWithEvents());
  }

  @Test
  void catchesABatchFromAnOlderSnapshot() {
    assertThatThrownBy(
            new Simulation(1, Mix.LATE_BATCHES, RemovedFence.SNAPSHOT_ORDER)::runWithVersions)
        .hasMessageFindingMatch("^S[12]:");
    // With the fence in place, the same seed and faults violate nothing.
    new Simulation(1, Mix.LATE_BATCHES, RemovedFence.NONE).runWithVersions();
  }
}

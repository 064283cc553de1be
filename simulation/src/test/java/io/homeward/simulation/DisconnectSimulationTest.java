package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.simulation.FaultInjector.Mix;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** No write follows one that began after its client's close had reached its gateway (I3). */
class DisconnectSimulationTest {
  static LongStream listSeeds() {
    return SimulationTest.listSeedsForThreeHomes();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsTheWritesThatFollowDisconnects(long seed) {
    System.out.println(new Simulation(seed, Mix.ALL, RemovedFence.NONE).runWithDisconnects());
  }

  @ParameterizedTest
  @EnumSource(names = {"REPEATED_CONNECTION_CHECK", "WRITE_ORDER"})
  void catchesRemovedFence(RemovedFence fence) {
    assertThatThrownBy(new Simulation(1, Mix.ALL, fence)::runWithDisconnects)
        .hasMessageFindingMatch("^I3: .* which began after its client had disconnected");
  }
}

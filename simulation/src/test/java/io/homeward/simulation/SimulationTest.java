package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;

import io.homeward.simulation.FaultInjector.Mix;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dsimulation.firstSeed=N -Dsimulation.seedCount=M} selects other or more seeds. */
class SimulationTest {
  private static final int MAX_SEEDS_PER_REMOVED_FENCE = 200;

  /** These runs take several times as long, so there are fewer by default. */
  static LongStream listSeedsForThreeHomes() {
    return listSeeds().limit(Long.getLong("simulation.seedCount", 4));
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("simulation.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seedCount", 6));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsInvariantsAndRecovers(long seed) {
    System.out.println(new Simulation(seed, Mix.ALL, RemovedFence.NONE).run());
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsLaterWritesAfterLostCommits(long seed) {
    System.out.println(new Simulation(seed, Mix.LOST_COMMITS, RemovedFence.NONE).run());
  }

  /** Each election may then shorten the deadline, and the disks must still become empty. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void keepsInvariantsWhileTheEraseDeadlineChanges(long seed) {
    System.out.println(new Simulation(seed, Mix.CHANGING_DEADLINES, RemovedFence.NONE).run());
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void usesNothingNewBeforeTheFeatureVersionRises(long seed) {
    System.out.println(new Simulation(seed, Mix.UPGRADE, RemovedFence.NONE).run());
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeedsForThreeHomes")
  void survivesTheLossOfOneOfThreeHomes(long seed) {
    System.out.println(new Simulation(seed, Mix.LOST_REGION, RemovedFence.NONE).run());
  }

  @Test
  void seedDeterminesRun() {
    assertThat(new Simulation(1, Mix.ALL, RemovedFence.NONE).run())
        .isEqualTo(new Simulation(1, Mix.ALL, RemovedFence.NONE).run());
  }

  @ParameterizedTest
  @CsvSource({
    "DEADLINE, SLOW_LINK, I3: .* overtook",
    "DEDUPLICATION, ALL, I3:|I7:",
    "SESSION, EXPIRED_SESSIONS, I7:",
    "CLOSED_BUCKET, ALL, P1: .* its bucket was deleted",
    "TASK_LEASE, LATE_WORKERS, I6:",
    "ID_SKIP, LOST_COMMITS, I5:"
  })
  void catchesRemovedFence(RemovedFence fence, Mix mix, String expectedViolation) {
    for (long seed = 1; seed <= MAX_SEEDS_PER_REMOVED_FENCE; seed++) {
      Throwable violation = catchThrowable(new Simulation(seed, mix, fence)::run);
      if (violation != null) {
        assertThat(violation).hasMessageFindingMatch("^(" + expectedViolation + ")");
        // With the fence in place, the same seed and faults violate nothing.
        new Simulation(seed, mix, RemovedFence.NONE).run();
        return;
      }
    }
    fail("No seed noticed the removal of fence=%s", fence);
  }
}

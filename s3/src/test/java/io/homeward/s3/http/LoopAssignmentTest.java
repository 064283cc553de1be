package io.homeward.s3.http;

import static io.homeward.s3.http.LoopAssignment.SLOT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopAssignmentTest {
  private static final int LOOP_COUNT = 8;

  private final LoopAssignment assignment = new LoopAssignment(LOOP_COUNT, /* dataLoopIndex= */ 0);
  private final double[] otherLoads = new double[LOOP_COUNT];

  @ParameterizedTest
  @CsvSource({"0.1, 1", "0.7, 1", "1, 2", "1.8, 3", "6, 8"})
  void usesAsFewLoopsAsLoadNeeds(double demand, int expectedLoopCount) {
    double[] demands = runRounds(demand, 200);

    assertThat(Arrays.stream(demands).filter(load -> load > 0)).hasSize(expectedLoopCount);
    assertThat(Arrays.stream(demands)).allMatch(load -> load <= Math.max(0.75, demand / 6));
  }

  @Test
  void spreadsSpikeWithinFiveRoundsAndConsolidatesAfterIt() {
    assertThat(Arrays.stream(runRounds(5, 5))).allMatch(load -> load < 1);

    assertThat(runRounds(0.25, 100)[0]).isEqualTo(0.25);
  }

  @Test
  void leavesLoopThatIsBusyWithOtherWork() {
    otherLoads[0] = 0.8;

    assertThat(runRounds(0.25, 100)).startsWith(0, 0.25);
  }

  @Test
  void keepsDataLoopWithinOneSlotOfItsLimitWhileAllOthersAreSaturated() {
    otherLoads[0] = 0.3;
    runRounds(10, 20);

    for (int round = 0; round < 100; round++) {
      assertThat(runRounds(10, 1)[0] + otherLoads[0])
          .isLessThanOrEqualTo(LoopAssignment.MAX_LOAD + 10.0 / SLOT_COUNT);
    }
  }

  /** Returns the share of {@code demand} that each loop has in the end. */
  private double[] runRounds(double demand, int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      double[] loads = computeDemands(demand);
      Arrays.setAll(loads, index -> Math.min(1, loads[index] + otherLoads[index]));
      assignment.rebalance(loads);
    }
    return computeDemands(demand);
  }

  private double[] computeDemands(double demand) {
    double[] demands = new double[LOOP_COUNT];
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      demands[assignment.getLoopIndex(slot)] += demand / SLOT_COUNT;
    }
    return demands;
  }
}

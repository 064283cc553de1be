package io.homeward.gateway.admission;

import java.time.Duration;
import java.util.Collection;

/**
 * What all flows of an event loop have in common.
 *
 * @param shareFactor scales the shares down when many flows divide the load
 * @param isBusy whether enough requests arrive to be the cause of a delay
 * @param writes the small uploads of all loops
 * @param refusedShare sets one target for all flows, since a higher one would take everything
 * @param isBelowCapacity whether the flows complete clearly less than they have recently
 */
record LoopLoad(
    double shareFactor,
    boolean isBusy,
    WriteLoad writes,
    double refusedShare,
    boolean isBelowCapacity) {
  static final LoopLoad IDLE = new LoopLoad(1, false, WriteLoad.NONE, 0, false);

  /** This many flows have a full share. With more, their sum stays the same. */
  private static final int FULL_SHARE_COUNT = 2;

  /** A throughput below this share of its recent peak leaves capacity unused. */
  private static final double MIN_CAPACITY_USE = 0.85;

  static DecayingMaximum createPeakThroughput() {
    return new DecayingMaximum(Duration.ofSeconds(10));
  }

  /** Also records the throughput of {@code flows} in {@code peakThroughput}. */
  static LoopLoad measure(
      Collection<Flow> flows,
      boolean isBusy,
      WriteLoad writes,
      DecayingMaximum peakThroughput,
      long nowNanos) {
    double throughput = 0;
    double sum = 0;
    double sumOfSquares = 0;
    double refusedCostRate = 0;

    for (Flow flow : flows) {
      double costRate = flow.getAdmittedCostRate(nowNanos);
      sum += costRate;
      sumOfSquares += costRate * costRate;
      refusedCostRate += flow.getRefusedCostRate(nowNanos);
      throughput += flow.getCompletedCostRate(nowNanos);
    }
    peakThroughput.record(throughput, nowNanos);
    // The number of equal flows with the same sums, to which a light flow adds almost nothing.
    double effectiveFlowCount = sumOfSquares == 0 ? 1 : sum * sum / sumOfSquares;
    return new LoopLoad(
        Math.min(1, FULL_SHARE_COUNT / effectiveFlowCount),
        isBusy,
        writes,
        refusedCostRate / Math.max(1, refusedCostRate + sum),
        throughput < MIN_CAPACITY_USE * peakThroughput.getValue(nowNanos));
  }
}

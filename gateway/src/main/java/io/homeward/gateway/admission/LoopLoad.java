package io.homeward.gateway.admission;

import java.util.Collection;

/**
 * What all flows of an event loop have in common.
 *
 * @param shareFactor scales the shares down when many flows divide the load
 * @param isBusy whether enough requests arrive to be the cause of a delay
 * @param writes the small uploads of all loops
 * @param refusedShare sets one target for all flows, since a higher one would take everything
 */
record LoopLoad(double shareFactor, boolean isBusy, WriteLoad writes, double refusedShare) {
  static final LoopLoad IDLE = new LoopLoad(1, false, WriteLoad.NONE, 0);

  /** This many flows have a full share. With more, their sum stays the same. */
  private static final int FULL_SHARE_COUNT = 2;

  static LoopLoad measure(Collection<Flow> flows, boolean isBusy, WriteLoad writes, long nowNanos) {
    double sum = 0;
    double sumOfSquares = 0;
    double refusedCostRate = 0;

    for (Flow flow : flows) {
      double costRate = flow.getAdmittedCostRate(nowNanos);
      sum += costRate;
      sumOfSquares += costRate * costRate;
      refusedCostRate += flow.getRefusedCostRate(nowNanos);
    }
    // The number of equal flows with the same sums, to which a light flow adds almost nothing.
    double effectiveFlowCount = sumOfSquares == 0 ? 1 : sum * sum / sumOfSquares;
    return new LoopLoad(
        Math.min(1, FULL_SHARE_COUNT / effectiveFlowCount),
        isBusy,
        writes,
        refusedCostRate / Math.max(1, refusedCostRate + sum));
  }
}

package io.homeward.gateway.admission;

import io.homeward.objectapi.RequestKind;
import java.util.Collection;

/**
 * What all flows of an event loop have in common.
 *
 * @param shareFactor scales the shares down when many flows divide the load
 * @param isBusy whether enough requests arrive to be the cause of a delay
 * @param usualWriteDelaySeconds infinite without small uploads
 * @param writeGrowth the rate of small uploads, divided by their usual rate; at least 1
 * @param refusedShare sets one target for all flows, since a higher one would take everything
 */
record LoopLoad(
    double shareFactor,
    boolean isBusy,
    double usualWriteDelaySeconds,
    double writeGrowth,
    double refusedShare) {
  static final LoopLoad IDLE = new LoopLoad(1, false, Double.POSITIVE_INFINITY, 1, 0);

  /** This many flows have a full share. With more, their sum stays the same. */
  private static final int FULL_SHARE_COUNT = 2;

  static LoopLoad measure(Collection<Flow> flows, boolean isBusy, long nowNanos) {
    double sum = 0;
    double sumOfSquares = 0;
    double refusedCostRate = 0;
    double writeRate = 0;
    double usualWriteRate = 0;
    double usualWriteDelaySeconds = Double.POSITIVE_INFINITY;
    for (Flow flow : flows) {
      double costRate = flow.getAdmittedCostRate(nowNanos);
      sum += costRate;
      sumOfSquares += costRate * costRate;
      refusedCostRate += flow.getRefusedCostRate(nowNanos);
      if (flow.getKind() == RequestKind.WRITE) {
        writeRate += flow.getArrivalRate(nowNanos);
        usualWriteRate += flow.getUsualRate(nowNanos);
        usualWriteDelaySeconds =
            Math.min(usualWriteDelaySeconds, flow.getUsualDelaySeconds(nowNanos));
      }
    }
    // The number of equal flows with the same sums, to which a light flow adds almost nothing.
    double effectiveFlowCount = sumOfSquares == 0 ? 1 : sum * sum / sumOfSquares;
    return new LoopLoad(
        Math.min(1, FULL_SHARE_COUNT / effectiveFlowCount),
        isBusy,
        usualWriteDelaySeconds,
        writeRate > usualWriteRate ? writeRate / usualWriteRate : 1,
        refusedCostRate / Math.max(1, refusedCostRate + sum));
  }

  boolean hasSmallUploads() {
    return Double.isFinite(usualWriteDelaySeconds);
  }
}

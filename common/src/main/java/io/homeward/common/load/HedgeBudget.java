package io.homeward.common.load;

/** Limits hedges to a share of all calls, so that they cannot amplify an overload. */
public final class HedgeBudget {
  private final int callsPerHedge;
  private final int maxCredit;
  private int credit;

  /**
   * {@code reserveCount} hedges are available at once, for the calls in flight to a paused node.
   */
  public HedgeBudget(int callsPerHedge, int reserveCount) {
    this.callsPerHedge = callsPerHedge;
    maxCredit = callsPerHedge * reserveCount;
    credit = maxCredit;
  }

  public void recordCall() {
    credit = Math.min(maxCredit, credit + 1);
  }

  public boolean allowsHedge() {
    return credit >= callsPerHedge;
  }

  public void recordHedge() {
    credit = Math.max(0, credit - callsPerHedge);
  }

  /** Returns the cost of a hedge that proved useful. */
  public void refundHedge() {
    credit = Math.min(maxCredit, credit + callsPerHedge);
  }
}

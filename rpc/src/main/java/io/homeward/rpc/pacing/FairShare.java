package io.homeward.rpc.pacing;

import java.util.stream.DoubleStream;

/** Max-min fair division of a capacity. */
public final class FairShare {
  private FairShare() {}

  /**
   * Returns the level at which the demands, each cut to that level, add up to {@code capacity}. The
   * largest demand counts as unlimited, so spare capacity raises the level.
   */
  public static double computeLevel(double capacity, DoubleStream demands) {
    double[] ascending = demands.sorted().toArray();
    double remaining = capacity;
    int remainingCount = Math.max(1, ascending.length);
    for (int i = 0; remainingCount > 1 && ascending[i] * remainingCount < remaining; i++) {
      remaining -= ascending[i];
      remainingCount--;
    }
    return remaining / remainingCount;
  }
}

package io.homeward.cluster.view;

import java.time.Duration;

/**
 * What this node knows about another. It is a hint: safety never depends on it.
 *
 * @param bootId a random number that changes with every start of the process, or 0 if unknown
 * @param downDuration for how long the node's own region has not heard from it, if it is down
 * @param disk the last report
 */
public record NodeHealth(Liveness liveness, long bootId, Duration downDuration, DiskUsage disk) {
  public static final NodeHealth UNKNOWN =
      new NodeHealth(Liveness.UNKNOWN, 0, Duration.ZERO, DiskUsage.NONE);

  /** Whether a node runs. */
  public enum Liveness {
    ALIVE,
    /** The node's own region is reachable and has not heard from it for a few seconds. */
    DOWN,
    /** There is no recent report, for example in a partition. This is no reason for a repair. */
    UNKNOWN
  }

  public boolean isAlive() {
    return liveness == Liveness.ALIVE;
  }

  /** Returns whether the node is known to be down for at least {@code duration}. */
  public boolean isDownFor(Duration duration) {
    return liveness == Liveness.DOWN && downDuration.compareTo(duration) >= 0;
  }
}

package io.homeward.gateway.admission;

import java.time.Duration;

/**
 * Estimates the delay of a flow that a lower limit would not remove: pauses of the process, stolen
 * cores, and a slow network or peer. All of these look like a queue, so the throughput decides. See
 * journal/decisions/delays-without-load.md.
 */
final class ToleratedDelay {
  /** Leaves room for the estimate to decay, before the throughput falls and renews it. */
  private static final double HEADROOM_FACTOR = 1.3;

  private final DecayingMaximum recentSeconds = new DecayingMaximum(Duration.ofSeconds(2));
  private final DecayingMaximum confirmedSeconds = new DecayingMaximum(Duration.ofSeconds(12));

  /** Records the delay that the gateway times itself. A shard leader reports only real queues. */
  void recordNearbyDelay(double delaySeconds, long nowNanos) {
    recentSeconds.record(delaySeconds, nowNanos);
  }

  /** Records that {@code delaySeconds} has remained although the limit left capacity unused. */
  void confirmDelay(double delaySeconds, long nowNanos) {
    confirmedSeconds.record(
        HEADROOM_FACTOR * Math.min(delaySeconds, getRecentSeconds(nowNanos)), nowNanos);
  }

  /** Returns the recent peak of the nearby delay, whatever its cause. */
  double getRecentSeconds(long nowNanos) {
    return recentSeconds.getValue(nowNanos);
  }

  /** Returns the part of the nearby delay that is known not to be a queue of this loop. */
  double getConfirmedSeconds(long nowNanos) {
    return confirmedSeconds.getValue(nowNanos);
  }
}

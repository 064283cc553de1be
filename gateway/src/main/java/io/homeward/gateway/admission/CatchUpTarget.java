package io.homeward.gateway.admission;

import java.time.Duration;

/**
 * The longer target with which a flow that yields to uploads finds out, before it sheds, whether
 * their delay comes from elsewhere. See journal/bugs/listings-refused-under-jitter.md.
 */
final class CatchUpTarget {
  /** What the flow may add to the standing delay. */
  private static final double MARGIN_SECONDS = 0.1;

  /** A longer delay in the index is a real queue. */
  private static final long MAX_INDEX_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  /** A storm alternates between queueing and shedding, and gets only one attempt. */
  private static final long SUSPENSION_NANOS = Duration.ofSeconds(30).toNanos();

  private final DecayingMaximum seconds = new DecayingMaximum(Duration.ofSeconds(12));
  private boolean hasShed;
  private long shedNanos;

  void recordShedding(long nowNanos) {
    hasShed = true;
    shedNanos = nowNanos;
  }

  /** Returns false if the flow is known to be the cause of the delay. */
  boolean tryRaiseTarget(double standingSeconds, long indexDelayNanos, long nowNanos) {
    if (isSuspended(nowNanos) || indexDelayNanos >= MAX_INDEX_DELAY_NANOS) {
      return false;
    }
    seconds.record(standingSeconds + MARGIN_SECONDS, nowNanos);
    return true;
  }

  double getSeconds(long nowNanos) {
    return isSuspended(nowNanos) ? 0 : seconds.getValue(nowNanos);
  }

  private boolean isSuspended(long nowNanos) {
    return hasShed && nowNanos - shedNanos < SUSPENSION_NANOS;
  }
}

package io.homeward.rpc.pacing;

import java.time.Duration;
import java.util.DoubleSummaryStatistics;

/**
 * A link that limits each machine passes a stopped sender's share on to the others late. On such a
 * link, this delays the growth of shares alike. On a link with one queue that would only waste
 * time, so it applies while the senders mostly meet different queues.
 */
final class ShareDelay {
  private static final long DELAY_NANOS = Duration.ofMillis(120).toNanos();
  private static final double MAX_IMMEDIATE_GROWTH = 1.04;

  /** Shorter queues may be noise. */
  private static final double MIN_QUEUE_SECONDS = 0.004;

  /** Two queues differ if one is this many times as long. */
  private static final double DIFFERENCE_FACTOR = 5;

  private static final double MAX_EVIDENCE_SECONDS = 1;

  private final SlidingMinimum recentShares = new SlidingMinimum();

  /** How much longer the queues have differed than they have agreed. */
  private double evidenceSeconds;

  void recordQueues(DoubleSummaryStatistics queues, double seconds) {
    if (queues.getCount() > 1 && queues.getMax() > MIN_QUEUE_SECONDS) {
      boolean isDifferent = queues.getMax() > DIFFERENCE_FACTOR * queues.getMin();
      evidenceSeconds =
          Math.clamp(
              evidenceSeconds + (isDifferent ? seconds : -seconds),
              -MAX_EVIDENCE_SECONDS,
              MAX_EVIDENCE_SECONDS);
    }
  }

  double limitShare(double share, long nowNanos) {
    recentShares.record(share, nowNanos, DELAY_NANOS);
    return evidenceSeconds > 0
        ? Math.min(share, MAX_IMMEDIATE_GROWTH * recentShares.getMinimum())
        : share;
  }
}

package io.homeward.consensus.jraft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;

/**
 * Derives a lower bound of the election timeout from the gaps between a replica's received appends,
 * heartbeats and responses. Without CPU, either end causes long gaps before one reaches the
 * timeout, whereas a failure causes a single one. Any thread may call it. See
 * journal/bugs/elections-under-cpu-contention.md.
 */
final class MessageGaps {
  static final Duration WINDOW = Duration.ofSeconds(10);

  private static final long HEARTBEAT_NANOS = RaftNode.HEARTBEAT_INTERVAL.toNanos();

  /** Of the base timeout. Shorter gaps are ordinary, as between regions, where it is longer. */
  private static final double MIN_LONG_GAP_RATIO = 0.4;

  /** The ratio of the timeout to a heartbeat's delay. */
  private static final int DELAY_FACTOR = 5;

  /** Each change of the timeout restarts JRaft's timers. */
  private static final Duration TIMEOUT_STEP = Duration.ofMillis(500);

  private static final int MAX_STEP_COUNT = 8;

  private record Gap(long endNanos, long lengthNanos) {}

  private final Deque<Gap> longGaps = new ArrayDeque<>();
  private long lastMessageNanos;
  private boolean hasMessage;

  /**
   * Returns whether {@link #getMinTimeout} may have grown. A gap of the current {@code
   * timeoutNanos} or more does not count, because it may be a failure.
   */
  synchronized boolean recordMessage(long nowNanos, long baseTimeoutNanos, long timeoutNanos) {
    long gapNanos = hasMessage ? nowNanos - lastMessageNanos : 0;
    lastMessageNanos = nowNanos;
    hasMessage = true;
    boolean isLong = gapNanos > MIN_LONG_GAP_RATIO * baseTimeoutNanos && gapNanos < timeoutNanos;
    if (isLong) {
      longGaps.addLast(new Gap(nowNanos, gapNanos));
    }
    return isLong;
  }

  /** Follows the second longest gap of the last {@link #WINDOW}, and is zero without one. */
  synchronized Duration getMinTimeout(long nowNanos) {
    longGaps.removeIf(gap -> nowNanos - gap.endNanos() > WINDOW.toNanos());
    long delayNanos =
        longGaps.stream()
            .map(gap -> gap.lengthNanos() - HEARTBEAT_NANOS)
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .findFirst()
            .orElse(0L);
    long stepCount = Math.ceilDiv(DELAY_FACTOR * delayNanos, TIMEOUT_STEP.toNanos());
    return TIMEOUT_STEP.multipliedBy(Math.min(stepCount, MAX_STEP_COUNT));
  }
}

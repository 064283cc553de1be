package io.homeward.consensus.raft;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Lengthens a replica's election timeout while timeouts repeat. One timeout is what a failed leader
 * causes. A series means that the machines are too busy to answer, and elections make it worse.
 */
final class ElectionBackoff {
  private static final int MAX_FACTOR = 8;
  private static final Duration REPEAT_WINDOW = Duration.ofSeconds(10);
  private static final Duration DECAY_INTERVAL = Duration.ofSeconds(30);

  private final Duration baseTimeout;
  private Duration minTimeout = Duration.ZERO;
  private int factor = 1;
  private long lastTimeoutNanos;
  private long lastChangeNanos;

  ElectionBackoff(Duration baseTimeout, long nowNanos) {
    this.baseTimeout = baseTimeout;
    lastTimeoutNanos = nowNanos - REPEAT_WINDOW.toNanos();
    lastChangeNanos = nowNanos;
  }

  Duration getTimeout() {
    return Comparators.max(baseTimeout, minTimeout).multipliedBy(factor);
  }

  void setMinTimeout(Duration timeout) {
    minTimeout = timeout;
  }

  void recordTimeout(long nowNanos) {
    boolean isGrowing =
        nowNanos - lastTimeoutNanos < REPEAT_WINDOW.toNanos() && factor < MAX_FACTOR;
    lastTimeoutNanos = nowNanos;
    lastChangeNanos = nowNanos;
    factor *= isGrowing ? 2 : 1;
  }

  void decay(long nowNanos) {
    if (factor > 1 && nowNanos - lastChangeNanos >= DECAY_INTERVAL.toNanos()) {
      lastChangeNanos = nowNanos;
      factor /= 2;
    }
  }
}

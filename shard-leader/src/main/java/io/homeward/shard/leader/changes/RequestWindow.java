package io.homeward.shard.leader.changes;

import io.homeward.shard.api.DeliveryException.Kind;
import java.time.Duration;

/**
 * How many requests a target may have at once, how large they may be, and how long it rests after a
 * failure. See journal/decisions/event-delivery.md.
 */
final class RequestWindow {
  /** The requests of five nodes together fit into the timeout of a webhook with one slow worker. */
  private static final int INITIAL_SIZE = 8;

  private static final long IMMEDIATE_NANOS = Duration.ofMillis(500).toNanos();

  /** A response within this time shows that no long queue has formed at the target. */
  private static final long FAST_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(25).toNanos();
  private static final long MAX_OUTAGE_PAUSE_NANOS = Duration.ofSeconds(5).toNanos();

  /** If the event may be the cause, the next one must not wait long. */
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(200).toNanos();

  private final int maxSize;
  private double size = INITIAL_SIZE;
  private int maxEventCount = Integer.MAX_VALUE;
  private long pauseNanos;
  private long minLatencyNanos = Long.MAX_VALUE;
  private boolean isResponsive;

  /** Rises at each decrease. The requests that were sent before one cause no other. */
  private long epoch;

  RequestWindow(int maxSize) {
    this.maxSize = maxSize;
  }

  int getSize() {
    return (int) size;
  }

  int getMaxEventCount() {
    return maxEventCount;
  }

  long getEpoch() {
    return epoch;
  }

  /** Returns whether the last request succeeded quickly. */
  boolean isResponsive() {
    return isResponsive;
  }

  /** {@code isLimiting} says that requests wait for the window. */
  void recordSuccess(long latencyNanos, int eventCount, boolean isLimiting) {
    pauseNanos = 0;
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    isResponsive = latencyNanos < FAST_NANOS;
    if (isResponsive && eventCount >= maxEventCount) {
      maxEventCount *= 2;
    }
    if (!isLimiting) {
      // The next backlog's events may take longer, so it measures its own minimum.
      minLatencyNanos = Long.MAX_VALUE;
      return;
    }
    if (latencyNanos < IMMEDIATE_NANOS) {
      size = Math.min(size + 2, maxSize);
    } else if (isResponsive || latencyNanos < minLatencyNanos * 3 / 2) {
      size = Math.min(size + 1, maxSize);
    } else {
      size = Math.min(size + 1 / size, maxSize);
    }
  }

  /** Returns how long the next request has to wait. */
  Duration recordFailure(Kind kind, long requestEpoch, int eventCount) {
    isResponsive = false;
    if (kind == Kind.TIMED_OUT) {
      maxEventCount = Math.clamp(eventCount / 2, 1, maxEventCount);
    }
    if (requestEpoch != epoch) {
      return Duration.ZERO;
    }
    epoch++;
    if (size < 2) {
      pauseNanos =
          Math.clamp(
              2 * pauseNanos,
              MIN_PAUSE_NANOS,
              kind == Kind.UNREACHABLE || (kind == Kind.THROTTLED && eventCount > 1)
                  ? MAX_OUTAGE_PAUSE_NANOS
                  : MAX_PAUSE_NANOS);
    }
    size = Math.max(1, size / 2);
    return Duration.ofNanos(pauseNanos);
  }
}

package io.homeward.storage.read;

import java.time.Duration;

/**
 * Finds how many bytes must be in flight to keep a path busy. The window doubles every round trip
 * until requests start to queue, and shrinks when they queue too long. The queue forms at the
 * sender's pacer, not on the link, so it costs only memory.
 */
public final class AdaptiveWindow {
  private static final long TARGET_QUEUE_NANOS = Duration.ofMillis(250).toNanos();
  private static final long MIN_LATENCY_PERIOD_NANOS = Duration.ofSeconds(30).toNanos();

  private final long minBytes;
  private final long maxBytes;
  private long bytes;

  // The least latency of this period and of the previous one, so that a longer path is noticed.
  private long minLatencyNanos = Long.MAX_VALUE;
  private long previousMinLatencyNanos = Long.MAX_VALUE;
  private long periodIndex;

  public AdaptiveWindow(long minBytes, long initialBytes, long maxBytes) {
    this.minBytes = minBytes;
    this.maxBytes = Math.max(minBytes, maxBytes);
    bytes = Math.clamp(initialBytes, minBytes, this.maxBytes);
  }

  public long getBytes() {
    return bytes;
  }

  void raiseTo(long newBytes) {
    bytes = Math.clamp(newBytes, bytes, maxBytes);
  }

  /** {@code mayGrow} is whether the window, not its user, limited the rate. */
  public void recordCompletion(long byteCount, long startNanos, long endNanos, boolean mayGrow) {
    if (endNanos / MIN_LATENCY_PERIOD_NANOS != periodIndex) {
      periodIndex = endNanos / MIN_LATENCY_PERIOD_NANOS;
      previousMinLatencyNanos = minLatencyNanos;
      minLatencyNanos = Long.MAX_VALUE;
    }
    long latencyNanos = endNanos - startNanos;
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    // No path is longer than this, so more is queueing even if no request has been faster.
    long baseNanos =
        Math.min(Math.min(minLatencyNanos, previousMinLatencyNanos), 2 * TARGET_QUEUE_NANOS);
    long queueNanos = latencyNanos - baseNanos;
    if (queueNanos > 2 * TARGET_QUEUE_NANOS) {
      bytes = Math.max(minBytes, bytes - byteCount / 2);
    } else if (queueNanos < TARGET_QUEUE_NANOS && mayGrow) {
      bytes = Math.min(maxBytes, bytes + byteCount);
    }
  }
}

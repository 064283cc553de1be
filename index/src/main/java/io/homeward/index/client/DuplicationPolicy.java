package io.homeward.index.client;

import java.time.Duration;

/**
 * Decides whether small requests to one home region are sent twice, on different connections.
 *
 * <p>A lost packet stalls everything behind it on its connection for a round trip, which is too
 * late for a hedge. A duplicate avoids that wait, but only adds load when the leader itself is
 * slow. So a late response starts a sample of duplicates, and all requests are duplicated only
 * while duplicates overtake their originals. See journal/commits-under-packet-loss.md.
 */
final class DuplicationPolicy {
  /** A difference in latency that scheduling and batching do not explain. */
  static final long STALL_NANOS = Duration.ofMillis(30).toNanos();

  private static final long SAMPLING_NANOS = Duration.ofSeconds(20).toNanos();
  private static final long DUPLICATION_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int REQUESTS_PER_SAMPLE = 8;

  private long samplingEndNanos;
  private long duplicationEndNanos;
  private int requestCount;

  DuplicationPolicy(long nowNanos) {
    samplingEndNanos = nowNanos;
    duplicationEndNanos = nowNanos;
  }

  boolean shouldDuplicate(long nowNanos) {
    return nowNanos - duplicationEndNanos < 0
        || (nowNanos - samplingEndNanos < 0 && ++requestCount % REQUESTS_PER_SAMPLE == 0);
  }

  void observeLateResponse(long nowNanos) {
    samplingEndNanos = nowNanos + SAMPLING_NANOS;
  }

  /** Records that an original's response came {@link #STALL_NANOS} or more after its copy's. */
  void observeOvertaking(long nowNanos) {
    duplicationEndNanos = nowNanos + DUPLICATION_NANOS;
  }
}

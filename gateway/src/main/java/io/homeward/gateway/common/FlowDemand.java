package io.homeward.gateway.common;

import io.homeward.common.load.LinkQueue;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * One flow's open requests at a node, from which follows how long a new one may wait for a link.
 *
 * <p>A client with a fixed number of connections cannot outgrow a queue, so a wait serves all its
 * requests. A queue only adds latency if the demand keeps growing, and wastes the link if the
 * clients time out. A client that opens its connections slowly also grows, so a refused request may
 * wait when it is repeated.
 */
final class FlowDemand {
  /** Leaves a margin to {@link LinkQueue#QUEUE_TIMEOUT}. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(30);

  /** The time that a client has to open its connections, once the link is congested. */
  private static final long MAX_GROWTH_NANOS = Duration.ofSeconds(5).toNanos();

  /** How long a new peak, a slow read or a disconnection counts as current. */
  private static final long HOLD_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int MAX_REFUSED_COUNT = 4096;

  /** Hashes of the first bytes of the latest refused requests. */
  private final SequencedSet<Integer> refusedHashes = new LinkedHashSet<>();

  private int requestCount;

  /** The highest count of admitted requests, which is at most twice the current count. */
  private int peakCount;

  private long growthStartNanos;
  private long growthEndNanos;
  private long congestionEndNanos;
  private long abandonmentEndNanos;

  FlowDemand(long nowNanos) {
    growthStartNanos = nowNanos;
    growthEndNanos = nowNanos;
    congestionEndNanos = nowNanos;
    abandonmentEndNanos = nowNanos;
  }

  int getRequestCount() {
    return requestCount;
  }

  void addRequest() {
    requestCount++;
  }

  /** Returns the wait below which even a backlog admits the request for {@code contentHash}. */
  Duration selectToleratedWait(int contentHash, long nowNanos) {
    if (nowNanos - growthEndNanos >= 0 || nowNanos - congestionEndNanos >= 0) {
      growthStartNanos = nowNanos;
    }
    boolean isGrowth = requestCount > peakCount;
    if (isGrowth) {
      growthEndNanos = nowNanos + HOLD_NANOS;
    }
    boolean isRetry = refusedHashes.remove(contentHash);
    boolean isOverloaded =
        nowNanos - abandonmentEndNanos < 0
            || (isGrowth && !isRetry && nowNanos - growthStartNanos > MAX_GROWTH_NANOS);
    return isOverloaded ? Duration.ZERO : MAX_WAIT;
  }

  void recordRefusal(int contentHash) {
    refusedHashes.add(contentHash);
    if (refusedHashes.size() > MAX_REFUSED_COUNT) {
      refusedHashes.removeFirst();
    }
  }

  void recordSlowRead(long nowNanos) {
    congestionEndNanos = nowNanos + HOLD_NANOS;
  }

  /** A refused request leaves the peak, so that the next one still counts as growth. */
  void recordAdmission() {
    peakCount = Math.max(peakCount, requestCount);
  }

  /** Records that a client has disconnected while its request waited. */
  void recordAbandonment(long nowNanos) {
    abandonmentEndNanos = nowNanos + HOLD_NANOS;
  }

  void removeRequest() {
    requestCount--;
    peakCount = Math.min(peakCount, 2 * requestCount);
  }
}

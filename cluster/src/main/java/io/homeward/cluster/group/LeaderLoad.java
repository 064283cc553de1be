package io.homeward.cluster.group;

import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The work of this node's shard leaders, in small requests per second. Unlike their CPU time, its
 * sum over a home does not depend on where the leaders are.
 */
final class LeaderLoad {
  /** Spread leaders have more disks and block caches, so a large index spreads them sooner. */
  private static final int UNCACHED_READ_WEIGHT = 4;

  private final LongAdder requestCount = new LongAdder();
  private @Nullable Long lastPollNanos;

  /** Any thread may call it. */
  void addRequests(long count) {
    requestCount.add(count);
  }

  void addUncachedReads(long count) {
    addRequests(count * UNCACHED_READ_WEIGHT);
  }

  /** Returns the rate since the previous call. Call it on one thread. */
  int pollRate(long nowNanos) {
    long count = requestCount.sumThenReset();
    long elapsedNanos = lastPollNanos == null ? 0 : nowNanos - lastPollNanos;
    lastPollNanos = nowNanos;
    return elapsedNanos <= 0 ? 0 : (int) (count * 1e9 / (double) elapsedNanos);
  }
}

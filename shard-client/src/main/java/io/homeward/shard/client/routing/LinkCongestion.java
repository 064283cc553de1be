package io.homeward.shard.client.routing;

import io.homeward.protocol.index.ShardRequest;
import io.homeward.rpc.CallOptions;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Which of the pacers' queues between this node and one home region are long, or those of its
 * leaders for the same writes. A node's routers share it, since each may have too few calls to
 * tell. Thread-safe.
 */
final class LinkCongestion {
  /** How long one late or dropped call shows that its queue is long. */
  private static final long RETENTION_NANOS = Duration.ofSeconds(5).toNanos();

  enum PacedQueue {
    READS,
    LARGE_COMMITS,
    LARGE_QUERIES
  }

  private final Map<PacedQueue, Long> congestedNanosByQueue = new ConcurrentHashMap<>();

  /** Returns the queue in which the request or its response may wait, or null if it has none. */
  static @Nullable PacedQueue findQueue(ShardRequest request) {
    if (RequestClass.classify(request).getTrafficClass().isPaced()) {
      return PacedQueue.READS;
    }
    if (!RequestClass.isSheddable(request)) {
      return null;
    }
    if (request.hasQuery()) {
      return PacedQueue.LARGE_QUERIES;
    }
    return request.getSerializedSize() > CallOptions.MAX_UNSHEDDABLE_BYTES
        ? PacedQueue.LARGE_COMMITS
        : null;
  }

  void markCongested(PacedQueue queue, long nowNanos) {
    congestedNanosByQueue.put(queue, nowNanos);
  }

  /** Returns whether a late call more likely waits in {@code queue} than on a broken path. */
  boolean isCongested(PacedQueue queue, long nowNanos) {
    Long congestedNanos = congestedNanosByQueue.get(queue);
    return congestedNanos != null && nowNanos - congestedNanos < RETENTION_NANOS;
  }
}

package io.homeward.shard.client.routing;

import io.homeward.common.load.DelayMeter;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.shard.api.IndexQueue;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/** The delays that calls to the shard leaders of one home region have recently met. */
public final class QueueDelays {
  /** A link carries few large writes per second, so their samples must last longer. */
  private static final Duration LARGE_WRITE_PERIOD = Duration.ofMillis(300);

  private final Map<IndexQueue, DelayMeter> meters = new EnumMap<>(IndexQueue.class);
  private final LinkCongestion congestion;

  QueueDelays(LinkCongestion congestion) {
    this.congestion = congestion;
  }

  /**
   * Records a leader's direct answer. {@code lateNanos} is its wait beyond the hedge delay, which
   * shows a queue that the leader does not see, such as that of the link's pacer.
   */
  void observeAnswer(
      ShardRequest request,
      RequestClass requestClass,
      ShardResponse response,
      DelayMeter shardWriteDelay,
      long lateNanos,
      long nowNanos) {
    long queueNanos = 1000L * response.getQueueMicros();
    long totalNanos = queueNanos + 1000L * response.getServiceMicros();
    long pacedNanos = requestClass == RequestClass.SMALL ? 0 : Math.max(0, lateNanos);
    if (requestClass.getTrafficClass().isPaced() && lateNanos > 0) {
      congestion.markCongested(LinkCongestion.PacedQueue.READS, nowNanos);
    }
    // The time of a merge depends on the listing, and says little about the load.
    boolean isTimed = request.getQuery().hasLookup() || requestClass == RequestClass.SMALL;
    observeDelay(request, requestClass, (isTimed ? totalNanos : queueNanos) + pacedNanos, nowNanos);
    if (request.getCommand().hasWrite() && requestClass == RequestClass.SMALL) {
      shardWriteDelay.addSample(totalNanos, nowNanos);
    }
  }

  /** Records the delay of a call, also of one that has ended without an answer. */
  void observeDelay(
      ShardRequest request, RequestClass requestClass, long delayNanos, long nowNanos) {
    if (request.getQuery().hasList() || request.getQuery().hasListParts()) {
      getMeter(IndexQueue.LISTINGS).addSample(delayNanos, nowNanos);
    } else if (request.getQuery().hasLookup()) {
      getMeter(IndexQueue.LOOKUPS).addSample(delayNanos, nowNanos);
    } else if (request.getCommand().hasWrite() && requestClass == RequestClass.SMALL) {
      getMeter(IndexQueue.WRITES).addSample(delayNanos, nowNanos);
    } else if (request.getCommand().hasWrite() && requestClass == RequestClass.LARGE) {
      getMeter(IndexQueue.LARGE_WRITES).addSample(delayNanos, nowNanos);
    }
  }

  LinkCongestion getCongestion() {
    return congestion;
  }

  public DelayMeter getMeter(IndexQueue queue) {
    return meters.computeIfAbsent(
        queue,
        _ ->
            queue == IndexQueue.LARGE_WRITES
                ? new DelayMeter(LARGE_WRITE_PERIOD)
                : new DelayMeter());
  }
}

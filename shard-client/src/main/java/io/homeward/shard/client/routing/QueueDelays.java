package io.homeward.shard.client.routing;

import io.homeward.common.load.DelayMeter;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.shard.api.IndexQueue;
import java.util.EnumMap;
import java.util.Map;

/** The delays that the shard leaders of one home region have recently reported. */
public final class QueueDelays {
  private final Map<IndexQueue, DelayMeter> meters = new EnumMap<>(IndexQueue.class);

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
    if (request.getQuery().hasList()) {
      // The time of a merge depends on the listing, and says little about the load.
      getMeter(IndexQueue.LISTINGS).addSample(queueNanos + pacedNanos, nowNanos);
    } else if (request.getQuery().hasLookup()) {
      getMeter(IndexQueue.LOOKUPS).addSample(totalNanos + pacedNanos, nowNanos);
    } else if (request.getCommand().hasWrite() && requestClass == RequestClass.SMALL) {
      getMeter(IndexQueue.WRITES).addSample(totalNanos, nowNanos);
      shardWriteDelay.addSample(totalNanos, nowNanos);
    }
  }

  public DelayMeter getMeter(IndexQueue queue) {
    return meters.computeIfAbsent(queue, _ -> new DelayMeter());
  }
}

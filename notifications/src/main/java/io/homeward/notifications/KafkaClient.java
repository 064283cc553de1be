package io.homeward.notifications;

import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.shard.api.EventPublisher.Event;
import io.homeward.shard.api.EventSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Has one {@link KafkaSender} for each shard that this node leads. */
final class KafkaClient implements TargetClient {
  private static final int MIN_BUFFER_BYTES = 64 << 10;

  private final NotificationTarget target;
  private final int bufferBytes;
  private final LongSupplier getEpochMillis;
  private final Map<EventSource, KafkaSender> sendersBySource = new HashMap<>();
  private boolean isClosed;

  /**
   * @param bufferBytes for all shards together
   * @param getEpochMillis the corrected clock, since a broker refuses records from the future
   */
  KafkaClient(NotificationTarget target, int bufferBytes, LongSupplier getEpochMillis) {
    this.target = target;
    this.bufferBytes = bufferBytes;
    this.getEpochMillis = getEpochMillis;
  }

  @Override
  public CompletableFuture<?> sendEvents(List<Event> events) {
    return getSender(events.getFirst().source()).sendEvents(events);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    List.copyOf(sendersBySource.keySet()).forEach(this::closeSender);
  }

  private synchronized KafkaSender getSender(EventSource source) {
    KafkaSender sender = sendersBySource.get(source);
    if (sender == null) {
      int shareBytes = Math.max(MIN_BUFFER_BYTES, bufferBytes / source.shardCount());
      var producers = new KafkaProducers(target, source, shareBytes);
      sender = new KafkaSender(target, source, producers, getEpochMillis);
      sendersBySource.put(source, sender);
      source.termEnd().thenRun(() -> closeSender(source));
    }
    if (isClosed) {
      closeSender(source);
    }
    return sender;
  }

  private synchronized void closeSender(EventSource source) {
    KafkaSender sender = sendersBySource.remove(source);
    if (sender != null) {
      sender.close();
    }
  }
}

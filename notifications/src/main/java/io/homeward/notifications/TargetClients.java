package io.homeward.notifications;

import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.shard.api.EventPublisher;
import io.homeward.shard.api.EventPublisher.Event;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Publishes events through one client per target, which it opens on first use. */
public final class TargetClients implements EventPublisher, AutoCloseable {
  /** For all Kafka targets together. A producer keeps the buffers that it has once used. */
  private static final int TOTAL_KAFKA_BUFFER_BYTES = 32 << 20;

  private static final int MAX_KAFKA_BUFFER_BYTES = 8 << 20;

  private record Entry(
      NotificationTarget target, TargetClient client, Counter deliveredEvents, Counter failures) {}

  private final MeterRegistry meters;
  private final LongSupplier getEpochMillis;
  private final Map<Long, Entry> entriesByTargetId = new HashMap<>();
  private int kafkaBufferBytes = MAX_KAFKA_BUFFER_BYTES;

  public TargetClients(MeterRegistry meters, LongSupplier getEpochMillis) {
    this.meters = meters;
    this.getEpochMillis = getEpochMillis;
  }

  @Override
  public CompletableFuture<?> publishEvents(NotificationTarget target, List<Event> events) {
    Entry entry = getEntry(target);
    return entry
        .client()
        .sendEvents(events)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                entry.deliveredEvents().increment(events.size());
              } else {
                entry.failures().increment();
              }
            });
  }

  /** Closes the clients of the targets that are not among {@code targets}. */
  public synchronized void retainTargets(List<NotificationTarget> targets) {
    int previousBufferBytes = kafkaBufferBytes;
    int kafkaCount = (int) targets.stream().filter(NotificationTarget::hasKafka).count();
    // A power of two changes rarely, and each change reopens the producers.
    kafkaBufferBytes =
        Math.min(
            MAX_KAFKA_BUFFER_BYTES,
            Integer.highestOneBit(TOTAL_KAFKA_BUFFER_BYTES / Math.max(1, kafkaCount)));
    for (Entry entry : List.copyOf(entriesByTargetId.values())) {
      if (!targets.contains(entry.target())
          || (entry.target().hasKafka() && kafkaBufferBytes != previousBufferBytes)) {
        entriesByTargetId.remove(entry.target().getId());
        entry.client().close();
      }
    }
  }

  @Override
  public void close() {
    retainTargets(List.of());
  }

  private synchronized Entry getEntry(NotificationTarget target) {
    Entry entry = entriesByTargetId.get(target.getId());
    if (entry != null && entry.target().equals(target)) {
      return entry;
    }
    if (entry != null) {
      entry.client().close();
    }
    entry =
        new Entry(
            target,
            target.hasKafka()
                ? new KafkaClient(target, kafkaBufferBytes, getEpochMillis)
                : new WebhookClient("events-" + target.getName(), target.getWebhook()),
            Counter.builder("homeward.events.delivered")
                .description("Events that the target has acknowledged")
                .tag("target", target.getName())
                .register(meters),
            Counter.builder("homeward.events.failures")
                .description("Deliveries that failed, and are repeated")
                .tag("target", target.getName())
                .register(meters));
    entriesByTargetId.put(target.getId(), entry);
    return entry;
  }
}

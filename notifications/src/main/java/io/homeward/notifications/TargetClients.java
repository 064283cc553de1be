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

/** Publishes events through one client per target, which it opens on first use. */
public final class TargetClients implements EventPublisher, AutoCloseable {
  private record Entry(
      NotificationTarget target, TargetClient client, Counter deliveredEvents, Counter failures) {}

  private final MeterRegistry meters;
  private final Map<Long, Entry> entriesByTargetId = new HashMap<>();

  public TargetClients(MeterRegistry meters) {
    this.meters = meters;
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
    for (Entry entry : List.copyOf(entriesByTargetId.values())) {
      if (!targets.contains(entry.target())) {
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
    String threadName = "events-" + target.getName();
    entry =
        new Entry(
            target,
            target.hasKafka()
                ? new KafkaClient(threadName, target.getKafka())
                : new WebhookClient(threadName, target.getWebhook()),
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

package io.homeward.integration.events;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.homeward.notifications.TargetClients;
import io.homeward.protocol.cluster.EventType;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.shard.api.DeliveryException;
import io.homeward.shard.api.EventPublisher.Event;
import io.homeward.shard.api.EventSource;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Producers against a broker with transactions. That of {@code EventsIT} has none. */
class KafkaFencingIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(100);

  private static KafkaBroker broker;

  @AutoClose
  private final TargetClients clients =
      new TargetClients(new SimpleMeterRegistry(), System::currentTimeMillis);

  @BeforeAll
  static void startBroker(@TempDir Path directory) throws Exception {
    broker =
        new KafkaBroker(
            directory,
            Map.of(
                "transaction.state.log.replication.factor", "1",
                "transaction.state.log.min.isr", "1",
                "transaction.state.log.num.partitions", "1",
                "message.max.bytes", "2000"));
    broker.start();
    // On a loaded machine, the transaction log's creation could outlast a producer's first attempt.
    try (Admin admin =
        Admin.create(Map.<String, Object>of("bootstrap.servers", broker.getAddress()))) {
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() -> admin.fenceProducers(List.of("test")).all().get());
    }
  }

  @AfterAll
  static void stopBroker() throws Exception {
    broker.close();
  }

  @Test
  void deposedLeaderSendsNothingAfterItsSuccessor() {
    var isKnownDeposed = new AtomicBoolean();
    EventSource deposed = createSource(isKnownDeposed);
    EventSource successor = createSource(new AtomicBoolean());
    deliverEvents("fenced", deposed, "first");
    deliverEvents("fenced", successor, "second");

    // The first attempt stands for one that was paused after every check of the leadership.
    assertThatThrownBy(publishEvents("fenced", deposed, "stale")::join)
        .hasCauseInstanceOf(DeliveryException.class);
    isKnownDeposed.set(true);
    assertThatThrownBy(publishEvents("fenced", deposed, "stale")::join)
        .hasCauseInstanceOf(DeliveryException.class);
    deliverEvents("fenced", successor, "third");

    assertThat(readKeys("fenced").stream().distinct())
        .containsExactly("clips/first", "clips/second", "clips/third");
  }

  @Test
  void refusedRecordFailsNoOtherOfItsTransaction() {
    EventSource source = createSource(new AtomicBoolean());
    deliverEvents("refusing", source, "first");

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(
                        publishEvents("refusing", source, "a", "k".repeat(1024), "b", "c")::join)
                    .cause()
                    .isInstanceOfSatisfying(
                        DeliveryException.class,
                        failure -> {
                          assertThat(failure.getKind())
                              .as(failure.getMessage())
                              .isEqualTo(DeliveryException.Kind.REFUSED);
                          assertThat(failure.getAcknowledgedIndexes()).isEqualTo(Set.of(0, 2, 3));
                        }));

    assertThat(readKeys("refusing")).contains("clips/a").endsWith("clips/b", "clips/c");
  }

  private static EventSource createSource(AtomicBoolean isDeposed) {
    return new EventSource(
        "cluster",
        1,
        1,
        () ->
            isDeposed.get()
                ? failedFuture(new IllegalStateException("deposed"))
                : completedFuture(null),
        new CompletableFuture<>());
  }

  private void deliverEvents(String topic, EventSource source, String... keys) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> publishEvents(topic, source, keys).join());
  }

  private CompletableFuture<?> publishEvents(String topic, EventSource source, String... keys) {
    var target = NotificationTarget.newBuilder().setName(topic);
    target.getKafkaBuilder().addBrokers(broker.getAddress()).setTopic(topic);
    return clients.publishEvents(
        target.build(), Stream.of(keys).map(key -> createEvent(key, source)).toList());
  }

  private static Event createEvent(String key, EventSource source) {
    var row = ChangeRow.newBuilder().setKey(key);
    row.getEventBuilder().setType(EventType.EVENT_TYPE_PUT);
    return new Event(1, "clips", "sin", "sin", row.build(), source);
  }

  private static List<String> readKeys(String topic) {
    return broker.readTopic(topic).stream().map(ConsumerRecord::key).toList();
  }
}

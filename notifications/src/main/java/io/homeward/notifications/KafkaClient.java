package io.homeward.notifications;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.KafkaTarget;
import io.homeward.shard.api.EventPublisher.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Produces one Kafka record per event, with the key "BUCKET/KEY". All in-sync replicas confirm it.
 */
final class KafkaClient implements TargetClient {
  private static final Map<String, Object> PRODUCER_SETTINGS =
      Map.of(
          ProducerConfig.ACKS_CONFIG,
          "all",
          ProducerConfig.LINGER_MS_CONFIG,
          1,
          ProducerConfig.BATCH_SIZE_CONFIG,
          128 << 10,
          ProducerConfig.BUFFER_MEMORY_CONFIG,
          8L << 20,
          ProducerConfig.MAX_BLOCK_MS_CONFIG,
          5000,
          ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG,
          10_000,
          ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
          15_000,
          ProducerConfig.ENABLE_METRICS_PUSH_CONFIG,
          false);

  private final KafkaTarget target;

  /** Owns {@link #producer}, whose calls wait for metadata and buffers. */
  private final ExecutorService executor;

  private @Nullable Producer<String, byte[]> producer;

  KafkaClient(String threadName, KafkaTarget target) {
    this.target = target;
    executor =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(threadName).daemon().factory());
  }

  @Override
  public CompletableFuture<?> sendEvents(List<Event> events) {
    return completedFuture(events)
        .thenComposeAsync(this::produceRecords, executor)
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(describeFailure(failure)));
  }

  @Override
  public void close() {
    executor.execute(this::closeProducer);
    executor.shutdown();
  }

  private CompletableFuture<?> produceRecords(List<Event> events) {
    Producer<String, byte[]> current = openProducer();
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (Event event : events) {
      var result = new CompletableFuture<Void>();
      results.add(result);
      var record =
          new ProducerRecord<>(
              target.getTopic(),
              event.bucketName() + "/" + event.row().getKey(),
              EventDocuments.formatRecords(List.of(event)));
      try {
        var _ =
            current.send(
                record,
                (_, failure) -> {
                  if (failure == null) {
                    result.complete(null);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
      } catch (RuntimeException e) {
        // After a fatal error, such as a refused authorization, a producer refuses every record.
        closeProducer();
        throw e;
      }
      if (result.isCompletedExceptionally()) {
        // Each further record would wait as long for the same failure.
        break;
      }
    }
    return Futures.collectAll(results);
  }

  private Producer<String, byte[]> openProducer() {
    if (producer == null) {
      Map<String, Object> settings = new HashMap<>(target.getPropertiesMap());
      settings.putAll(PRODUCER_SETTINGS);
      settings.put(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, target.getBrokersList());
      producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer());
    }
    return producer;
  }

  private void closeProducer() {
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }

  private IOException describeFailure(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return new IOException(
        "Kafka topic=%s at brokers=%s: %s"
            .formatted(
                target.getTopic(),
                String.join(",", target.getBrokersList()),
                Objects.requireNonNullElse(cause.getMessage(), cause.toString())),
        cause);
  }
}

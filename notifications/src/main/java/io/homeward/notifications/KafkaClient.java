package io.homeward.notifications;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.KafkaTarget;
import io.homeward.shard.api.DeliveryException;
import io.homeward.shard.api.DeliveryException.Kind;
import io.homeward.shard.api.EventPublisher.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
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
          ProducerConfig.MAX_BLOCK_MS_CONFIG,
          5000,
          ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG,
          10_000,
          ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
          15_000,
          ProducerConfig.ENABLE_METRICS_PUSH_CONFIG,
          false,
          ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG,
          StringSerializer.class,
          ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG,
          ByteArraySerializer.class);

  /** Each partition with a waiting record takes one batch of the producer's buffer. */
  private static final int BATCHES_PER_BUFFER = 64;

  /** A producer reads its certificates once, so one that fails for this long is replaced. */
  private static final Duration REOPEN_INTERVAL = Duration.ofSeconds(30);

  private record Failure(Throwable cause, long timeNanos) {}

  private final KafkaTarget target;
  private final int bufferBytes;
  private final Duration reopenInterval;
  private final LongSupplier getEpochMillis;

  /** Owns the fields below. The producer's calls wait for metadata and buffers. */
  private final ExecutorService executor;

  private @Nullable Producer<String, byte[]> producer;
  private CompletableFuture<RuntimeException> protocolError = new CompletableFuture<>();

  /** The calls that waited behind this failure share it, instead of each waiting as long. */
  private @Nullable Failure lastSendFailure;

  private volatile boolean isClosed;
  private volatile boolean isFailing;
  private volatile long lastProgressNanos;

  /**
   * @param getEpochMillis the corrected clock, since a broker refuses records from the future
   */
  KafkaClient(String threadName, KafkaTarget target, int bufferBytes, LongSupplier getEpochMillis) {
    this(threadName, target, bufferBytes, getEpochMillis, REOPEN_INTERVAL);
  }

  KafkaClient(
      String threadName,
      KafkaTarget target,
      int bufferBytes,
      LongSupplier getEpochMillis,
      Duration reopenInterval) {
    this.reopenInterval = reopenInterval;
    this.target = target;
    this.bufferBytes = bufferBytes;
    this.getEpochMillis = getEpochMillis;
    executor =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(threadName).daemon().factory());
  }

  @Override
  public CompletableFuture<?> sendEvents(List<Event> events) {
    long callNanos = System.nanoTime();
    return completedFuture(null)
        .thenComposeAsync(_ -> produceRecords(events, callNanos), executor)
        .exceptionally(failure -> Optional.of(createFailure(failure, Set.of())))
        .thenCompose(
            failure -> failure.map(CompletableFuture::failedFuture).orElse(completedFuture(null)));
  }

  @Override
  public void close() {
    isClosed = true;
    executor.execute(this::closeProducer);
    executor.shutdown();
  }

  private CompletableFuture<Optional<DeliveryException>> produceRecords(
      List<Event> events, long callNanos) {
    if (isClosed) {
      throw new IllegalStateException(CLOSED_MESSAGE);
    }
    if (lastSendFailure != null && lastSendFailure.timeNanos() - callNanos > 0) {
      return CompletableFuture.failedFuture(lastSendFailure.cause());
    }
    Producer<String, byte[]> current = openProducer();
    List<CompletableFuture<Optional<Throwable>>> results = new ArrayList<>();
    for (Event event : events) {
      CompletableFuture<Optional<Throwable>> result = produceRecord(current, event);
      results.add(result);
      Optional<Throwable> failure = result.getNow(Optional.empty());
      if (failure.isPresent() && !isRefusal(failure.get())) {
        lastSendFailure = new Failure(failure.get(), System.nanoTime());
        break;
      }
    }
    return Futures.collectAll(results).thenApply(failures -> mergeFailures(events, failures));
  }

  /** Returns the record's failure, if it has one. */
  private CompletableFuture<Optional<Throwable>> produceRecord(
      Producer<String, byte[]> current, Event event) {
    var result = new CompletableFuture<Optional<Throwable>>();
    var record =
        new ProducerRecord<>(
            target.getTopic(),
            /* partition= */ null,
            getEpochMillis.getAsLong(),
            event.bucketName() + "/" + event.row().getKey(),
            EventDocuments.formatRecords(List.of(event)));
    CompletableFuture<RuntimeException> error = protocolError;
    try {
      var _ = current.send(record, (_, failure) -> result.complete(Optional.ofNullable(failure)));
    } catch (RuntimeException e) {
      // After a fatal error, such as a refused authorization, a producer refuses every record.
      closeProducer();
      result.complete(Optional.of(e));
    }
    return result.thenApply(
        failure -> failure.map(cause -> error.isDone() ? error.resultNow() : cause));
  }

  /** A failed record is repeated with its key's later ones, unless the broker has refused it. */
  private Optional<DeliveryException> mergeFailures(
      List<Event> events, List<Optional<Throwable>> failures) {
    Set<Integer> acknowledgedIndexes = new HashSet<>();
    Set<String> repeatedKeys = new HashSet<>();
    Throwable cause = null;
    for (int index = 0; index < failures.size(); index++) {
      String key = events.get(index).row().getKey();
      Throwable failure = failures.get(index).orElse(null);
      if (failure == null) {
        if (!repeatedKeys.contains(key)) {
          acknowledgedIndexes.add(index);
        }
        continue;
      }
      if (!isRefusal(failure)) {
        repeatedKeys.add(key);
      }
      cause = cause == null || isRefusal(cause) ? failure : cause;
    }
    isFailing = acknowledgedIndexes.isEmpty();
    if (!isFailing) {
      lastProgressNanos = System.nanoTime();
    }
    return Optional.ofNullable(cause).map(failure -> createFailure(failure, acknowledgedIndexes));
  }

  private static boolean isRefusal(Throwable failure) {
    return failure instanceof RecordTooLargeException || failure instanceof InvalidRecordException;
  }

  private Producer<String, byte[]> openProducer() {
    if (producer == null
        || protocolError.isDone()
        || (isFailing && System.nanoTime() - lastProgressNanos > reopenInterval.toNanos())) {
      lastProgressNanos = System.nanoTime();
      Map<String, Object> settings = new HashMap<>(target.getPropertiesMap());
      settings.putAll(PRODUCER_SETTINGS);
      settings.put(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, target.getBrokersList());
      settings.put(ProducerConfig.BUFFER_MEMORY_CONFIG, (long) bufferBytes);
      settings.put(ProducerConfig.BATCH_SIZE_CONFIG, bufferBytes / BATCHES_PER_BUFFER);
      closeProducer();
      protocolError = new CompletableFuture<>();
      Producer<String, byte[]> opened =
          GuardedProducers.createProducer(new ProducerConfig(settings), protocolError);
      protocolError.thenRun(() -> opened.close(Duration.ZERO));
      producer = opened;
    }
    return producer;
  }

  private void closeProducer() {
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }

  private DeliveryException createFailure(Throwable failure, Set<Integer> acknowledgedIndexes) {
    return new DeliveryException(
        isRefusal(failure) ? Kind.REFUSED : Kind.UNREACHABLE,
        "Kafka topic=%s at brokers=%s: %s"
            .formatted(
                target.getTopic(),
                String.join(",", target.getBrokersList()),
                TargetClient.describeCause(Throwables.getRootCause(failure))),
        acknowledgedIndexes);
  }
}

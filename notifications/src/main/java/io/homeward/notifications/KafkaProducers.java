package io.homeward.notifications;

import com.google.common.collect.Comparators;
import io.homeward.protocol.cluster.KafkaTarget;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.shard.api.EventSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current producer of one {@link KafkaSender}. All terms of a shard share a transactional id,
 * so the brokers refuse the records of each producer but the latest. Where they deny transactions,
 * the producer has none. See journal/decisions/kafka-fencing.md.
 */
final class KafkaProducers {
  static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(15);

  private static final Logger LOG = LoggerFactory.getLogger(KafkaProducers.class);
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
          (int) DELIVERY_TIMEOUT.toMillis(),
          ProducerConfig.ENABLE_METRICS_PUSH_CONFIG,
          false,
          ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG,
          StringSerializer.class,
          ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG,
          ByteArraySerializer.class);

  /** Each partition with a waiting record takes one batch of the producer's buffer. */
  private static final int BATCHES_PER_BUFFER = 64;

  private static final int MIN_BATCH_BYTES = 4 << 10;

  /** The brokers' default {@code transaction.state.log.replication.factor}. */
  private static final int TRANSACTION_LOG_REPLICA_COUNT = 3;

  private static final Duration MIN_PROBE_DELAY = Duration.ofSeconds(30);
  private static final Duration MAX_PROBE_DELAY = Duration.ofMinutes(10);

  private final String targetName;
  private final KafkaTarget target;
  private final String transactionalId;
  private final int bufferBytes;

  private @Nullable Producer<String, byte[]> producer;
  private CompletableFuture<RuntimeException> protocolError = new CompletableFuture<>();
  private boolean isTransactional;
  private boolean hasBeenTransactional;

  /** When transactions are tried next. */
  private long probeNanos = System.nanoTime();

  private Duration probeDelay = MIN_PROBE_DELAY;

  KafkaProducers(NotificationTarget target, EventSource source, int bufferBytes) {
    this.target = target.getKafka();
    this.bufferBytes = bufferBytes;
    targetName = target.getName();
    transactionalId =
        "homeward-%s-%s-%d".formatted(source.clusterId(), targetName, source.shardId());
  }

  /** Waits for the brokers. Returns whether the producer is a new one. */
  boolean openProducer() {
    boolean isProbeDue = System.nanoTime() - probeNanos >= 0;
    if (producer != null && !protocolError.isDone() && (isTransactional || !isProbeDue)) {
      return false;
    }
    isTransactional = isProbeDue && openTransactionalProducer();
    hasBeenTransactional |= isTransactional;
    if (!isTransactional) {
      replaceProducer(Map.of());
    }
    return true;
  }

  Producer<String, byte[]> getProducer() {
    return Objects.requireNonNull(producer);
  }

  boolean isTransactional() {
    return isTransactional;
  }

  /** An invalid response closes the producer, whose own failures then do not name it. */
  Throwable findCause(Throwable failure) {
    return protocolError.isDone() ? protocolError.resultNow() : failure;
  }

  void closeProducer() {
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }

  /** Returns false if the brokers serve the topic, but offer this producer no transactions. */
  private boolean openTransactionalProducer() {
    replaceProducer(Map.of(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId));
    int replicaCount = getProducer().partitionsFor(target.getTopic()).getFirst().replicas().length;
    try {
      getProducer().initTransactions();
      return true;
    } catch (KafkaException e) {
      // Too few brokers for the transaction log show only as a timeout, like an outage.
      if (protocolError.isDone()
          || (e instanceof TimeoutException
              && (hasBeenTransactional || replicaCount >= TRANSACTION_LOG_REPLICA_COUNT))) {
        throw e;
      }
      LOG.warn(
          "The brokers of target={} deny transactional.id={}, so a change of leader can reorder a key's records. See docs/events.md. Cause: {}",
          targetName,
          transactionalId,
          TargetClient.describeCause(e));
      probeNanos = System.nanoTime() + probeDelay.toNanos();
      probeDelay = Comparators.min(probeDelay.multipliedBy(2), MAX_PROBE_DELAY);
      return false;
    }
  }

  private void replaceProducer(Map<String, Object> extraSettings) {
    Map<String, Object> settings = new HashMap<>(target.getPropertiesMap());
    settings.putAll(PRODUCER_SETTINGS);
    settings.putAll(extraSettings);
    settings.put(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, target.getBrokersList());
    settings.put(ProducerConfig.BUFFER_MEMORY_CONFIG, (long) bufferBytes);
    settings.put(
        ProducerConfig.BATCH_SIZE_CONFIG,
        Math.max(MIN_BATCH_BYTES, bufferBytes / BATCHES_PER_BUFFER));
    closeProducer();
    protocolError = new CompletableFuture<>();
    Producer<String, byte[]> opened =
        GuardedProducers.createProducer(new ProducerConfig(settings), protocolError);
    protocolError.thenRun(() -> opened.close(Duration.ZERO));
    producer = opened;
  }
}

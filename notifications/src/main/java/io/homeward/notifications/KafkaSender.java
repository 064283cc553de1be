package io.homeward.notifications;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.KafkaTarget;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.shard.api.DeliveryException;
import io.homeward.shard.api.DeliveryException.Kind;
import io.homeward.shard.api.EventPublisher.Event;
import io.homeward.shard.api.EventSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Produces one Kafka record per event of one {@link EventSource}, with the key "BUCKET/KEY". All
 * in-sync replicas confirm it. The calls that wait share the next transaction.
 */
final class KafkaSender implements TargetClient {
  /** A transaction takes no further call once it has this many events. */
  private static final int TRANSACTION_EVENT_COUNT = 1024;

  /** The producer's own timeout does not run while it waits for its transaction's coordinator. */
  private static final Duration WAIT_TIMEOUT = KafkaProducers.DELIVERY_TIMEOUT.plusSeconds(1);

  private record Call(List<Event> events, CompletableFuture<Void> result) {}

  private final KafkaTarget target;
  private final EventSource source;
  private final LongSupplier getEpochMillis;
  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> closure = new CompletableFuture<>();

  /** Has at most one thread, which owns {@link #producers} and waits for the brokers. */
  private final Executor executor;

  private final KafkaProducers producers;

  KafkaSender(
      NotificationTarget target,
      EventSource source,
      KafkaProducers producers,
      LongSupplier getEpochMillis) {
    this.target = target.getKafka();
    this.source = source;
    this.producers = producers;
    this.getEpochMillis = getEpochMillis;
    var pool =
        new ThreadPoolExecutor(
            1,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("events-" + target.getName()).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    executor = pool;
  }

  @Override
  public CompletableFuture<?> sendEvents(List<Event> events) {
    var call = new Call(events, new CompletableFuture<>());
    calls.add(call);
    executor.execute(this::runCalls);
    return call.result();
  }

  @Override
  public void close() {
    closure.completeExceptionally(new IllegalStateException(CLOSED_MESSAGE));
    executor.execute(producers::closeProducer);
  }

  private void runCalls() {
    List<Call> taken = takeCalls(TRANSACTION_EVENT_COUNT);
    if (taken.isEmpty()) {
      return;
    }
    List<Optional<Throwable>> failures;
    try {
      failures = produceEvents(taken.stream().flatMap(call -> call.events().stream()).toList());
    } catch (RuntimeException e) {
      // The calls that waited share the failure, instead of each waiting as long.
      taken.addAll(takeCalls(Integer.MAX_VALUE));
      int eventCount = taken.stream().mapToInt(call -> call.events().size()).sum();
      failures = Collections.nCopies(eventCount, Optional.of(producers.findCause(e)));
      // The next producer aborts this one's transaction, and reads the certificates again.
      producers.closeProducer();
    }
    int offset = 0;
    for (Call call : taken) {
      finishCall(call, failures.subList(offset, offset + call.events().size()));
      offset += call.events().size();
    }
  }

  private List<Call> takeCalls(int maxEventCount) {
    List<Call> taken = new ArrayList<>();
    for (int eventCount = 0; eventCount < maxEventCount && !calls.isEmpty(); ) {
      taken.add(calls.remove());
      eventCount += taken.getLast().events().size();
    }
    return taken;
  }

  /** Returns each event's failure, if it has one. */
  private List<Optional<Throwable>> produceEvents(List<Event> events) {
    closure.getNow(null);
    // A deposed leader can open a producer too, which fences its successor's. If the term lasts
    // beyond the opening, each successor's producer is a later one. Without transactions, the
    // check only shortens the time in which a deposed leader sends.
    if (producers.openProducer() || !producers.isTransactional()) {
      awaitResult(source.confirmLeadership().get(), "the shard's quorum");
    }
    if (producers.isTransactional()) {
      return runTransaction(events);
    }
    List<Optional<Throwable>> failures = produceRecords(events);
    if (failures.stream().flatMap(Optional::stream).anyMatch(failure -> !isRefusal(failure))) {
      producers.closeProducer();
    }
    return failures;
  }

  /** A refusal fails the other records too, so the events are halved until it is alone. */
  private List<Optional<Throwable>> runTransaction(List<Event> events) {
    producers.getProducer().beginTransaction();
    List<Optional<Throwable>> failures = produceRecords(events);
    List<Throwable> causes = failures.stream().flatMap(Optional::stream).toList();
    if (causes.isEmpty()) {
      producers.getProducer().commitTransaction();
      return failures;
    }
    if (causes.stream().noneMatch(KafkaSender::isRefusal)) {
      throw new KafkaException(causes.getFirst());
    }
    producers.getProducer().abortTransaction();
    return events.size() == 1
        ? failures
        : Lists.partition(events, Math.ceilDiv(events.size(), 2)).stream()
            .flatMap(half -> runTransaction(half).stream())
            .toList();
  }

  private List<Optional<Throwable>> produceRecords(List<Event> events) {
    List<CompletableFuture<Optional<Throwable>>> results = new ArrayList<>();
    for (Event event : events) {
      // After such a failure, each further record would wait as long.
      boolean isBlocked =
          !results.isEmpty()
              && results
                  .getLast()
                  .getNow(Optional.empty())
                  .filter(failure -> !isRefusal(failure))
                  .isPresent();
      results.add(isBlocked ? results.getLast() : produceRecord(event));
    }
    return awaitResult(Futures.collectAll(results), "the brokers").stream()
        .map(failure -> failure.map(producers::findCause))
        .toList();
  }

  private CompletableFuture<Optional<Throwable>> produceRecord(Event event) {
    var result = new CompletableFuture<Optional<Throwable>>();
    var record =
        new ProducerRecord<>(
            target.getTopic(),
            /* partition= */ null,
            getEpochMillis.getAsLong(),
            event.bucketName() + "/" + event.row().getKey(),
            EventDocuments.formatRecords(List.of(event)));
    try {
      var _ =
          producers
              .getProducer()
              .send(record, (_, failure) -> result.complete(Optional.ofNullable(failure)));
    } catch (RuntimeException e) {
      result.complete(Optional.of(e));
    }
    return result;
  }

  /** Throws if the sender is closed meanwhile. */
  private <T> T awaitResult(CompletableFuture<T> future, String peerName) {
    CompletableFuture.anyOf(future, closure)
        .completeOnTimeout(null, WAIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    if (!future.isDone()) {
      throw new TimeoutException(
          "No answer from %s within %d s".formatted(peerName, WAIT_TIMEOUT.toSeconds()));
    }
    return future.join();
  }

  /** A failed record is repeated with its key's later ones, unless the broker has refused it. */
  private void finishCall(Call call, List<Optional<Throwable>> failures) {
    Set<Integer> acknowledgedIndexes = new HashSet<>();
    Set<String> repeatedKeys = new HashSet<>();
    Throwable cause = null;
    for (int index = 0; index < failures.size(); index++) {
      String key = call.events().get(index).row().getKey();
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
    if (cause == null) {
      call.result().complete(null);
    } else {
      call.result().completeExceptionally(createFailure(cause, acknowledgedIndexes));
    }
  }

  private static boolean isRefusal(Throwable failure) {
    return failure instanceof RecordTooLargeException || failure instanceof InvalidRecordException;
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

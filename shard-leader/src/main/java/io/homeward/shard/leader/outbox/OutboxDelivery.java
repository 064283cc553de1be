package io.homeward.shard.leader.outbox;

import com.google.common.collect.Comparators;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.shard.leader.outbox.Outbox.Batch;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the rows of an {@link Outbox} at least once, for one term of a shard's leader, and trims
 * them afterwards. A failing batch is repeated with a backoff. It occupies one of the batches in
 * flight, and holds back the trimming, but not the delivery, of later ones. That window grows with
 * each success, and shrinks to its minimum at a failure, so a receiver that is down gets few calls.
 */
public final class OutboxDelivery<B> implements Cancellable {
  private static final Logger LOG = LoggerFactory.getLogger(OutboxDelivery.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);

  /**
   * The pace of a delivery.
   *
   * @param readDelay collects the rows of several commands into one batch
   * @param trimDelay collects several batches into one logged trim
   */
  public record Delays(Duration readDelay, Duration trimDelay, Duration maxRetryDelay) {}

  private final Scheduler scheduler;
  private final Outbox<B> outbox;
  private final Delays delays;
  private final Queue<Batch<B>> unsentBatches =
      new PriorityQueue<>(Comparator.comparingLong(Batch::firstSequence));

  /** By the first sequence of each batch that is read but not delivered, the last one before it. */
  private final NavigableMap<Long, Long> undeliveredSequences = new TreeMap<>();

  private long readSequence;
  private int extraBatchCount;

  /** No row is below it. 0 before the first batch. */
  private long untrimmedSequence;

  private boolean mayHaveUnreadRows;
  private boolean isBehind;
  private boolean isReading;
  private boolean isTrimming;
  private boolean isCancelled;

  public OutboxDelivery(Scheduler scheduler, Outbox<B> outbox, Delays delays) {
    this.scheduler = scheduler;
    this.outbox = outbox;
    this.delays = delays;
  }

  /** Reads the queue again after the current task, so a state machine may call it. */
  public void scheduleDelivery() {
    mayHaveUnreadRows = true;
    scheduleRead();
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }

  private void scheduleRead() {
    if (isReading || !mayHaveUnreadRows || undeliveredSequences.size() >= getWindowSize()) {
      return;
    }
    isReading = true;
    runAfter(isBehind ? Duration.ZERO : delays.readDelay(), this::readPage);
  }

  private void readPage() {
    mayHaveUnreadRows = false;
    startCall(() -> outbox.readPage(readSequence), this::acceptPage, MIN_RETRY_DELAY);
  }

  private void acceptPage(Outbox.Page<B> page) {
    for (Batch<B> batch : page.batches()) {
      if (untrimmedSequence == 0) {
        untrimmedSequence = batch.firstSequence();
      }
      unsentBatches.add(batch);
      undeliveredSequences.put(batch.firstSequence(), readSequence);
      readSequence = batch.lastSequence();
    }
    isReading = false;
    isBehind = page.hasMore();
    mayHaveUnreadRows |= isBehind;
    sendBatches();
  }

  private int getWindowSize() {
    return Math.min(outbox.getMinBatchCount() + extraBatchCount, outbox.getMaxBatchCount());
  }

  private int countBatchesInFlight() {
    return undeliveredSequences.size() - unsentBatches.size();
  }

  private void sendBatches() {
    int windowSize = getWindowSize();
    while (!unsentBatches.isEmpty() && countBatchesInFlight() < windowSize) {
      sendBatch(unsentBatches.remove(), MIN_RETRY_DELAY);
    }
    scheduleRead();
  }

  private void sendBatch(Batch<B> batch, Duration retryDelay) {
    attemptCall(
        () -> outbox.deliverBatch(batch.content()),
        _ -> finishBatch(batch),
        () -> {
          extraBatchCount = 0;
          if (countBatchesInFlight() > getWindowSize()) {
            unsentBatches.add(batch);
          } else {
            runAfter(retryDelay, () -> sendBatch(batch, doubleDelay(retryDelay)));
          }
        });
  }

  private void finishBatch(Batch<B> batch) {
    if (!unsentBatches.isEmpty() || undeliveredSequences.size() >= getWindowSize()) {
      extraBatchCount = Math.min(extraBatchCount + 1, outbox.getMaxBatchCount());
    }
    undeliveredSequences.remove(batch.firstSequence());
    scheduleTrim();
    sendBatches();
  }

  private void scheduleTrim() {
    if (!isTrimming && getDeliveredSequence() >= untrimmedSequence) {
      isTrimming = true;
      runAfter(delays.trimDelay(), this::trimRows);
    }
  }

  private void trimRows() {
    long lastSequence = getDeliveredSequence();
    startCall(
        () -> outbox.trimRows(untrimmedSequence, lastSequence),
        _ -> {
          untrimmedSequence = lastSequence + 1;
          isTrimming = false;
          scheduleTrim();
        },
        MIN_RETRY_DELAY);
  }

  /** Returns the sequence of a row up to which every row is delivered, or 0. */
  private long getDeliveredSequence() {
    return undeliveredSequences.isEmpty()
        ? readSequence
        : undeliveredSequences.firstEntry().getValue();
  }

  /** Repeats {@code call} until it succeeds. {@code onSuccess} runs in a later task. */
  private <T> void startCall(
      Supplier<CompletableFuture<T>> call, Consumer<T> onSuccess, Duration retryDelay) {
    attemptCall(
        call,
        onSuccess,
        () -> runAfter(retryDelay, () -> startCall(call, onSuccess, doubleDelay(retryDelay))));
  }

  private Duration doubleDelay(Duration retryDelay) {
    return Comparators.min(retryDelay.multipliedBy(2), delays.maxRetryDelay());
  }

  private <T> void attemptCall(
      Supplier<CompletableFuture<T>> call, Consumer<T> onSuccess, Runnable onFailure) {
    CompletableFuture.completedFuture(null)
        .thenCompose(_ -> call.get())
        .whenCompleteAsync(
            (result, failure) -> {
              if (isCancelled) {
                return;
              }
              if (failure == null) {
                onSuccess.accept(result);
                return;
              }
              LOG.debug("A call of outbox={} failed", outbox, Futures.unwrap(failure));
              onFailure.run();
            },
            scheduler);
  }

  private void runAfter(Duration delay, Runnable step) {
    Runnable task =
        () -> {
          if (!isCancelled) {
            step.run();
          }
        };
    if (delay.isZero()) {
      scheduler.execute(task);
    } else {
      scheduler.schedule(delay, task);
    }
  }
}

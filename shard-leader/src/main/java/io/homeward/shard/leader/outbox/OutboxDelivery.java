package io.homeward.shard.leader.outbox;

import com.google.common.collect.Comparators;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.UnexpectedFailures;
import io.homeward.shard.leader.outbox.Outbox.Batch;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the rows of an {@link Outbox} at least once, for one term of a shard's leader, and trims
 * them afterwards. One batch is in flight at a time, and a failing one is repeated with a backoff.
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
  private long deliveredSequence;

  /** No row is below it. 0 before the first batch. */
  private long untrimmedSequence;

  private boolean mayHaveUnreadRows;
  private boolean isBehind;
  private boolean isBusy;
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
    outbox.close();
  }

  private void scheduleRead() {
    if (!isBusy && mayHaveUnreadRows) {
      isBusy = true;
      runAfter(isBehind ? Duration.ZERO : delays.readDelay(), this::readBatch);
    }
  }

  private void readBatch() {
    mayHaveUnreadRows = false;
    startCall(() -> outbox.readBatch(deliveredSequence), this::sendBatch, MIN_RETRY_DELAY);
  }

  private void sendBatch(Optional<Batch<B>> found) {
    isBehind = found.filter(Batch::hasMore).isPresent();
    mayHaveUnreadRows |= isBehind;
    found.ifPresentOrElse(
        batch ->
            startCall(
                () -> outbox.deliverBatch(batch.content()),
                _ -> finishBatch(batch),
                MIN_RETRY_DELAY),
        this::continueReading);
  }

  private void finishBatch(Batch<B> batch) {
    if (untrimmedSequence == 0) {
      untrimmedSequence = batch.firstSequence();
    }
    deliveredSequence = batch.lastSequence();
    scheduleTrim();
    continueReading();
  }

  private void continueReading() {
    isBusy = false;
    scheduleRead();
  }

  private void scheduleTrim() {
    if (!isTrimming && deliveredSequence >= untrimmedSequence) {
      isTrimming = true;
      runAfter(delays.trimDelay(), this::trimRows);
    }
  }

  private void trimRows() {
    long lastSequence = deliveredSequence;
    startCall(
        () -> outbox.trimRows(untrimmedSequence, lastSequence),
        _ -> {
          untrimmedSequence = lastSequence + 1;
          isTrimming = false;
          scheduleTrim();
        },
        MIN_RETRY_DELAY);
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
              UnexpectedFailures.report(failure);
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

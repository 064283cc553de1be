package io.homeward.common;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Combinators that {@link CompletableFuture} lacks, or that must use a {@link Scheduler}. */
public final class Futures {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private Futures() {}

  /**
   * Returns the failure inside the wrappers that futures add. A future also captures errors, so
   * this passes them to {@link MemoryExhaustion}.
   */
  public static Throwable unwrap(Throwable failure) {
    MemoryExhaustion.inspectFailure(failure);
    Throwable current = failure;
    while ((current instanceof CompletionException || current instanceof ExecutionException)
        && current.getCause() != null) {
      current = current.getCause();
    }
    return current;
  }

  /** Returns all results in order, once every future has ended. Fails if any of them failed. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Returns a future that completes on {@code scheduler} after {@code delay}. */
  public static CompletableFuture<Void> sleep(Scheduler scheduler, Duration delay) {
    var done = new CompletableFuture<Void>();
    scheduler.schedule(delay, () -> done.complete(null));
    return done;
  }

  /**
   * Runs {@code check} after {@code delay}, and then every 100 ms, until {@code future} is done.
   * The future must complete on {@code scheduler}.
   */
  public static void pollUntilDone(
      Scheduler scheduler, CompletableFuture<?> future, Duration delay, Runnable check) {
    if (future.isDone()) {
      return;
    }
    Cancellable timer =
        scheduler.schedule(
            delay.isNegative() ? Duration.ZERO : delay,
            () -> {
              if (!future.isDone()) {
                check.run();
                pollUntilDone(scheduler, future, POLL_INTERVAL, check);
              }
            });
    future.whenComplete((_, _) -> timer.cancel());
  }

  /** Returns a future with the outcome of {@code source} that completes on {@code scheduler}. */
  public static <T> CompletableFuture<T> completeOn(
      Scheduler scheduler, CompletableFuture<T> source) {
    return source.whenCompleteAsync((_, _) -> {}, scheduler::dispatch);
  }

  /** Starts {@code operation} on {@code scheduler} and returns its outcome. */
  public static <T> CompletableFuture<T> startOn(
      Scheduler scheduler, Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.supplyAsync(operation, scheduler::dispatch)
        .thenCompose(future -> future);
  }
}

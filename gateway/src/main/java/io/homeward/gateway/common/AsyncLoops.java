package io.homeward.gateway.common;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Asynchronous iteration in constant stack and heap space. */
public final class AsyncLoops {
  private AsyncLoops() {}

  /** Runs {@code step} again and again while {@code condition} holds, or until a step fails. */
  public static CompletableFuture<Void> repeatWhile(
      BooleanSupplier condition, Supplier<CompletableFuture<?>> step) {
    var result = new CompletableFuture<Void>();
    continueLoop(condition, step, result);
    return result;
  }

  private static void continueLoop(
      BooleanSupplier condition,
      Supplier<CompletableFuture<?>> step,
      CompletableFuture<Void> result) {
    while (condition.getAsBoolean()) {
      CompletableFuture<?> stepDone = step.get();
      if (!stepDone.isDone() || stepDone.isCompletedExceptionally()) {
        stepDone.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                continueLoop(condition, step, result);
              } else {
                result.completeExceptionally(failure);
              }
            });
        return;
      }
    }
    result.complete(null);
  }
}

package io.homeward.common;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs a limited number of operations at once, in the order of their arrival. A waiting one holds
 * neither buffers nor threads. Use it only on the thread of its executor.
 */
public final class ConcurrencyLimiter {
  private static final int MAX_WAITING_COUNT = 10_000;

  private final Executor executor;
  private final int maxRunningCount;
  private final Deque<CompletableFuture<Void>> waitingPermits = new ArrayDeque<>();
  private int runningCount;

  public ConcurrencyLimiter(Executor executor, int maxRunningCount) {
    this.executor = executor;
    this.maxRunningCount = maxRunningCount;
  }

  /** Returns whether the caller should refuse further operations. */
  public boolean isFull() {
    return waitingPermits.size() >= MAX_WAITING_COUNT;
  }

  public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
    var permit = new CompletableFuture<Void>();
    if (runningCount < maxRunningCount) {
      runningCount++;
      permit.complete(null);
    } else {
      waitingPermits.add(permit);
    }
    return permit.thenCompose(_ -> operation.get()).whenComplete((_, _) -> releasePermit());
  }

  private void releasePermit() {
    CompletableFuture<Void> next = waitingPermits.poll();
    if (next == null) {
      runningCount--;
    } else {
      executor.execute(() -> next.complete(null));
    }
  }
}

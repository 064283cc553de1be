package io.homeward.storage.node;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Limits the reads that occupy buffers and disk threads. A waiting read holds neither. */
final class ReadQueue {
  private static final int MAX_WAITING_COUNT = 10_000;

  private final Executor executor;
  private final int maxRunningCount;
  private final Deque<CompletableFuture<Void>> waitingTurns = new ArrayDeque<>();
  private int runningCount;

  ReadQueue(Executor executor, int maxRunningCount) {
    this.executor = executor;
    this.maxRunningCount = maxRunningCount;
  }

  boolean isFull() {
    return waitingTurns.size() >= MAX_WAITING_COUNT;
  }

  CompletableFuture<ByteBuf> submit(Supplier<CompletableFuture<ByteBuf>> read) {
    var turn = new CompletableFuture<Void>();
    if (runningCount < maxRunningCount) {
      runningCount++;
      turn.complete(null);
    } else {
      waitingTurns.add(turn);
    }
    return turn.thenCompose(_ -> read.get()).whenComplete((_, _) -> passTurn());
  }

  private void passTurn() {
    CompletableFuture<Void> next = waitingTurns.poll();
    if (next == null) {
      runningCount--;
    } else {
      executor.execute(() -> next.complete(null));
    }
  }
}

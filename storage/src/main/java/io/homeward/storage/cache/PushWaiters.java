package io.homeward.storage.cache;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.load.LinkQueue;
import io.homeward.storage.cache.ReadWaiters.StreamKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Delays the cache reads whose bytes another region is pushing. A push can be lost unnoticed. */
final class PushWaiters {
  /** A read waits while its pusher keeps delivering, since its own bytes may be queued there. */
  private static final Duration IDLE_TIMEOUT = LinkQueue.TARGET_LATENCY;

  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private record Waiter(
      StreamKey stream, BooleanSupplier hasBytes, CompletableFuture<Boolean> result) {}

  private static final class Pusher {
    final Set<Waiter> waiters = new LinkedHashSet<>();
    long lastChunkNanos;
  }

  private final Scheduler scheduler;
  private final Map<Integer, Pusher> pushersByNodeId = new HashMap<>();

  PushWaiters(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Gives true once {@code hasBytes} holds or the wait times out, and false if it is cancelled. */
  CompletableFuture<Boolean> awaitPush(
      int pusherNodeId, StreamKey stream, BooleanSupplier hasBytes) {
    long startNanos = scheduler.getNanoTime();
    Pusher pusher = pushersByNodeId.computeIfAbsent(pusherNodeId, _ -> new Pusher());
    if (pusher.waiters.isEmpty()) {
      pusher.lastChunkNanos = startNanos;
    }
    var waiter = new Waiter(stream, hasBytes, new CompletableFuture<>());
    pusher.waiters.add(waiter);
    Futures.pollUntilDone(
        scheduler,
        waiter.result(),
        IDLE_TIMEOUT,
        () -> {
          long nowNanos = scheduler.getNanoTime();
          if (nowNanos - pusher.lastChunkNanos >= IDLE_TIMEOUT.toNanos()
              || nowNanos - startNanos >= TIMEOUT.toNanos()) {
            waiter.result().complete(true);
          }
        });
    return waiter
        .result()
        .whenComplete(
            (_, _) -> {
              pusher.waiters.remove(waiter);
              if (pusher.waiters.isEmpty()) {
                pushersByNodeId.remove(pusherNodeId);
              }
            });
  }

  /** Call it once a chunk from {@code pusherNodeId} can be read. */
  void recordChunk(int pusherNodeId) {
    Pusher pusher = pushersByNodeId.get(pusherNodeId);
    if (pusher != null) {
      pusher.lastChunkNanos = scheduler.getNanoTime();
      for (Waiter waiter : List.copyOf(pusher.waiters)) {
        if (waiter.hasBytes().getAsBoolean()) {
          waiter.result().complete(true);
        }
      }
    }
  }

  void cancelStream(StreamKey stream) {
    List<Waiter> waiters = new ArrayList<>();
    pushersByNodeId.values().forEach(pusher -> waiters.addAll(pusher.waiters));
    waiters.stream()
        .filter(waiter -> waiter.stream().equals(stream))
        .forEach(waiter -> waiter.result().complete(false));
  }
}

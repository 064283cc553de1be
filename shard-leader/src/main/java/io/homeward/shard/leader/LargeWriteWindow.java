package io.homeward.shard.leader;

import io.homeward.common.Cancellable;
import io.homeward.common.Deadlines;
import io.homeward.common.Scheduler;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.protocol.index.Write;
import io.homeward.rpc.Envelope;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Limits the bytes of a leader's large writes in progress to what it commits within a target
 * latency. A limit on their number would let them expire in the log's queue, and small writes
 * behind them.
 *
 * <p>The excess waits here, since a gateway would repeat a write that is refused early, with all
 * its bytes. The newest starts first, because it has the most time left. Use it on the shard's
 * scheduler. See journal/decisions/limits-of-links-and-shards.md.
 */
final class LargeWriteWindow {
  private static final long TARGET_LATENCY_NANOS = Duration.ofMillis(300).toNanos();
  private static final long MIN_WINDOW_BYTES = 256 << 10;

  /** Covers a brief stall at a high rate. The window exceeds it only while half is in use. */
  private static final long USUAL_WINDOW_BYTES = 4 << 20;

  private static final long MAX_WINDOW_BYTES = 32 << 20;
  private static final long MAX_WAITING_BYTES = 16 << 20;

  /** Leaves most of the leader's limit on pending writes to small ones. */
  private static final int MAX_WAITING_COUNT = 2048;

  /** The part of its timeout after which a waiting write is refused. */
  private static final int MAX_WAIT_PERCENT = 60;

  private record WriteKey(long sessionId, long sequence) {}

  private static final class Entry {
    final WriteKey key;
    final int sizeBytes;
    final Supplier<CompletableFuture<Envelope<ShardResponse>>> serve;
    final CompletableFuture<Envelope<ShardResponse>> response = new CompletableFuture<>();
    Cancellable timer = () -> {};

    Entry(ShardRequest request, Supplier<CompletableFuture<Envelope<ShardResponse>>> serve) {
      Write write = request.getCommand().getWrite();
      key = new WriteKey(write.getSessionId(), write.getSequence());
      sizeBytes = request.getSerializedSize();
      this.serve = serve;
    }
  }

  private final Scheduler scheduler;
  private final SequencedSet<Entry> waitingEntries = new LinkedHashSet<>();

  /** The writes whose next copy passes, since those in the window may wait for it. */
  private final SequencedSet<WriteKey> awaitedChecks = new LinkedHashSet<>();

  private long windowBytes = USUAL_WINDOW_BYTES;
  private long runningBytes;
  private long waitingBytes;

  LargeWriteWindow(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the result of {@code serve}, or {@link LeaderRelay#OVERLOADED} without running it. */
  CompletableFuture<Envelope<ShardResponse>> submitWrite(
      ShardRequest request, Supplier<CompletableFuture<Envelope<ShardResponse>>> serve) {
    var entry = new Entry(request, serve);
    if (awaitedChecks.remove(entry.key) || runningBytes < windowBytes) {
      startWrite(entry);
      return entry.response;
    }
    Duration timeout = LeaderRelay.getTimeout(request, Deadlines.GIVE_UP);
    entry.timer =
        scheduler.schedule(
            timeout.multipliedBy(MAX_WAIT_PERCENT).dividedBy(100), () -> refuseWrite(entry));
    waitingEntries.add(entry);
    waitingBytes += entry.sizeBytes;
    while (waitingBytes > MAX_WAITING_BYTES || waitingEntries.size() > MAX_WAITING_COUNT) {
      refuseWrite(waitingEntries.getFirst());
    }
    return entry.response;
  }

  private void refuseWrite(Entry entry) {
    stopWaiting(entry);
    entry.response.complete(LeaderRelay.OVERLOADED);
  }

  private void stopWaiting(Entry entry) {
    entry.timer.cancel();
    waitingEntries.remove(entry);
    waitingBytes -= entry.sizeBytes;
  }

  private void startWrite(Entry entry) {
    long startNanos = scheduler.getNanoTime();
    runningBytes += entry.sizeBytes;
    CompletableFuture.completedFuture(entry)
        .thenCompose(_ -> entry.serve.get())
        .whenComplete(
            (response, failure) -> {
              // A task, so that writes which end at once do not start each other recursively.
              ShardResponse message =
                  failure == null ? response.message() : ShardResponse.getDefaultInstance();
              scheduler.execute(() -> finishWrite(entry, message, startNanos));
              if (failure == null) {
                entry.response.complete(response);
              } else {
                entry.response.completeExceptionally(failure);
              }
            });
  }

  private void finishWrite(Entry entry, ShardResponse response, long startNanos) {
    if (response.getNeedsConnectionCheck()
        && awaitedChecks.add(entry.key)
        && awaitedChecks.size() > MAX_WAITING_COUNT) {
      awaitedChecks.removeFirst();
    }
    int sizeBytes = entry.sizeBytes;
    // The wait for earlier writes of the key says nothing about the log.
    long latencyNanos =
        Math.max(0, scheduler.getNanoTime() - startNanos - 1000L * response.getHeldMicros());
    if (latencyNanos > TARGET_LATENCY_NANOS) {
      windowBytes -= sizeBytes - sizeBytes * TARGET_LATENCY_NANOS / latencyNanos;
    } else if (windowBytes < USUAL_WINDOW_BYTES || runningBytes >= windowBytes / 2) {
      windowBytes += sizeBytes - sizeBytes * latencyNanos / TARGET_LATENCY_NANOS;
    }
    windowBytes = Math.clamp(windowBytes, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    runningBytes -= sizeBytes;
    while (runningBytes < windowBytes && !waitingEntries.isEmpty()) {
      Entry newest = waitingEntries.getLast();
      stopWaiting(newest);
      startWrite(newest);
    }
  }
}

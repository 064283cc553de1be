package io.homeward.storage.cache;

import io.homeward.protocol.storage.ReadResponse;
import io.homeward.protocol.storage.ReadStatus;
import io.homeward.rpc.Envelope;
import io.homeward.storage.ReadResponses;
import io.homeward.storage.read.RemoteReadQueue.QueuedRead;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Counts the requests that wait for each queued read, and cancels a read that has none left. */
final class ReadWaiters {
  /** A stream of the node {@code nodeId}. */
  record StreamKey(int nodeId, long streamId) {}

  private record Waiter(List<QueuedRead> reads, CompletableFuture<Envelope<ReadResponse>> result) {}

  private final Map<StreamKey, Set<Waiter>> waitersByStream = new HashMap<>();
  private final Map<QueuedRead, Integer> waiterCountsByRead = new HashMap<>();

  /** Returns {@code response}, which needs {@code reads}, or a failure once it is cancelled. */
  CompletableFuture<Envelope<ReadResponse>> addWaiter(
      StreamKey stream,
      List<QueuedRead> reads,
      CompletableFuture<Envelope<ReadResponse>> response) {
    if (reads.isEmpty()) {
      return response;
    }
    var waiter = new Waiter(reads, new CompletableFuture<>());
    waitersByStream.computeIfAbsent(stream, _ -> new LinkedHashSet<>()).add(waiter);
    reads.forEach(read -> waiterCountsByRead.merge(read, 1, Integer::sum));
    response.whenComplete(
        (envelope, failure) -> {
          removeWaiter(stream, waiter);
          if (failure != null) {
            waiter.result().completeExceptionally(failure);
          } else if (!waiter.result().complete(envelope)) {
            envelope.payload().release();
          }
        });
    return waiter.result();
  }

  void cancelStream(StreamKey stream) {
    for (Waiter waiter : List.copyOf(waitersByStream.getOrDefault(stream, Set.of()))) {
      waiter.result().complete(ReadResponses.createFailure(ReadStatus.READ_STATUS_OVERLOADED));
      removeWaiter(stream, waiter);
    }
  }

  private void removeWaiter(StreamKey stream, Waiter waiter) {
    Set<Waiter> waiters = waitersByStream.get(stream);
    if (waiters == null || !waiters.remove(waiter)) {
      return;
    }
    if (waiters.isEmpty()) {
      waitersByStream.remove(stream);
    }
    for (QueuedRead read : waiter.reads()) {
      if (waiterCountsByRead.computeIfPresent(read, (_, count) -> count == 1 ? null : count - 1)
          == null) {
        read.cancel();
      }
    }
  }
}

package io.homeward.rpc.pacing;

import io.homeward.protocol.rpc.GrantRequest;
import io.homeward.protocol.rpc.GrantResponse;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Serves the senders of release 0.1.0, which ask before each write. Their reads, or their copies,
 * take turns like one more connection of this node.
 */
final class GrantServer implements PacedStream {
  private record Waiter(int sizeBytes, CompletableFuture<GrantResponse> response) {}

  private final LongSupplier linkBytesPerSecond;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long requestedBytes;
  private long creditBytes;

  GrantServer(LongSupplier linkBytesPerSecond) {
    this.linkBytesPerSecond = linkBytesPerSecond;
  }

  CompletableFuture<GrantResponse> enqueue(GrantRequest request, SendBudget budget) {
    var waiter = new Waiter(Math.max(1, request.getSizeBytes()), new CompletableFuture<>());
    waiters.add(waiter);
    requestedBytes += waiter.sizeBytes();
    budget.offer(this);
    return waiter.response();
  }

  @Override
  public long getSendableBytes() {
    return requestedBytes - creditBytes;
  }

  @Override
  public void send(int sizeBytes) {
    creditBytes += sizeBytes;
    while (!waiters.isEmpty() && waiters.element().sizeBytes() <= creditBytes) {
      Waiter waiter = waiters.remove();
      creditBytes -= waiter.sizeBytes();
      requestedBytes -= waiter.sizeBytes();
      waiter
          .response()
          .complete(
              GrantResponse.newBuilder().setBytesPerSecond(linkBytesPerSecond.getAsLong()).build());
    }
  }
}

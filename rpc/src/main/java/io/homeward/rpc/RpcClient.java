package io.homeward.rpc;

import com.google.protobuf.MessageLite;
import io.homeward.common.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * Calls other nodes, and this node without a socket. Any thread may call; every future completes on
 * {@link #getScheduler()}, after the call has returned. A failure is an {@link RpcException}. The
 * client never cancels a handler, and retries only a call that {@link CallOptions#isRepeatable}, on
 * another path.
 */
public interface RpcClient {
  Scheduler getScheduler();

  /** Takes ownership of the request's payload. The caller owns the response's payload. */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> callWithPayload(
      int nodeId, RpcMethod<Q, R> method, Envelope<Q> request, CallOptions options);

  default <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      int nodeId, RpcMethod<Q, R> method, Q request, CallOptions options) {
    return callWithPayload(nodeId, method, Envelope.of(request), options)
        .thenApply(
            response -> {
              response.payload().release();
              return response.message();
            });
  }

  /**
   * Keeps the connections to {@code nodeId} open, so that no call waits for a handshake. For {@link
   * TrafficClass#CONTROL} this includes the QUIC connection of redundant calls.
   *
   * <p>For the classes of writes, it lasts a minute.
   */
  void keepConnected(int nodeId, TrafficClass trafficClass);

  /**
   * Tells {@code listener}, on the scheduler, the node id of each established connection that
   * closes.
   */
  default void addCloseListener(IntConsumer listener) {}
}

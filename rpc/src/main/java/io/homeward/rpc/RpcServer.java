package io.homeward.rpc;

import com.google.protobuf.MessageLite;
import io.homeward.common.Scheduler;
import java.util.concurrent.CompletableFuture;

/** Serves calls from other nodes. A handler's future may complete on any thread. */
public interface RpcServer {
  /** Handles a request without a payload. */
  @FunctionalInterface
  interface Handler<Q, R> {
    CompletableFuture<R> handle(int sourceNodeId, Q request);
  }

  /** Handles a request and owns its payload. The server owns the response's payload. */
  @FunctionalInterface
  interface PayloadHandler<Q, R> {
    CompletableFuture<Envelope<R>> handle(int sourceNodeId, Envelope<Q> request);
  }

  /** Invokes {@code handler} on {@code scheduler}, in each connection's order of arrival. */
  <Q extends MessageLite, R extends MessageLite> void registerWithPayload(
      RpcMethod<Q, R> method, Scheduler scheduler, PayloadHandler<Q, R> handler);

  /**
   * Invokes the thread-safe {@code handler} on the thread that received the call, or else on {@code
   * scheduler}.
   */
  default <Q extends MessageLite, R extends MessageLite> void registerOnAnyThread(
      RpcMethod<Q, R> method, Scheduler scheduler, PayloadHandler<Q, R> handler) {
    registerWithPayload(method, scheduler, handler);
  }

  default <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, Scheduler scheduler, Handler<Q, R> handler) {
    registerWithPayload(
        method,
        scheduler,
        (sourceNodeId, request) -> {
          request.payload().release();
          return handler.handle(sourceNodeId, request.message()).thenApply(Envelope::of);
        });
  }
}

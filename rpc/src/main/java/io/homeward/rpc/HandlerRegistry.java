package io.homeward.rpc;

import com.google.protobuf.MessageLite;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's handlers, for calls from connections and from the node itself. */
final class HandlerRegistry implements RpcServer {
  private static final Logger LOG = LoggerFactory.getLogger(HandlerRegistry.class);

  private record Registration<Q extends MessageLite, R extends MessageLite>(
      RpcMethod<Q, R> method, Scheduler scheduler, PayloadHandler<Q, R> handler) {
    CompletableFuture<Envelope<R>> invoke(int sourceNodeId, Envelope<Q> request) {
      return scheduler.isCurrentThread()
          ? invokeHere(sourceNodeId, request)
          : Futures.startOn(scheduler, () -> invokeHere(sourceNodeId, request));
    }

    CompletableFuture<Envelope<R>> invoke(int sourceNodeId, Frame request) {
      return invoke(sourceNodeId, request.parse(method.requestParser()));
    }

    private CompletableFuture<Envelope<R>> invokeHere(int sourceNodeId, Envelope<Q> request) {
      try {
        return handler.handle(sourceNodeId, request);
      } catch (RuntimeException e) {
        LOG.warn("Handler of method={} threw", method.name(), e);
        return CompletableFuture.failedFuture(e);
      }
    }
  }

  private final Map<Integer, Registration<?, ?>> registrations = new ConcurrentHashMap<>();

  @Override
  public <Q extends MessageLite, R extends MessageLite> void registerWithPayload(
      RpcMethod<Q, R> method, Scheduler scheduler, PayloadHandler<Q, R> handler) {
    if (registrations.putIfAbsent(method.id(), new Registration<>(method, scheduler, handler))
        != null) {
      throw new IllegalStateException(
          "Method id=%d (%s) is already registered".formatted(method.id(), method.name()));
    }
  }

  CompletableFuture<? extends Envelope<? extends MessageLite>> handleFrame(
      int sourceNodeId, Frame request) {
    Registration<?, ?> registration = registrations.get(request.methodId());
    if (registration == null) {
      request.payload().release();
      return refuse(request.methodId());
    }
    return registration.invoke(sourceNodeId, request);
  }

  @SuppressWarnings("unchecked") // A method's id determines its message types.
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> handleLocalCall(
      int sourceNodeId, RpcMethod<Q, R> method, Envelope<Q> request) {
    var registration = (Registration<Q, R>) registrations.get(method.id());
    if (registration == null) {
      request.payload().release();
      return refuse(method.id());
    }
    return registration.invoke(sourceNodeId, request);
  }

  private static <T> CompletableFuture<T> refuse(int methodId) {
    return CompletableFuture.failedFuture(
        new UnsupportedOperationException("The node has no handler for methodId=" + methodId));
  }
}

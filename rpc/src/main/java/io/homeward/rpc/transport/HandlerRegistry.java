package io.homeward.rpc.transport;

import com.google.protobuf.MessageLite;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.auth.Caller;
import io.homeward.rpc.auth.PeerAuthorizer;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.rpc.auth.RefusalException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's handlers, for calls from connections and from the node itself. */
final class HandlerRegistry implements RpcServer {
  private static final Logger LOG = LoggerFactory.getLogger(HandlerRegistry.class);

  private record Registration<Q extends MessageLite, R extends MessageLite>(
      RpcMethod<Q, R> method, @Nullable Scheduler scheduler, PayloadHandler<Q, R> handler) {
    CompletableFuture<Envelope<R>> invoke(int sourceNodeId, Envelope<Q> request) {
      return scheduler == null || scheduler.isCurrentThread()
          ? invokeHere(sourceNodeId, request)
          : Futures.startOn(scheduler, () -> invokeHere(sourceNodeId, request));
    }

    CompletableFuture<Envelope<R>> invoke(Caller caller, Frame frame) {
      Envelope<Q> request = frame.parse(method.requestParser());
      try {
        method.checkCaller(caller, request.message());
      } catch (RefusalException e) {
        request.payload().release();
        return CompletableFuture.failedFuture(e);
      }
      return invoke(caller.identity().nodeId(), request);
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
  private final PeerAuthorizer authorizer;

  HandlerRegistry(PeerAuthorizer authorizer) {
    this.authorizer = authorizer;
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void registerWithPayload(
      RpcMethod<Q, R> method, Scheduler scheduler, PayloadHandler<Q, R> handler) {
    addRegistration(new Registration<>(method, scheduler, handler));
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void registerOnAnyThread(
      RpcMethod<Q, R> method, Scheduler scheduler, PayloadHandler<Q, R> handler) {
    addRegistration(new Registration<>(method, null, handler));
  }

  private void addRegistration(Registration<?, ?> registration) {
    RpcMethod<?, ?> method = registration.method();
    if (registrations.putIfAbsent(method.id(), registration) != null) {
      throw new IllegalStateException(
          "Method id=%d (%s) is already registered".formatted(method.id(), method.name()));
    }
  }

  /** Authorizes and runs a call of another node. Every transport passes its requests through it. */
  CompletableFuture<? extends Envelope<? extends MessageLite>> handleFrame(
      PeerIdentity peer, int supportedFeatureVersion, Frame request) {
    Caller caller;
    try {
      caller = authorizer.admitCaller(peer, supportedFeatureVersion);
    } catch (RefusalException e) {
      request.payload().release();
      return CompletableFuture.failedFuture(e);
    }
    Registration<?, ?> registration = registrations.get(request.methodId());
    if (registration == null) {
      request.payload().release();
      return refuse(request.methodId());
    }
    return registration.invoke(caller, request);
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

package io.homeward.rpc.transport;

import com.google.protobuf.MessageLite;
import io.homeward.protocol.rpc.Refusal;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcException.Reason;
import io.homeward.rpc.RpcMethod;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A call from its start until its future completes. Used only on its client's event loop. */
final class PendingCall<R extends MessageLite> {
  final CompletableFuture<Envelope<R>> result = new CompletableFuture<>();
  final int nodeId;
  final RpcMethod<?, R> method;

  final boolean isRedundant;
  final boolean isSheddable;
  final int requestPayloadBytes;
  final NettyRpcClient client;

  /** Null once the request has been handed to a connection or a local handler. */
  private @Nullable Envelope<? extends MessageLite> unsentRequest;

  /** The request, if it may be sent again after it has left. */
  private final @Nullable MessageLite repeatableMessage;

  private boolean wasSent;

  long deadlineNanos;
  long sentNanos;
  boolean isRestarted;
  boolean wasSentInDatagram;
  long id;
  @Nullable OutboundConnection connection;

  /** The id in the frames of {@link #connection}. */
  long connectionCallId;

  PendingCall(
      int nodeId,
      RpcMethod<?, R> method,
      Envelope<? extends MessageLite> request,
      CallOptions options,
      NettyRpcClient client) {
    this.nodeId = nodeId;
    this.method = method;
    this.unsentRequest = request;
    requestPayloadBytes = request.payload().readableBytes();
    deadlineNanos = client.getScheduler().getNanoTime() + options.timeout().toNanos();
    isRedundant = options.isRedundant();
    isSheddable = options.isSheddable();
    this.client = client;
    repeatableMessage =
        options.isRepeatable() && requestPayloadBytes == 0 ? request.message() : null;
  }

  /** Passes on ownership of the request. */
  Envelope<? extends MessageLite> takeRequest() {
    Envelope<? extends MessageLite> request = Objects.requireNonNull(unsentRequest);
    unsentRequest = null;
    wasSent = true;
    return request;
  }

  /** Detaches the call from its closed connection, and returns whether it may start on another. */
  boolean prepareRestart() {
    if (unsentRequest == null && repeatableMessage != null) {
      unsentRequest = Envelope.of(repeatableMessage);
    }
    connection = null;
    isRestarted = true;
    return unsentRequest != null && !result.isDone();
  }

  void complete(Frame response) {
    complete(response.parse(method.responseParser()));
  }

  void complete(Envelope<R> response) {
    client.forgetCall(this);
    if (!result.complete(response)) {
      response.payload().release();
    }
  }

  /** Fails a call that cannot be sent, once the code that started it has returned. */
  void failLater(String cause) {
    client.getScheduler().execute(() -> fail(Reason.CONNECTION_LOST, cause));
  }

  /** Fails the call, with {@link Reason#NOT_SENT} if its request has never left. */
  void fail(Reason reason, String cause) {
    fail(reason, cause, Refusal.REFUSAL_NONE);
  }

  void fail(Reason reason, String cause, Refusal refusal) {
    client.forgetCall(this);
    boolean isUnsent = !wasSent;
    if (unsentRequest != null) {
      takeRequest().payload().release();
    }
    result.completeExceptionally(
        new RpcException(
            isUnsent ? Reason.NOT_SENT : reason,
            method.name() + " on nodeId=" + nodeId + ": " + cause,
            refusal));
  }
}

package io.homeward.rpc.transport;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import io.homeward.common.Futures;
import io.homeward.common.MemoryExhaustion;
import io.homeward.protocol.rpc.Hello;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.HistoryGuard;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.rpc.auth.RefusalException;
import io.homeward.rpc.detour.NetworkPath;
import io.homeward.rpc.quic.QuicSession;
import io.homeward.rpc.tls.NodeTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Serves the requests of one connection that another node opened. */
final class InboundConnection extends SimpleChannelInboundHandler<Frame> {
  private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);

  /** Any host that reaches the port can cause a warning per connection, without a certificate. */
  private static final RateLimiter CLOSE_WARNING_LIMITER = RateLimiter.create(1);

  private static final int PADDING_BYTES = 1_000_000;

  /** The content of a response frame. An error's {@code code} is its refusal. */
  private record Response(Frame.Type type, int code, Envelope<? extends MessageLite> content) {
    static Response create(Envelope<? extends MessageLite> content, @Nullable Throwable failure) {
      if (failure instanceof RefusalException refusal) {
        return createError(refusal.getRefusal().getNumber(), String.valueOf(refusal.getMessage()));
      }
      if (failure != null) {
        return createError(0, Futures.unwrap(failure).toString());
      }
      long size = Frame.getContentSize(content);
      if (size > Envelope.MAX_SIZE_BYTES) {
        content.payload().release();
        return createError(0, "Response size=" + size + " exceeds the limit");
      }
      return new Response(Frame.Type.RESPONSE, 0, content);
    }

    static Response createError(int code, String message) {
      return new Response(Frame.Type.ERROR, code, Envelope.of(StringValue.of(message)));
    }

    void writeTo(FrameWriter output, long callId, long deadlineNanos) {
      output.write(type, code, callId, content, deadlineNanos);
    }
  }

  private final RpcNode node;
  private final CallIdSet receivedCallIds = new CallIdSet();
  private @Nullable DatagramBypass bypass;

  // The QUIC transport's thread reads these once openBypass has published them.
  private @Nullable FrameWriter writer;
  private @Nullable PeerIdentity peer;
  private int supportedFeatureVersion;
  private volatile long sourceHistoryId;

  InboundConnection(RpcNode node) {
    super(Frame.class, /* autoRelease= */ false);
    this.node = node;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    if (writer != null && frame.type() == Frame.Type.REQUEST) {
      serveTcpRequest(context, writer, frame);
      return;
    }
    frame.payload().release();
    if (writer != null && frame.type() == Frame.Type.PING) {
      if (frame.callId() == 0) {
        writer.writeSignal(Frame.Type.PONG);
      } else {
        // It stands for a request that the caller has dropped.
        var _ = receivedCallIds.add(frame.callId());
      }
    } else if (writer == null && frame.type() == Frame.Type.HELLO) {
      acceptHello(context, frame.parse(Hello.parser()).message());
    } else if (frame.type() == Frame.Type.HELLO) {
      Hello hello = frame.parse(Hello.parser()).message();
      acceptHistory(hello);
      openBypass(context, hello.getConnectionId());
    } else {
      throw new CorruptedFrameException("Unexpected frame type=" + frame.type());
    }
  }

  private void acceptHello(ChannelHandlerContext context, Hello hello) {
    int sourceNodeId = hello.getSourceNodeId();
    SSLSession session = context.pipeline().get(SslHandler.class).engine().getSession();
    peer = NodeTls.identifyPeer(session, sourceNodeId).orElse(null);
    if (hello.getProtocolVersion() > node.getAuthorizer().getSupportedFeatureVersion()
        || hello.getTargetNodeId() != node.getOptions().nodeId()
        || peer == null) {
      throw new CorruptedFrameException(
          "Refused protocolVersion=%d from sourceNodeId=%d for targetNodeId=%d"
              .formatted(
                  hello.getProtocolVersion(), hello.getSourceNodeId(), hello.getTargetNodeId()));
    }
    if (hello.getForwardToNodeId() != 0) {
      startForwarding(context, peer, hello);
      return;
    }
    supportedFeatureVersion = Math.max(1, hello.getSupportedFeatureVersion());
    acceptHistory(hello);
    writer =
        node.createWriter(
            context.channel(),
            sourceNodeId,
            hello.getSourceRegion(),
            new NetworkPath(hello.getForwarderNodeId(), hello.getTransitRegion()),
            TrafficClass.valueOf(hello.getTrafficClass()));
    writer.setDropListener(this::handleDroppedFrame);
    openBypass(context, hello.getConnectionId());
    if (hello.getRequestsPadding()) {
      ByteBuf padding = context.alloc().directBuffer(PADDING_BYTES).writeZero(PADDING_BYTES);
      writer.write(Frame.Type.PONG, 0, 0, new Envelope<>(Empty.getDefaultInstance(), padding));
    }
  }

  private void handleDroppedFrame(Frame.Type type, long callId, boolean hasTimedOut) {
    if (type == Frame.Type.RESPONSE && !hasTimedOut) {
      Response.createError(
              node.sendsTimeouts() ? Frame.RESPONSE_DROPPED_CODE : 0,
              "The response was dropped, because the send queue is too long")
          .writeTo(Objects.requireNonNull(writer), callId, Frame.NO_DEADLINE);
    }
  }

  private void startForwarding(ChannelHandlerContext context, PeerIdentity origin, Hello hello) {
    if (node.allowsTransit()) {
      new Forwarder(node, origin, hello).start(context);
    } else {
      context.pipeline().remove(FrameDecoder.class);

      context.channel().close();
    }
  }

  private void acceptHistory(Hello hello) {
    sourceHistoryId = hello.getHistoryId();
    if (node.getHistoryGuard().isForeign(sourceHistoryId)) {
      LOG.warn(
          "Refusing the calls of nodeId={}, because the cluster was founded twice: {}."
              + " Restore the data directories of the history to keep, and empty those of the other",
          hello.getSourceNodeId(),
          node.getHistoryGuard().describeMismatch(sourceHistoryId));
    }
  }

  private void openBypass(ChannelHandlerContext context, long connectionId) {
    if (bypass != null) {
      bypass.close();
    }
    if (connectionId != 0) {
      node.getInboundQuic().listen();
      bypass =
          new DatagramBypass(
              node.getInboundQuic(),
              context.channel(),
              Objects.requireNonNull(peer),
              connectionId,
              (frame, session, receiver) ->
                  serveDatagramRequest(context, frame, session, receiver));
    }
  }

  private void serveTcpRequest(ChannelHandlerContext context, FrameWriter output, Frame request) {
    if (output.isFull()) {
      request.payload().release();
      throw createOverflowException();
    }
    long callId = Frame.removeTimeout(request.callId());
    if (bypass != null && !receivedCallIds.add(Frame.getPlainId(callId))) {
      request.payload().release();
      return;
    }
    long deadlineNanos = request.computeDeadlineNanos();
    serveRequest(
        request,
        response -> {
          if (context.executor().inEventLoop()) {
            response.writeTo(output, callId, deadlineNanos);
          } else {
            context.executor().execute(() -> response.writeTo(output, callId, deadlineNanos));
          }
        });
  }

  /** Runs on the QUIC transport's thread. A large response takes TCP, where it is paced. */
  private void serveDatagramRequest(
      ChannelHandlerContext context, Frame request, QuicSession session, DatagramBypass receiver) {
    if (request.type() != Frame.Type.REQUEST) {
      throw new CorruptedFrameException("Unexpected frame type=" + request.type());
    }
    long callId = Frame.removeTimeout(request.callId());
    if (!receivedCallIds.add(Frame.getPlainId(callId))) {
      return;
    }
    FrameWriter output = Objects.requireNonNull(writer);
    long deadlineNanos = request.computeDeadlineNanos();
    serveRequest(
        request,
        response -> {
          if (DatagramBypass.fitsDatagram(response.content())
              && output.tryChargeDatagrams(callId, response.content())) {
            receiver.sendFrame(
                session,
                output,
                response.type(),
                response.code(),
                callId,
                response.content(),
                deadlineNanos);
            return;
          }
          context
              .executor()
              .execute(
                  () -> {
                    if (output.isFull()) {
                      exceptionCaught(context, createOverflowException());
                    }
                    response.writeTo(output, callId, deadlineNanos);
                  });
        });
  }

  /** Passes the response to {@code respond} on any thread. */
  private void serveRequest(Frame request, Consumer<Response> respond) {
    HistoryGuard guard = node.getHistoryGuard();
    if (!guard.isServed(sourceHistoryId, request.methodId())) {
      request.payload().release();
      respond.accept(
          Response.createError(0, "Refused: " + guard.describeMismatch(sourceHistoryId)));
      return;
    }
    node.getHandlers()
        .handleFrame(Objects.requireNonNull(peer), supportedFeatureVersion, request)
        .whenComplete((content, failure) -> respond.accept(Response.create(content, failure)));
  }

  private IllegalStateException createOverflowException() {
    return new IllegalStateException(
        "sourceNodeId=" + Objects.requireNonNull(peer).nodeId() + " reads no responses");
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (writer != null) {
      writer.requestTurns();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    MemoryExhaustion.inspectFailure(cause);
    if (cause instanceof RuntimeException || cause instanceof Error) {
      boolean isWarning = cause instanceof Error || CLOSE_WARNING_LIMITER.tryAcquire();
      LOG.atLevel(isWarning ? Level.WARN : Level.DEBUG)
          .log(
              "Closing connection from {}: {}",
              context.channel().remoteAddress(),
              cause.toString());
    }
    context.close();
  }
}

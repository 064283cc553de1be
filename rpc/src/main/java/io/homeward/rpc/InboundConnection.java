package io.homeward.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import io.homeward.common.Futures;
import io.homeward.protocol.rpc.Hello;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.rpc.auth.RefusalException;
import io.homeward.rpc.tls.NodeTls;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.util.Objects;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one connection that another node opened. */
final class InboundConnection extends SimpleChannelInboundHandler<Frame> {
  private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);

  private final RpcNode node;
  private @Nullable FrameWriter writer;
  private @Nullable PeerIdentity peer;
  private int supportedFeatureVersion;
  private long sourceHistoryId;

  InboundConnection(RpcNode node) {
    super(Frame.class, /* autoRelease= */ false);
    this.node = node;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    if (writer != null && frame.type() == Frame.Type.REQUEST) {
      serveRequest(context, writer, frame);
      return;
    }
    frame.payload().release();
    if (writer != null && frame.type() == Frame.Type.PING) {
      writer.writeSignal(Frame.Type.PONG);
    } else if (writer == null && frame.type() == Frame.Type.HELLO) {
      acceptHello(context, frame.parse(Hello.parser()).message());
    } else if (frame.type() == Frame.Type.HELLO) {
      acceptHistory(frame.parse(Hello.parser()).message());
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
    supportedFeatureVersion = Math.max(1, hello.getSupportedFeatureVersion());
    acceptHistory(hello);
    writer =
        node.createWriter(
            context.channel(),
            sourceNodeId,
            hello.getSourceRegion(),
            TrafficClass.valueOf(hello.getTrafficClass()));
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

  private void serveRequest(ChannelHandlerContext context, FrameWriter output, Frame request) {
    PeerIdentity caller = Objects.requireNonNull(peer);
    if (output.isFull()) {
      request.payload().release();
      throw new IllegalStateException("sourceNodeId=" + caller.nodeId() + " reads no responses");
    }
    long callId = request.callId();
    if (!node.getHistoryGuard().isServed(sourceHistoryId, request.methodId())) {
      request.payload().release();
      respondWithError(
          output, callId, "Refused: " + node.getHistoryGuard().describeMismatch(sourceHistoryId));
      return;
    }
    node.getHandlers()
        .handleFrame(caller, supportedFeatureVersion, request)
        .whenComplete(
            (response, failure) -> {
              if (context.executor().inEventLoop()) {
                respond(output, callId, response, failure);
              } else {
                context.executor().execute(() -> respond(output, callId, response, failure));
              }
            });
  }

  private static void respond(
      FrameWriter output,
      long callId,
      Envelope<? extends MessageLite> response,
      @Nullable Throwable failure) {
    if (failure instanceof RefusalException refusal) {
      var message = Envelope.of(StringValue.of(String.valueOf(refusal.getMessage())));
      output.write(Frame.Type.ERROR, refusal.getRefusal().getNumber(), callId, message);
    } else if (failure != null) {
      respondWithError(output, callId, Futures.unwrap(failure).toString());
    } else if (Frame.getContentSize(response) > Envelope.MAX_SIZE_BYTES) {
      String error = "Response size=" + Frame.getContentSize(response) + " exceeds the limit";
      response.payload().release();
      respondWithError(output, callId, error);
    } else {
      output.write(Frame.Type.RESPONSE, 0, callId, response);
    }
  }

  private static void respondWithError(FrameWriter output, long callId, String error) {
    output.write(Frame.Type.ERROR, 0, callId, Envelope.of(StringValue.of(error)));
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (writer != null) {
      writer.requestGrants();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof RuntimeException || cause instanceof Error) {
      LOG.warn(
          "Closing connection from {}: {}", context.channel().remoteAddress(), cause.toString());
    }
    context.close();
  }
}

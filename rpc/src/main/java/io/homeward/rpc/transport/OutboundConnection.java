package io.homeward.rpc.transport;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import io.homeward.common.Channels;
import io.homeward.common.FailureMessages;
import io.homeward.common.MemoryExhaustion;
import io.homeward.protocol.rpc.Hello;
import io.homeward.protocol.rpc.Refusal;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.Peer;
import io.homeward.rpc.RpcException.Reason;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.rpc.auth.RefusalException;
import io.homeward.rpc.detour.NetworkPath;
import io.homeward.rpc.quic.QuicSession;
import io.homeward.rpc.tls.NodeTls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** One connection to another node, and the calls that wait on it. Used only on its event loop. */
final class OutboundConnection extends SimpleChannelInboundHandler<Frame> {
  /** A new connection recovers sooner than one whose retransmission timer has backed off. */
  private static final int MAX_SILENT_CHECKS = 6;

  /** A paced connection may wait long for its turn on a slow link. */
  private static final int MAX_SILENT_CHECKS_WHEN_PACED = 20;

  /** On a congested link, a ping waits as long behind a request of this size. */
  private static final int MIN_LARGE_REQUEST_BYTES = 256 << 10;

  // Pacing hardly delays a shorter response, and a longer one primes the connection by itself.
  private static final int MIN_MEDIUM_RESPONSE_BYTES = 8 << 10;
  private static final int MAX_MEDIUM_RESPONSE_BYTES = 384 << 10;

  /** Whether the peer has sent padding, which raises the pacing rate of its socket. */
  enum Priming {
    NONE,
    RUNNING,
    DONE
  }

  private final RpcNode node;
  private final Peer peer;
  private final NetworkPath path;
  private final ConnectionPool.Listener listener;
  private final TrafficClass trafficClass;
  private final Consumer<OutboundConnection> onClose;
  private final Map<Long, PendingCall<?>> calls = new LinkedHashMap<>();
  private final FrameDecoder decoder;
  private @Nullable Channel channel;
  private @Nullable FrameWriter writer;
  private @Nullable PeerIdentity identity;
  private @Nullable DatagramBypass bypass;
  private Priming priming = Priming.NONE;
  private long mediumResponseCount;
  private long lastCallId;
  private long lastReadNanos = System.nanoTime();
  private boolean isClosed;
  private boolean isResponseDue;
  private boolean hasSentDatagrams;
  private int silentCheckCount;
  private long announcedHistoryId;

  OutboundConnection(
      RpcNode node,
      Peer peer,
      NetworkPath path,
      TrafficClass trafficClass,
      ConnectionPool.Listener listener,
      Consumer<OutboundConnection> onClose) {
    super(Frame.class, /* autoRelease= */ false);
    this.node = node;
    this.peer = peer;
    this.trafficClass = trafficClass;
    this.onClose = onClose;
    this.path = path;
    this.listener = listener;
    // The watermark allows for the incomplete record of only one TLS session.
    decoder = new FrameDecoder(/* usesWatermark= */ path.isDirect());
  }

  /** {@code firstHop} is the forwarder of a detour, or else the peer. */
  void connect(EventLoop eventLoop, Peer firstHop) {
    ChannelFuture attempt =
        Dialer.connect(
            node,
            eventLoop,
            firstHop,
            node.getOptions().region(),
            peer.region(),
            trafficClass,
            decoder);
    Channel opened = attempt.channel();
    channel = opened;
    // A task, so that no call fails before the code that started it has returned.
    opened.closeFuture().addListener(_ -> eventLoop.execute(() -> close("connection closed")));
    attempt.addListener(
        _ -> {
          if (!attempt.isSuccess()) {
            eventLoop.execute(() -> close(FailureMessages.describeFailure(attempt.cause())));
            return;
          }
          opened.pipeline().addLast(this);
          startTls(opened);
        });
  }

  private void startTls(Channel opened) {
    NodeTls nodeTls = node.getOptions().tls();
    if (!path.isDirect()) {
      Hello hello =
          createHello(0)
              .setTargetNodeId(path.forwarderNodeId())
              .setForwardToNodeId(peer.nodeId())
              .build();
      opened.pipeline().addFirst(new TunnelOpener(node, hello));
    }
    opened.pipeline().addFirst(nodeTls.createClientHandler(opened.alloc()));
  }

  boolean isReady() {
    return writer != null;
  }

  /** Returns whether a copy's response is arriving, behind which the other calls wait. */
  boolean isReceivingCopy() {
    return trafficClass == TrafficClass.BULK && decoder.hasPartialFrame();
  }

  int getCallCount() {
    return calls.size();
  }

  Priming getPriming() {
    return priming;
  }

  /** Call it before the connection is ready. */
  void startPriming() {
    priming = Priming.RUNNING;
  }

  long getMediumResponseCount() {
    return mediumResponseCount;
  }

  void resetMediumResponseCount() {
    mediumResponseCount = 0;
  }

  void startCall(PendingCall<?> call) {
    if (writer != null && writer.isFull()) {
      call.failLater("the connection's send buffer is full");
      return;
    }
    if (writer != null && !checkPeer()) {
      call.failLater("the node is no longer authorized");
      return;
    }
    call.connection = this;
    call.connectionCallId = ++lastCallId;
    calls.put(call.connectionCallId, call);
    if (writer != null) {
      sendRequest(writer, call);
    }
  }

  /**
   * Returns whether the authenticated peer is still authorized, and closes the connection if not.
   */
  private boolean checkPeer() {
    try {
      node.getAuthorizer().checkPeer(Objects.requireNonNull(identity));
      return true;
    } catch (RefusalException e) {
      String cause = String.valueOf(e.getMessage());
      Objects.requireNonNull(channel).eventLoop().execute(() -> close(cause));
      return false;
    }
  }

  void removeCall(PendingCall<?> call) {
    calls.remove(call.connectionCallId);
  }

  /** Keeps a QUIC connection to the peer open. Called once a second. */
  void renewQuicPath() {
    if (bypass != null
        && channel != null
        && channel.remoteAddress() instanceof InetSocketAddress address) {
      node.getQuic().renewPath(peer, address.getAddress(), lastReadNanos);
      // A ping tells a blocked UDP port from a dead node.
      isResponseDue |= node.getQuic().findSession(peer.nodeId()) == null;
    }
  }

  /** Pings a silent peer, and closes the connection if it stays silent. Called once a second. */
  void checkLiveness() {
    if (writer == null || (!isResponseDue && calls.isEmpty())) {
      return;
    }
    // A frame that arrives slowly is no silence.
    decoder.requestRead();
    silentCheckCount++;
    if (silentCheckCount == 2) {
      writer.writeSignal(Frame.Type.PING);
    }
    int limit =
        trafficClass.isPaced() || isSendingLargeRemoteRequest()
            ? MAX_SILENT_CHECKS_WHEN_PACED
            : MAX_SILENT_CHECKS;
    if (silentCheckCount > limit) {
      close("no bytes received for " + limit + " s");
    }
  }

  private boolean isSendingLargeRemoteRequest() {
    return !peer.region().equals(node.getOptions().region())
        && calls.values().stream()
            .anyMatch(call -> call.requestPayloadBytes >= MIN_LARGE_REQUEST_BYTES);
  }

  void close(String cause) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    onClose.accept(this);
    if (channel != null) {
      channel.close();
    }
    for (PendingCall<?> call : List.copyOf(calls.values())) {
      listener.onCallLost(path, call, cause);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent handshake) || isClosed) {
      return;
    }
    if (!handshake.isSuccess()) {
      close("TLS handshake failed: " + handshake.cause());
      return;
    }
    SSLSession session =
        Channels.listHandlers(context.channel(), SslHandler.class).getLast().engine().getSession();
    identity = NodeTls.identifyPeer(session, peer.nodeId()).orElse(null);
    if (identity == null) {
      close("the certificate at that address belongs to another node");
    } else if (checkPeer()) {
      FrameWriter output =
          node.createWriter(context.channel(), peer.nodeId(), peer.region(), path, trafficClass);
      writer = output;
      output.setDropListener(this::handleDroppedFrame);
      sendHello(output);
      List.copyOf(calls.values()).forEach(call -> sendRequest(output, call));
    }
  }

  private void sendHello(FrameWriter output) {
    output.write(Frame.Type.HELLO, 0, 0, Envelope.of(createHello(openBypass()).build()));
  }

  /**
   * Returns the id of a new bypass, or 0. Each Hello has its own, so that no datagram is served
   * before the Hello that precedes it.
   */
  private long openBypass() {
    if (!trafficClass.mayReorder()
        || !path.isDirect()
        || peer.region().equals(node.getOptions().region())) {
      return 0;
    }
    if (bypass != null) {
      bypass.close();
    }
    long connectionId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    bypass =
        new DatagramBypass(
            node.getQuic(),
            Objects.requireNonNull(channel),
            Objects.requireNonNull(identity),
            connectionId,
            (frame, _, receiver) -> receiver.dispatch(() -> receiveDatagramFrame(frame)));
    return connectionId;
  }

  private void receiveDatagramFrame(Frame frame) {
    try {
      receiveFrame(frame);
    } catch (CorruptedFrameException e) {
      close(e.toString());
    }
  }

  private Hello.Builder createHello(long connectionId) {
    announcedHistoryId = node.getHistoryGuard().getHistoryId();
    return Hello.newBuilder()
        .setConnectionId(connectionId)
        .setRequestsPadding(priming == Priming.RUNNING)
        .setProtocolVersion(node.getAuthorizer().getFeatureVersion())
        .setSupportedFeatureVersion(node.getAuthorizer().getSupportedFeatureVersion())
        .setHistoryId(announcedHistoryId)
        .setSourceNodeId(node.getOptions().nodeId())
        .setSourceRegion(node.getOptions().region())
        .setTargetNodeId(peer.nodeId())
        .setTrafficClass(trafficClass.name())
        .setForwarderNodeId(path.forwarderNodeId())
        .setTransitRegion(path.transitRegion());
  }

  private void sendRequest(FrameWriter output, PendingCall<?> call) {
    if (announcedHistoryId != node.getHistoryGuard().getHistoryId()) {
      sendHello(output);
    }
    isResponseDue = true;
    call.sentNanos = System.nanoTime();
    Envelope<? extends MessageLite> request = call.takeRequest();
    int methodId = call.method.id();
    long callId = call.connectionCallId;
    // A copy's timeout is extended while its connection receives bytes.
    if (trafficClass != TrafficClass.BULK && node.sendsTimeouts()) {
      callId =
          Frame.addTimeout(
              call.isSheddable ? Frame.markSheddable(callId) : callId,
              call.deadlineNanos - call.sentNanos);
    }
    QuicSession session = call.isRedundant ? node.getQuic().findSession(peer.nodeId()) : null;
    if (session != null
        && bypass != null
        && DatagramBypass.fitsDatagram(request)
        && output.tryChargeDatagrams(callId, request)) {
      hasSentDatagrams = true;
      call.wasSentInDatagram = true;
      bypass.sendFrame(
          session, output, Frame.Type.REQUEST, methodId, callId, request, call.deadlineNanos);
    } else {
      output.write(Frame.Type.REQUEST, methodId, callId, request, call.deadlineNanos);
    }
  }

  private void handleDroppedFrame(Frame.Type type, long callId, boolean hasTimedOut) {
    if (type != Frame.Type.REQUEST || isClosed) {
      return;
    }
    if (bypass != null && node.sendsTimeouts()) {
      // The receiver's CallIdSet would otherwise keep a gap for as long as the connection lasts.
      Objects.requireNonNull(writer)
          .write(Frame.Type.PING, 0, callId, Envelope.of(Empty.getDefaultInstance()));
    }
    PendingCall<?> call = calls.get(callId);
    if (call != null && !call.wasSentInDatagram) {
      call.fail(
          hasTimedOut || call.isRestarted ? Reason.TIMEOUT : Reason.REQUEST_DROPPED,
          "the send queue is too long");
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    int size = frame.message().length + frame.payload().readableBytes();
    if (frame.type() == Frame.Type.PONG && priming == Priming.RUNNING) {
      priming = Priming.DONE;
    } else if (size >= MIN_MEDIUM_RESPONSE_BYTES && size <= MAX_MEDIUM_RESPONSE_BYTES) {
      mediumResponseCount++;
    }
    receiveFrame(frame);
  }

  private void receiveFrame(Frame frame) {
    PendingCall<?> call = calls.get(Frame.getPlainId(frame.callId()));
    if (call == null) {
      // A pong, a repeated response, or the response to a call that has timed out.
      frame.payload().release();
      return;
    }
    listener.onResponse(path, call.sentNanos, System.nanoTime());
    if (frame.type() == Frame.Type.RESPONSE) {
      call.complete(frame);
    } else {
      frame.payload().release();
      if (frame.type() != Frame.Type.ERROR) {
        throw new CorruptedFrameException("Unexpected frame type=" + frame.type());
      }
      String cause = frame.parse(StringValue.parser()).message().getValue();
      if (frame.methodId() == Frame.RESPONSE_DROPPED_CODE) {
        call.fail(Reason.RESPONSE_DROPPED, cause);
        return;
      }
      call.fail(
          Reason.REMOTE_ERROR,
          cause,
          Objects.requireNonNullElse(
              Refusal.forNumber(frame.methodId()), Refusal.REFUSAL_NOT_PERMITTED));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    silentCheckCount = 0;
    lastReadNanos = System.nanoTime();
    isResponseDue = false;
    // The forwarder's handshake says nothing about the second hop.
    if (writer == null ? path.isDirect() : mayReceiveSlowResponse()) {
      listener.onRead(path, lastReadNanos);
    }
  }

  /**
   * Returns whether any bytes show that the path works. Otherwise only timely responses do: in a
   * one-way cut a peer still answers polls, and repeats its unacknowledged datagrams over TCP.
   */
  private boolean mayReceiveSlowResponse() {
    return trafficClass != TrafficClass.CONTROL && !hasSentDatagrams;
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
    context.executor().execute(() -> close(FailureMessages.describeFailure(cause)));
  }
}

package io.homeward.rpc.transport;

import io.homeward.common.Channels;
import io.homeward.common.MemoryExhaustion;
import io.homeward.protocol.rpc.Hello;
import io.homeward.protocol.rpc.Refusal;
import io.homeward.rpc.Peer;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.rpc.auth.RefusalException;
import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Connects a member of one other region to a member of a second, and copies the bytes of their TLS
 * session, for which it has no key. It finds the target's address by node id, never in a request.
 * Both channels are on one event loop.
 */
final class Forwarder {
  /** A direction stops reading while this many bytes wait for the pacer. */
  private static final int MAX_HELD_BYTES = 256 << 10;

  private final RpcNode node;
  private final PeerIdentity identity;
  private final Peer origin;
  private final Peer target;
  private final TrafficClass trafficClass;
  private final Endpoint originEndpoint;
  private final Endpoint targetEndpoint;

  /** Throws a {@link RefusalException} unless this node may forward what {@code hello} requests. */
  Forwarder(RpcNode node, PeerIdentity identity, Hello hello) {
    this.node = node;
    this.identity = identity;
    origin = findDistantPeer(node, identity.nodeId());
    target = findDistantPeer(node, hello.getForwardToNodeId());
    if (!Callers.MEMBERS.includes(
            node.getAuthorizer().admitCaller(identity, hello.getSupportedFeatureVersion()))
        || node.getHistoryGuard().isForeign(hello.getHistoryId())
        || origin.region().equals(target.region())) {
      throw createRefusal(
          "nodeId=%d may not be forwarded to nodeId=%d"
              .formatted(origin.nodeId(), target.nodeId()));
    }
    trafficClass = TrafficClass.valueOf(hello.getTrafficClass());
    originEndpoint = new Endpoint(origin, target);
    targetEndpoint = new Endpoint(target, origin);
  }

  private static Peer findDistantPeer(RpcNode node, int nodeId) {
    return node.getPeers()
        .findPeer(nodeId)
        .filter(peer -> !peer.region().equals(node.getOptions().region()))
        .filter(_ -> node.getAuthorizer().permitsPeer(new PeerIdentity(nodeId, Long.MAX_VALUE)))
        .orElseThrow(() -> createRefusal("nodeId=" + nodeId + " is no member of another region"));
  }

  private static RefusalException createRefusal(String message) {
    return new RefusalException(Refusal.REFUSAL_NOT_PERMITTED, message);
  }

  /** Takes over the accepted connection from the handler of {@code context}. */
  void start(ChannelHandlerContext context) {
    Channel inbound = context.channel();
    inbound.config().setAutoRead(false);
    inbound.pipeline().replace(context.handler(), null, originEndpoint);
    inbound.pipeline().remove(FrameDecoder.class);
    // Other regions' payloads must not delay this node's requests.
    EventLoop loop =
        trafficClass == TrafficClass.CONTROL ? null : node.findServingLoop(TrafficClass.BULK);
    if (loop == null) {
      connectTarget(inbound);
    } else {
      Channels.moveChannel(inbound, loop, () -> {}, () -> connectTarget(inbound));
    }
  }

  private void connectTarget(Channel inbound) {
    ChannelFuture attempt =
        Dialer.connect(
            node,
            inbound.eventLoop(),
            target,
            origin.region(),
            target.region(),
            trafficClass,
            targetEndpoint);
    Channel outbound = attempt.channel();
    inbound.closeFuture().addListener(_ -> outbound.close());
    outbound.closeFuture().addListener(_ -> inbound.close());
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            originEndpoint.connect(inbound, outbound, targetEndpoint);
            targetEndpoint.connect(outbound, inbound, originEndpoint);
          } else {
            inbound.close();
          }
        });
  }

  /** Reads one of the two channels, and writes its bytes to the other. */
  private final class Endpoint extends ChannelInboundHandlerAdapter {
    private final Peer receiver;
    private final Counter forwardedBytes;
    private final Queue<ByteBuf> earlyBuffers = new ArrayDeque<>();
    private @Nullable FrameWriter writer;
    private Runnable onWritabilityChange = () -> {};
    private Runnable updateReading = () -> {};

    Endpoint(Peer sender, Peer receiver) {
      this.receiver = receiver;
      forwardedBytes =
          Counter.builder("homeward.link.forwarded.bytes")
              .description("Bytes that this node has forwarded between two other regions")
              .tags("source_region", sender.region(), "target_region", receiver.region())
              .register(node.getMeters());
    }

    void connect(Channel input, Channel output, Endpoint opposite) {
      FrameWriter outputWriter = node.createForwardingWriter(output, receiver, trafficClass);
      writer = outputWriter;
      updateReading =
          () ->
              input
                  .config()
                  .setAutoRead(output.isWritable() && outputWriter.getHeldBytes() < MAX_HELD_BYTES);
      outputWriter.setSendListener(updateReading);
      opposite.onWritabilityChange =
          () -> {
            outputWriter.requestTurns();
            updateReading.run();
          };
      while (!earlyBuffers.isEmpty()) {
        outputWriter.writeBytes(earlyBuffers.remove());
      }
      updateReading.run();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var bytes = (ByteBuf) message;
      forwardedBytes.increment(bytes.readableBytes());
      if (writer == null) {
        earlyBuffers.add(bytes);
      } else {
        writer.writeBytes(bytes);
        updateReading.run();
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (!node.getAuthorizer().permitsPeer(identity)) {
        context.close();
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      onWritabilityChange.run();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      earlyBuffers.forEach(ByteBuf::release);
      earlyBuffers.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      MemoryExhaustion.inspectFailure(cause);
      context.close();
    }
  }
}

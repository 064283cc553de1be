package io.homeward.rpc.quic;

import io.homeward.common.MemoryExhaustion;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.rpc.tls.NodeTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicConnectionPathStats;
import io.netty.handler.codec.quic.QuicDatagramExtensionEvent;
import io.netty.util.concurrent.Future;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One QUIC connection, which carries frames for all TCP connections between two nodes. Any thread
 * may call {@link #send}; everything else runs on the transport's event loop.
 */
public final class QuicSession {
  private static final Logger LOG = LoggerFactory.getLogger(QuicSession.class);

  /**
   * Half of what RFC 9001, appendix B.1, allows under one AES-GCM key for small packets. Netty
   * cannot start a key update, so a new session replaces this one.
   */
  private static final long MAX_PACKET_COUNT = 1L << 27;

  private final QuicTransport transport;
  private final QuicChannel channel;
  private final BatchExchange exchange;

  /** Empty at the end that accepted the connection. */
  private final OptionalInt expectedNodeId;

  /** Null until the handshake has finished. */
  private @Nullable PeerIdentity peer;

  private boolean hasUnflushedDatagrams;
  private volatile boolean isUsable;

  QuicSession(
      QuicTransport transport,
      QuicChannel channel,
      QuicMetrics metrics,
      OptionalInt expectedNodeId) {
    this.transport = transport;
    this.channel = channel;
    this.expectedNodeId = expectedNodeId;
    var handler = new Handler();
    exchange = new BatchExchange(handler, channel.alloc(), metrics);
    channel.pipeline().addLast(handler);
    channel.closeFuture().addListener(_ -> handleClose());
  }

  /** Sends {@code message} with the next batch. */
  public void send(Message message) {
    transport.enqueueMessage(this, message);
  }

  /** Returns whether datagrams have crossed in both directions, and still do. */
  boolean isUsable() {
    return isUsable;
  }

  /** Returns whether this node opened the connection, and so sends the requests. */
  boolean isOutbound() {
    return expectedNodeId.isPresent();
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  boolean isAuthenticated() {
    return peer != null;
  }

  void addMessage(Message message, long nowNanos) {
    if (channel.isActive()) {
      exchange.addMessage(message, nowNanos);
    } else {
      message.sendOverTcp().run();
    }
  }

  /** Sends what is due, and returns the delay until the next call, or {@link Long#MAX_VALUE}. */
  long flush(long nowNanos) {
    if (exchange.isBroken(nowNanos)) {
      close();
    }
    if (!channel.isActive()) {
      return Long.MAX_VALUE;
    }
    exchange.flush(nowNanos);
    flushDatagrams();
    return exchange.getFlushDelayNanos(nowNanos);
  }

  /** Called once a second, and followed by {@link #flush}. */
  void check(long nowNanos) {
    if (peer == null || !channel.isActive()) {
      return;
    }
    if (!transport.getAuthorizer().permitsPeer(peer)) {
      close();
      return;
    }
    Future<QuicConnectionPathStats> statistics = channel.collectPathStats(0);
    if (statistics.isSuccess()) {
      if (statistics.getNow().sent() > MAX_PACKET_COUNT) {
        close();
        return;
      }
      exchange.setRoundTripNanos(statistics.getNow().rtt());
      exchange.observePacketCounts(statistics.getNow().sent(), statistics.getNow().lost());
    }
    if (isOutbound()) {
      exchange.addHeartbeat(nowNanos);
    }
  }

  void close() {
    channel.close();
  }

  private void handleClose() {
    isUsable = false;
    exchange.abandonAllBatches();
  }

  private void flushDatagrams() {
    if (hasUnflushedDatagrams) {
      hasUnflushedDatagrams = false;
      channel.flush();
      // See DelayedAckHandler.
      channel.parent().flush();
    }
  }

  private final class Handler extends SimpleChannelInboundHandler<ByteBuf>
      implements BatchExchange.Endpoint {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      // Netty fires it right after the handshake, and before the first datagram.
      if (!(event instanceof QuicDatagramExtensionEvent extension)) {
        return;
      }
      peer =
          NodeTls.identifyPeer(channel.sslEngine().getSession())
              .filter(found -> found.nodeId() == expectedNodeId.orElse(found.nodeId()))
              .orElse(null);
      if (peer == null || extension.maxLength() < BatchExchange.MAX_DATAGRAM_SIZE) {
        close();
      } else {
        check(System.nanoTime());
        transport.scheduleFlush(QuicSession.this, 0);
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf datagram) {
      if (peer == null) {
        return;
      }
      long nowNanos = System.nanoTime();
      exchange.receiveDatagram(datagram, nowNanos);
      isUsable = exchange.isConfirmed() && channel.isActive();
      flushDatagrams();
      transport.scheduleFlush(QuicSession.this, exchange.getFlushDelayNanos(nowNanos));
      // See DelayedAckHandler.
      context.read();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      MemoryExhaustion.inspectFailure(cause);
      if (peer != null) {
        LOG.warn("Closing the QUIC connection of nodeId={}: {}", peer.nodeId(), cause.toString());
      }
      close();
    }

    @Override
    public void sendDatagram(ByteBuf datagram) {
      hasUnflushedDatagrams = true;
      channel.write(datagram);
    }

    @Override
    public boolean deliverFrame(long connectionId, ByteBuf frame) {
      return transport.deliverFrame(
          Objects.requireNonNull(peer), connectionId, frame, QuicSession.this);
    }
  }
}

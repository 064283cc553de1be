package io.homeward.rpc.quic;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.homeward.common.EventLoops;
import io.homeward.rpc.Peer;
import io.homeward.rpc.link.LinkDatagramCodec;
import io.homeward.rpc.transport.RpcNodeOptions;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.handler.codec.quic.Quic;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicClientCodecBuilder;
import io.netty.handler.codec.quic.QuicCodecBuilder;
import io.netty.handler.codec.quic.QuicCongestionControlAlgorithm;
import io.netty.handler.codec.quic.QuicServerCodecBuilder;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's two UDP sockets: one accepts connections on the RPC port, and one opens them from an
 * ephemeral port. Each is bound on first use, so that a start does not wait for the native library.
 * A port that is in use is tried again. Used only on the transport's event loop.
 */
final class QuicSockets {
  private static final Logger LOG = LoggerFactory.getLogger(QuicSockets.class);
  private static final String APPLICATION_PROTOCOL = "homeward-batches/1";
  private static final int IDLE_TIMEOUT_SECONDS = 10;
  private static final int MAX_PACKET_SIZE = 1200;
  private static final int SOCKET_BUFFER_SIZE = 4 << 20;
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final int BIND_RETRY_SECONDS = 5;
  private static final int READ_BUFFER_SIZE = 2048;

  /** A loop that also serves clients makes few passes under overload, and must still keep up. */
  private static final int MAX_READS_PER_PASS = 256;

  /**
   * Also the minimum window of quiche's BBR. It holds both copies of all unacknowledged batches;
   * any smaller window would delay them under random loss.
   */
  private static final int WINDOW_PACKET_COUNT = 2000;

  private final RpcNodeOptions options;
  private final EventLoop eventLoop;
  private final IntSupplier rpcPort;
  private final List<Channel> sockets = new ArrayList<>();
  private @Nullable Channel clientSocket;
  private boolean isClientOpened;
  private boolean isServerOpened;
  private boolean isClosed;
  private boolean hasLoggedUnavailability;

  QuicSockets(RpcNodeOptions options, EventLoop eventLoop, IntSupplier rpcPort) {
    this.options = options;
    this.eventLoop = eventLoop;
    this.rpcPort = rpcPort;
  }

  /** Does nothing after the first call. */
  void listen(Consumer<QuicChannel> acceptChannel) {
    if (isServerOpened) {
      return;
    }
    isServerOpened = true;
    bindSocket(
        rpcPort.getAsInt(),
        () ->
            configure(new QuicServerCodecBuilder())
                .sslContext(options.tls().createQuicServerContext(APPLICATION_PROTOCOL))
                .handler(createInitializer(QuicChannel.class, acceptChannel))
                .build(),
        _ -> {});
  }

  /** Starts a handshake, unless the socket is not bound, or not yet. */
  void connect(Peer peer, InetSocketAddress address, Consumer<QuicChannel> acceptChannel) {
    if (!isClientOpened) {
      isClientOpened = true;
      bindSocket(
          0,
          () ->
              configure(new QuicClientCodecBuilder())
                  .sslContext(options.tls().createQuicClientContext(APPLICATION_PROTOCOL))
                  .build(),
          socket -> clientSocket = socket);
    }
    if (clientSocket == null) {
      return;
    }
    LinkDatagramCodec simulatorCodec = clientSocket.pipeline().get(LinkDatagramCodec.class);
    if (simulatorCodec != null) {
      simulatorCodec.addRoute(peer);
    }
    QuicChannel.newBootstrap(clientSocket)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(createInitializer(QuicChannel.class, acceptChannel))
        .remoteAddress(address)
        .connect();
  }

  /** No socket is bound afterwards. */
  void close() {
    isClosed = true;
    clientSocket = null;
    List.copyOf(sockets).forEach(Channel::close);
  }

  private void bindSocket(
      int port, Supplier<ChannelHandler> createCodec, Consumer<Channel> onBound) {
    if (isClosed) {
      return;
    }
    if (!Quic.isAvailable()) {
      logUnavailability(port, Quic.unavailabilityCause());
      return;
    }
    var binding =
        new Bootstrap()
            .group(eventLoop)
            .channel(EventLoops.getDatagramChannelClass())
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(READ_BUFFER_SIZE)
                    .maxMessagesPerRead(MAX_READS_PER_PASS))
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_SIZE)
            .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_SIZE)
            .handler(createInitializer(Channel.class, socket -> addHandlers(socket, createCodec)))
            .bind(options.listenAddress().getAddress(), port);
    sockets.add(binding.channel());
    binding.addListener(
        _ -> {
          if (binding.isSuccess()) {
            onBound.accept(binding.channel());
          } else {
            logUnavailability(port, binding.cause());
            sockets.remove(binding.channel());
            eventLoop.schedule(
                () -> bindSocket(port, createCodec, onBound), BIND_RETRY_SECONDS, SECONDS);
          }
        });
  }

  private void addHandlers(Channel socket, Supplier<ChannelHandler> createCodec) {
    options
        .linkSimulator()
        .map(simulator -> new LinkDatagramCodec(simulator, options.region(), rpcPort.getAsInt()))
        .ifPresent(socket.pipeline()::addLast);
    socket.pipeline().addLast(new DelayedAckHandler(), createCodec.get());
  }

  private void logUnavailability(int port, Throwable cause) {
    if (hasLoggedUnavailability) {
      return;
    }
    hasLoggedUnavailability = true;
    LOG.warn(
        "Cannot use QUIC on UDP port={}, so commits between regions take TCP: {}",
        port,
        cause.toString());
  }

  private static <B extends QuicCodecBuilder<B>> B configure(B builder) {
    return builder
        .congestionControlAlgorithm(QuicCongestionControlAlgorithm.BBR)
        .initialCongestionWindowPackets(WINDOW_PACKET_COUNT)
        .datagram(WINDOW_PACKET_COUNT, WINDOW_PACKET_COUNT)
        .maxSendUdpPayloadSize(MAX_PACKET_SIZE)
        .maxAckDelay(2 * DelayedAckHandler.DELAY_NANOS, NANOSECONDS)
        .maxIdleTimeout(IDLE_TIMEOUT_SECONDS, SECONDS)
        .activeMigration(false);
  }

  private static <C extends Channel> ChannelHandler createInitializer(
      Class<C> channelClass, Consumer<C> initialize) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initialize.accept(channelClass.cast(channel));
      }
    };
  }
}

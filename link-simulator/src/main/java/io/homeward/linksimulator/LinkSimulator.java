package io.homeward.linksimulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.homeward.common.EventLoopScheduler;
import io.homeward.common.EventLoops;
import io.homeward.common.Scheduler;
import io.homeward.linksimulator.LinkTable.Direction;
import io.homeward.rpc.link.LinkPreamble;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.UnixChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A loopback proxy that stands for the links between the regions of a local cluster. Each
 * connection starts with a {@link LinkPreamble}, and each datagram with a header. The connections
 * and the senders of datagrams are spread over several threads, which share each link's queue.
 */
public final class LinkSimulator implements AutoCloseable {
  private static final int MAX_PREAMBLE_BYTES = 512;

  /** Small, so that a full link pushes back on its senders at once. */
  private static final int RECEIVE_BUFFER_BYTES = 128 << 10;

  private static final int DATAGRAM_RECEIVE_BUFFER_BYTES = 4 << 20;
  private static final int MAX_DATAGRAM_BYTES = 64 << 10;

  /** Netty's default is one, which lets datagrams wait for a pass over all connections each. */
  private static final int MAX_DATAGRAMS_PER_PASS = 256;

  private static final int CORES_PER_THREAD = 4;
  private static final int MAX_THREAD_COUNT = 6;

  private final LinkControl control;
  private final EventLoops eventLoops;
  private final Map<String, LinkQueue> queues = new ConcurrentHashMap<>();
  private final Channel listener;

  /** Starts a simulator with the settings in {@code file}, which {@link LinkControl} writes. */
  public LinkSimulator(Path file) {
    this(
        file,
        Math.clamp(
            Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD, 1, MAX_THREAD_COUNT));
  }

  LinkSimulator(Path file, int threadCount) {
    control = new LinkControl(file);
    eventLoops = new EventLoops("link", threadCount);
    reload();
    int socketCount = Epoll.isAvailable() ? threadCount : 1;
    for (int index = 0; index < socketCount; index++) {
      bindDatagramSocket(eventLoops.getScheduler(index), socketCount > 1);
    }
    listener =
        new ServerBootstrap()
            .group(eventLoops.getGroup())
            .channel(EventLoops.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, 4096)
            .childOption(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new PreambleDecoder());
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), control.read().port())
            .syncUninterruptibly()
            .channel();
  }

  public static void main(String[] arguments) {
    try (var simulator = new LinkSimulator(Path.of(arguments[0]))) {
      simulator.listener.closeFuture().syncUninterruptibly();
    }
  }

  @Override
  public void close() {
    eventLoops.close();
  }

  /** The kernel assigns each sender to one of the sockets of a port, so its order is kept. */
  private void bindDatagramSocket(EventLoopScheduler scheduler, boolean isPortShared) {
    new Bootstrap()
        .group(scheduler.eventLoop())
        .channel(EventLoops.getDatagramChannelClass())
        .option(UnixChannelOption.SO_REUSEPORT, isPortShared ? true : null)
        .option(ChannelOption.SO_RCVBUF, DATAGRAM_RECEIVE_BUFFER_BYTES)
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new FixedRecvByteBufAllocator(MAX_DATAGRAM_BYTES)
                .maxMessagesPerRead(MAX_DATAGRAMS_PER_PASS))
        .handler(new DatagramRelay(scheduler, this::getQueue))
        .bind(InetAddress.getLoopbackAddress(), control.read().port())
        .syncUninterruptibly();
  }

  private synchronized void reload() {
    for (Direction direction : control.read().directions()) {
      queues
          .computeIfAbsent(
              direction.getName(),
              _ ->
                  new LinkQueue(
                      eventLoops.getScheduler(queues.size()), new SplittableRandom(), direction))
          .configure(direction);
    }
  }

  private void answerReload(Channel channel) throws IOException {
    reload();
    Map<String, Long> transferredBytes = new HashMap<>();
    queues.forEach((name, queue) -> transferredBytes.put(name, queue.getTransferredBytes()));
    channel
        .writeAndFlush(Unpooled.wrappedBuffer(LinkControl.JSON.writeValueAsBytes(transferredBytes)))
        .addListener(ChannelFutureListener.CLOSE);
  }

  private LinkQueue getQueue(String from, String to) {
    LinkQueue queue = queues.get(Direction.formatName(from, to));
    if (queue == null) {
      throw new IllegalArgumentException("No link leads from '%s' to '%s'".formatted(from, to));
    }
    return queue;
  }

  private void connect(Channel client, LinkPreamble preamble, ByteBuf input) {
    LinkQueue forward = getQueue(preamble.sourceRegion(), preamble.targetRegion());
    LinkQueue backward = getQueue(preamble.targetRegion(), preamble.sourceRegion());
    LinkQueue endToEndForward = getQueue(preamble.originRegion(), preamble.destinationRegion());
    LinkQueue endToEndBackward = getQueue(preamble.destinationRegion(), preamble.originRegion());
    ByteBuf firstBytes = input.readRetainedSlice(input.readableBytes());
    int sourcePort = LinkPreamble.getSourcePort((InetSocketAddress) client.remoteAddress());
    client.config().setAutoRead(false);
    Scheduler scheduler =
        eventLoops.getSchedulers().stream()
            .filter(Scheduler::isCurrentThread)
            .findFirst()
            .orElseThrow();
    // The TCP handshake of a real connection takes one round trip.
    scheduler.schedule(
        forward.getDelay().plus(backward.getDelay()),
        () -> {
          ChannelFuture attempt =
              new Bootstrap()
                  .group(client.eventLoop())
                  .channel(EventLoops.getSocketChannelClass())
                  .option(ChannelOption.AUTO_READ, false)
                  .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
                  .handler(new ChannelInboundHandlerAdapter())
                  .connect(InetAddress.getLoopbackAddress(), preamble.targetPort());
          attempt.addListener(
              _ -> {
                if (attempt.isSuccess()) {
                  Flow.start(
                      scheduler,
                      client,
                      attempt.channel(),
                      forward,
                      endToEndForward,
                      sourcePort,
                      firstBytes);
                  Flow.start(
                      scheduler,
                      attempt.channel(),
                      client,
                      backward,
                      endToEndBackward,
                      preamble.targetPort(),
                      Unpooled.EMPTY_BUFFER);
                } else {
                  firstBytes.release();
                  client.close();
                }
              });
        });
  }

  private final class PreambleDecoder extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
        throws IOException {
      int length = input.bytesBefore((byte) '\n');
      if (length < 0) {
        if (input.readableBytes() > MAX_PREAMBLE_BYTES) {
          context.close();
        }
        return;
      }
      String line = input.readCharSequence(length, UTF_8).toString();
      input.skipBytes(1);
      if (line.equals(LinkControl.RELOAD_COMMAND)) {
        answerReload(context.channel());
      } else {
        connect(context.channel(), LinkPreamble.parse(line), input);
        context.pipeline().remove(this);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}

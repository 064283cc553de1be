package io.homeward.linksimulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.EventLoops;
import io.homeward.rpc.Peer;
import io.homeward.rpc.link.LinkDatagramCodec;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatagramRelayTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final Duration ROUND_TRIP = Duration.ofMillis(100);

  private final BlockingQueue<DatagramPacket> received = new LinkedBlockingQueue<>();

  @Test
  void carriesARequestAndItsReplyBetweenThePeersOwnAddresses(@TempDir Path directory)
      throws IOException, InterruptedException {
    try (var regions =
            new LoopbackRegions(directory, ROUND_TRIP, 40_000_000, OptionalLong.empty());
        var eventLoops = new EventLoops("udp", 1)) {
      var simulator = new InetSocketAddress(LOOPBACK, regions.control.read().port());
      var clientCodec = new LinkDatagramCodec(simulator, "usw", 1);
      Channel client = bindSocket(eventLoops, clientCodec);
      Channel server = bindSocket(eventLoops, new LinkDatagramCodec(simulator, "sin", 2));
      var serverAddress = (InetSocketAddress) server.localAddress();
      clientCodec.addRoute(new Peer(4, "sin", "127.0.0.1", serverAddress.getPort()));
      // The simulator applies its file before it answers.
      assertThat(regions.control.isRunning()).isTrue();
      long startNanos = System.nanoTime();

      client.writeAndFlush(new DatagramPacket(Unpooled.copiedBuffer("ping", UTF_8), serverAddress));
      DatagramPacket request = received.poll(30, SECONDS);
      server.writeAndFlush(new DatagramPacket(request.content(), request.sender()));
      DatagramPacket reply = received.poll(30, SECONDS);

      assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(ROUND_TRIP.toNanos());
      assertThat(request.sender()).isEqualTo(client.localAddress());
      assertThat(reply.sender()).isEqualTo(serverAddress);
      assertThat(reply.content().toString(UTF_8)).isEqualTo("ping");
      reply.release();
    }
  }

  private Channel bindSocket(EventLoops eventLoops, LinkDatagramCodec codec) {
    Channel channel =
        new Bootstrap()
            .group(eventLoops.getGroup())
            .channel(EventLoops.getDatagramChannelClass())
            .handler(codec)
            .bind(LOOPBACK, 0)
            .syncUninterruptibly()
            .channel();
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object packet) {
                received.add((DatagramPacket) packet);
              }
            });
    return channel;
  }
}

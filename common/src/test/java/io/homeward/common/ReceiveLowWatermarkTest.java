package io.homeward.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ReceiveLowWatermarkTest {
  private final Semaphore receivedBytes = new Semaphore(0);

  @Test
  @EnabledOnOs(
      value = OS.LINUX,
      architectures = {"amd64", "aarch64"})
  void deliversBytesOnceTheyAreCompleteOrNoLongerExpected() throws Exception {
    Epoll.ensureAvailability();
    try (var loops = new EventLoops("test", 1);
        var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel = connectChannel(loops, server);
      var watermark = new ReceiveLowWatermark(channel, 256 << 10);
      try (Socket sender = server.accept()) {
        OutputStream output = sender.getOutputStream();
        channel.eventLoop().submit(() -> watermark.expectBytes(200_000)).sync();

        output.write(new byte[1000]);
        assertThat(receivedBytes.tryAcquire(200, MILLISECONDS)).isFalse();
        channel.eventLoop().submit(() -> watermark.expectBytes(0)).sync();
        assertThat(receivedBytes.tryAcquire(1000, 1, MINUTES)).isTrue();

        channel.eventLoop().submit(() -> watermark.expectBytes(200_000)).sync();
        output.write(new byte[200_000]);
        assertThat(receivedBytes.tryAcquire(1, MINUTES)).isTrue();
      }
    }
  }

  private Channel connectChannel(EventLoops loops, ServerSocket server)
      throws InterruptedException {
    return new Bootstrap()
        .group(loops.getGroup())
        .channel(EventLoops.getSocketChannelClass())
        .handler(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                receivedBytes.release(bytes.readableBytes());
              }
            })
        .connect(server.getLocalSocketAddress())
        .sync()
        .channel();
  }
}

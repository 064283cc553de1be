package io.homeward.linksimulator;

import io.homeward.common.Scheduler;
import io.homeward.rpc.link.LinkDatagramCodec;
import io.homeward.rpc.link.LinkDatagramCodec.Header;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.BiFunction;

/** Forwards the datagrams of {@link LinkDatagramCodec} through the links' queues. */
final class DatagramRelay extends SimpleChannelInboundHandler<DatagramPacket> {
  private final Scheduler scheduler;
  private final BiFunction<String, String, LinkQueue> queuesByRegions;

  /** {@code scheduler} runs the socket. */
  DatagramRelay(Scheduler scheduler, BiFunction<String, String, LinkQueue> queuesByRegions) {
    this.scheduler = scheduler;
    this.queuesByRegions = queuesByRegions;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
    Header header = Header.read(packet.content());
    LinkQueue queue = queuesByRegions.apply(header.sourceRegion(), header.targetRegion());
    var recipient = new InetSocketAddress(InetAddress.getLoopbackAddress(), header.peerPort());
    Header forwarded =
        new Header(
            header.sourceRegion(),
            header.targetRegion(),
            packet.sender().getPort(),
            header.sourceRpcPort());
    // A copy, because the receive buffer has the size of the largest datagram.
    ByteBuf payload = packet.content().copy();
    queue.sendDatagram(
        header.sourceRpcPort(),
        payload,
        scheduler,
        new Receiver() {
          @Override
          public void deliver(ByteBuf bytes) {
            context.write(
                new DatagramPacket(forwarded.prependTo(bytes, context.alloc()), recipient));
          }

          @Override
          public void flush() {
            context.flush();
          }
        });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A malformed datagram, or one for an unknown link, is dropped. The socket stays open.
  }
}

package io.homeward.rpc.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.homeward.rpc.Peer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.MessageToMessageCodec;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends a datagram socket's traffic with other regions through the link simulator. It is the first
 * handler of the pipeline, and later handlers see the peers' own addresses. The simulator's UDP
 * port has the number of its TCP port.
 */
public final class LinkDatagramCodec extends MessageToMessageCodec<DatagramPacket, DatagramPacket> {
  /**
   * Precedes each datagram to and from the simulator.
   *
   * @param peerPort the recipient's port on the way to the simulator, and the sender's from there
   * @param sourceRpcPort identifies the sender's machine
   */
  public record Header(String sourceRegion, String targetRegion, int peerPort, int sourceRpcPort) {
    public static Header read(ByteBuf input) {
      return new Header(
          input.readString(input.readUnsignedByte(), UTF_8),
          input.readString(input.readUnsignedByte(), UTF_8),
          input.readUnsignedShort(),
          input.readUnsignedShort());
    }

    /** Returns the header followed by {@code payload}, which is released. */
    public ByteBuf prependTo(ByteBuf payload, ByteBufAllocator allocator) {
      ByteBuf output = allocator.directBuffer();
      for (String region : List.of(sourceRegion, targetRegion)) {
        byte[] name = region.getBytes(UTF_8);
        output.writeByte(name.length).writeBytes(name);
      }
      output.writeShort(peerPort).writeShort(sourceRpcPort).writeBytes(payload);
      payload.release();
      return output;
    }
  }

  private final InetSocketAddress simulator;
  private final String region;
  private final int rpcPort;
  private final Map<Integer, String> distantRegionsByPort = new ConcurrentHashMap<>();

  /** {@code region} and {@code rpcPort} are this node's. */
  public LinkDatagramCodec(InetSocketAddress simulator, String region, int rpcPort) {
    this.simulator = simulator;
    this.region = region;
    this.rpcPort = rpcPort;
  }

  /** Must precede the first datagram to {@code peer}. The route of a reply is known already. */
  public void addRoute(Peer peer) {
    if (!peer.region().equals(region)) {
      distantRegionsByPort.put(peer.port(), peer.region());
    }
  }

  @Override
  protected void encode(ChannelHandlerContext context, DatagramPacket packet, List<Object> output) {
    int port = packet.recipient().getPort();
    String targetRegion = distantRegionsByPort.get(port);
    if (targetRegion == null) {
      output.add(packet.retain());
      return;
    }
    var header = new Header(region, targetRegion, port, rpcPort);
    output.add(
        new DatagramPacket(
            header.prependTo(packet.content().retain(), context.alloc()), simulator));
  }

  @Override
  protected void decode(ChannelHandlerContext context, DatagramPacket packet, List<Object> output) {
    if (!packet.sender().equals(simulator)) {
      output.add(packet.retain());
      return;
    }
    Header header = Header.read(packet.content());
    distantRegionsByPort.put(header.peerPort(), header.sourceRegion());
    output.add(
        new DatagramPacket(
            packet.content().retainedSlice(),
            packet.recipient(),
            new InetSocketAddress(simulator.getAddress(), header.peerPort())));
  }
}

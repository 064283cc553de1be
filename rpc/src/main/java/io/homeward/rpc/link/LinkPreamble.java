package io.homeward.rpc.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * The line with which a connection tells the link simulator where it goes, ahead of TLS. The origin
 * and the destination differ from the source and the target only on a hop of a detour.
 */
public record LinkPreamble(
    String sourceRegion,
    String targetRegion,
    int targetPort,
    String originRegion,
    String destinationRegion) {
  /** 127.1.0.0/16. */
  private static final int SOURCE_NETWORK = 0x7f01_0000;

  public ByteBuf encode() {
    String line = sourceRegion + " " + targetRegion + " " + targetPort;
    boolean isDirect = originRegion.equals(sourceRegion) && destinationRegion.equals(targetRegion);
    return Unpooled.copiedBuffer(
        (isDirect ? line : line + " " + originRegion + " " + destinationRegion) + "\n", UTF_8);
  }

  /**
   * Returns the local address from which the node with {@code rpcPort} connects to the simulator.
   * It names the node's machine outside the line, whose format release 0.1.0 fixed. Only Linux has
   * the whole loopback network; elsewhere all connections come from one machine.
   */
  public static InetSocketAddress getSourceAddress(int rpcPort) {
    return Epoll.isAvailable()
        ? new InetSocketAddress(InetAddresses.fromInteger(SOURCE_NETWORK | rpcPort), 0)
        : new InetSocketAddress(0);
  }

  /** The inverse of {@link #getSourceAddress}. */
  public static int getSourcePort(InetSocketAddress sourceAddress) {
    return InetAddresses.coerceToInteger(sourceAddress.getAddress()) & 0xffff;
  }

  public static LinkPreamble parse(String line) {
    List<String> fields = Splitter.on(' ').splitToList(line);
    if (fields.size() != 3 && fields.size() != 5) {
      throw new IllegalArgumentException("Invalid preamble: " + line);
    }
    int originIndex = fields.size() == 3 ? 0 : 3;
    return new LinkPreamble(
        fields.get(0),
        fields.get(1),
        Integer.parseInt(fields.get(2)),
        fields.get(originIndex),
        fields.get(originIndex + 1));
  }
}

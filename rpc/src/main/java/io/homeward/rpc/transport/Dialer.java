package io.homeward.rpc.transport;

import io.homeward.common.EventLoops;
import io.homeward.common.ReceiveLowWatermark;
import io.homeward.rpc.Peer;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.link.LinkPreamble;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.Optional;

/** Opens TCP connections to other nodes, through the link simulator if there is one. */
final class Dialer {
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  /** The first response of a distant node need then not wait a round trip for a window update. */
  private static final int INITIAL_WINDOW_BYTES = 2 << 20;

  private Dialer() {}

  /**
   * Connects to {@code peer}. The connection is a hop from {@code originRegion} to {@code
   * destinationRegion}, and the only one unless it is part of a detour.
   */
  static ChannelFuture connect(
      RpcNode node,
      EventLoop eventLoop,
      Peer peer,
      String originRegion,
      String destinationRegion,
      TrafficClass trafficClass,
      ChannelHandler handler) {
    String region = node.getOptions().region();
    boolean isDistant = !peer.region().equals(region);
    Optional<InetSocketAddress> simulator =
        node.getOptions().linkSimulator().filter(_ -> isDistant);
    ChannelFuture attempt =
        new Bootstrap()
            .group(eventLoop)
            .resolver(HostResolvers.INSTANCE)
            .channel(EventLoops.getSocketChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .localAddress(
                simulator.isPresent() ? LinkPreamble.getSourceAddress(node.getPort()) : null)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel unconnected) {
                    if (trafficClass.isPaced() && isDistant) {
                      ReceiveLowWatermark.enlargeInitialWindow(unconnected, INITIAL_WINDOW_BYTES);
                    }
                    unconnected.pipeline().addLast(handler);
                  }
                })
            .connect(
                simulator.orElseGet(
                    () -> InetSocketAddress.createUnresolved(peer.host(), peer.port())));
    return attempt.addListener(
        _ -> {
          if (attempt.isSuccess() && simulator.isPresent()) {
            var preamble =
                new LinkPreamble(
                    region, peer.region(), peer.port(), originRegion, destinationRegion);
            attempt.channel().writeAndFlush(preamble.encode());
          }
        });
  }
}

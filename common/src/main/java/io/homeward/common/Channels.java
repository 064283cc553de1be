package io.homeward.common;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import java.util.List;

/** Operations on Netty channels. */
public final class Channels {
  private Channels() {}

  /** Returns the handlers of {@code type}, starting with the one nearest to the socket. */
  public static <H extends ChannelHandler> List<H> listHandlers(Channel channel, Class<H> type) {
    return channel.pipeline().toMap().values().stream()
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  /**
   * Moves {@code channel} to {@code target}. Call it on the channel's loop with no write in
   * progress. Bytes that were already read may still arrive before {@code onDeparture}.
   *
   * @param onDeparture runs on the old loop, after its last event for the channel
   * @param onArrival runs on {@code target}, before its first event for the channel. Neither
   *     callback runs if the channel closes before it departs; its handlers then get {@code
   *     channelInactive} on the old loop.
   */
  public static void moveChannel(
      Channel channel, EventLoop target, Runnable onDeparture, Runnable onArrival) {
    if (channel.pipeline().get(InactiveEventHandler.class) == null) {
      channel.pipeline().addFirst(new InactiveEventHandler());
    }
    channel
        .deregister()
        .addListener(
            _ -> {
              if (channel.isActive()) {
                onDeparture.run();
                // A listener that is added after the call could run after the first read.
                target.register(
                    new DefaultChannelPromise(channel, target).addListener(_ -> onArrival.run()));
              }
            });
  }

  /** Netty omits {@code channelInactive} if a channel closes while its deregistration is queued. */
  private static final class InactiveEventHandler extends ChannelInboundHandlerAdapter {
    private boolean hasFiredInactive;

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (!hasFiredInactive) {
        hasFiredInactive = true;
        context.fireChannelInactive();
      }
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
      if (!context.channel().isActive()) {
        channelInactive(context);
      }
      context.fireChannelUnregistered();
    }
  }
}

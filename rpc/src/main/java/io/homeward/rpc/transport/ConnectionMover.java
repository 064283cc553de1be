package io.homeward.rpc.transport;

import io.homeward.common.Channels;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Moves an accepted connection to another event loop, once its hello has named its traffic class.
 * It holds back the frames that arrive meanwhile, so that no response is written from two threads.
 */
final class ConnectionMover extends ChannelInboundHandlerAdapter {
  private final EventLoop target;
  private final Deque<Frame> heldFrames = new ArrayDeque<>();

  private ConnectionMover(EventLoop target) {
    this.target = target;
  }

  /** Call it on the channel's loop, before any frame is written. */
  static void moveChannel(Channel channel, EventLoop target) {
    String decoderName = channel.pipeline().context(FrameDecoder.class).name();
    channel.pipeline().addAfter(decoderName, null, new ConnectionMover(target));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Channels.moveChannel(context.channel(), target, () -> {}, () -> deliverFrames(context));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    heldFrames.add((Frame) frame);
  }

  private void deliverFrames(ChannelHandlerContext context) {
    while (!heldFrames.isEmpty()) {
      context.fireChannelRead(heldFrames.remove());
    }
    if (!context.isRemoved()) {
      context.pipeline().remove(this);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    heldFrames.forEach(frame -> frame.payload().release());
    heldFrames.clear();
  }
}

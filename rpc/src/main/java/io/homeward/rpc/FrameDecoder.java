package io.homeward.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames. A frame within one read is not copied; any other is copied
 * once, into a buffer of its exact size, where a cumulating decoder would copy it on each growth.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
  private @Nullable ByteBuf partialFrame;
  private boolean isHeaderComplete;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var input = (ByteBuf) message;
    try {
      while (input.isReadable() && context.channel().isOpen()) {
        if (partialFrame == null
            && input.readableBytes() >= Frame.HEADER_SIZE
            && input.readableBytes() >= Frame.peekSize(input)) {
          context.fireChannelRead(Frame.read(input));
        } else {
          accumulate(context, input);
        }
      }
    } finally {
      input.release();
    }
  }

  private void accumulate(ChannelHandlerContext context, ByteBuf input) {
    if (partialFrame == null) {
      partialFrame = context.alloc().directBuffer(Frame.HEADER_SIZE, Frame.HEADER_SIZE);
      isHeaderComplete = false;
    }
    ByteBuf frame = partialFrame;
    frame.writeBytes(input, Math.min(frame.maxWritableBytes(), input.readableBytes()));
    if (!isHeaderComplete && frame.maxWritableBytes() == 0) {
      int size = Frame.peekSize(frame);
      partialFrame = context.alloc().directBuffer(size, size).writeBytes(frame);
      frame.release();
      frame = partialFrame;
      isHeaderComplete = true;
    }
    if (frame.maxWritableBytes() == 0) {
      partialFrame = null;
      Frame complete = Frame.read(frame);
      frame.release();
      context.fireChannelRead(complete);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
  }
}

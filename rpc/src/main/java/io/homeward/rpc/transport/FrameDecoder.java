package io.homeward.rpc.transport;

import io.homeward.common.PayloadAllocator;
import io.homeward.common.ReceiveLowWatermark;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames. A payload within one read is not copied; any other is copied
 * once, into a buffer of its exact size.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {

  /** Bytes that wait in the socket narrow its window, which a long link needs. */
  private static final int MAX_WATERMARK_BYTES = 512 << 10;

  private final ByteBuf partialHeader = Unpooled.wrappedBuffer(new byte[Frame.HEADER_SIZE]).clear();
  private final ReadBufferSizer readSizer = new ReadBufferSizer();
  private final boolean usesWatermark;
  private @Nullable Frame partialFrame;
  private @Nullable ReceiveLowWatermark watermark;
  private int messageLength;

  FrameDecoder() {
    this(/* usesWatermark= */ true);
  }

  FrameDecoder(boolean usesWatermark) {
    this.usesWatermark = usesWatermark;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context
        .channel()
        .config()
        .setAllocator(PayloadAllocator.INSTANCE)
        .setRecvByteBufAllocator(readSizer);
    watermark = new ReceiveLowWatermark(context.channel(), MAX_WATERMARK_BYTES);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      readSizer.markAuthenticated();
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    Objects.requireNonNull(watermark)
        .expectBytes(
            partialFrame == null || !usesWatermark ? 0 : partialFrame.payload().writableBytes());
    context.fireChannelReadComplete();
  }

  boolean hasPartialFrame() {
    return partialFrame != null;
  }

  /** Has the socket read as soon as it holds any byte, however many the current frame lacks. */
  void requestRead() {
    Objects.requireNonNull(watermark).expectBytes(0);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var input = (ByteBuf) message;
    try {
      while (input.isReadable() && context.channel().isOpen()) {
        if (context.isRemoved()) {
          // The bytes after a forwarder's Hello are no frames.
          context.fireChannelRead(input.readRetainedSlice(input.readableBytes()));
        } else if (partialFrame == null
            && !partialHeader.isReadable()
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
      fillBuffer(partialHeader, input);
      if (partialHeader.isWritable()) {
        return;
      }
      partialFrame = Frame.allocate(partialHeader, context.alloc());
      partialHeader.clear();
      messageLength = 0;
    }
    Frame frame = partialFrame;
    int byteCount = Math.min(frame.message().length - messageLength, input.readableBytes());
    input.readBytes(frame.message(), messageLength, byteCount);
    messageLength += byteCount;
    fillBuffer(frame.payload(), input);
    if (messageLength == frame.message().length && !frame.payload().isWritable()) {
      partialFrame = null;
      context.fireChannelRead(frame);
    }
  }

  private static void fillBuffer(ByteBuf target, ByteBuf input) {
    if (target.isWritable()) {
      target.writeBytes(input, Math.min(target.writableBytes(), input.readableBytes()));
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (partialFrame != null) {
      partialFrame.payload().release();
      partialFrame = null;
    }
  }
}

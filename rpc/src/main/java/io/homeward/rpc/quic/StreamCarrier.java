package io.homeward.rpc.quic;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.quic.DefaultQuicStreamFrame;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicStreamChannel;
import io.netty.handler.codec.quic.QuicStreamType;
import io.netty.util.concurrent.Future;
import java.util.List;

/**
 * Carries each datagram's bytes on a stream of its own, which QUIC retransmits. It exists for the
 * comparison in journal/commits-under-packet-loss.md, and is off because it costs more CPU. Turn it
 * on with -Dquic.streams=true -Dquic.immediateAck=true.
 */
final class StreamCarrier {
  static final boolean IS_ENABLED = Boolean.getBoolean("quic.streams");

  private StreamCarrier() {}

  static void sendOnStream(QuicChannel channel, ByteBuf content) {
    Future<QuicStreamChannel> stream = channel.createStream(QuicStreamType.UNIDIRECTIONAL, null);
    stream.addListener(
        _ -> {
          if (stream.isSuccess()) {
            int size = content.readableBytes();
            ByteBuf framed = channel.alloc().directBuffer(Short.BYTES + size);
            framed.writeShort(size).writeBytes(content);
            stream.getNow().writeAndFlush(new DefaultQuicStreamFrame(framed, true));
          }
          content.release();
        });
  }

  static ChannelHandler createReader() {
    return new ChannelInitializer<QuicStreamChannel>() {
      @Override
      protected void initChannel(QuicStreamChannel stream) {
        stream.pipeline().addLast(new Reader());
      }
    };
  }

  private static final class Reader extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (input.readableBytes() > Short.BYTES
          && input.readableBytes() == Short.BYTES + input.getUnsignedShort(input.readerIndex())) {
        ByteBuf content = input.readRetainedSlice(input.readUnsignedShort());
        context.channel().parent().pipeline().fireChannelRead(content);
      }
    }
  }
}

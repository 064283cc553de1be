package io.homeward.s3.http;

import io.homeward.common.ReceiveLowWatermark;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;

/** Reads a body of known length in large parts, however small the client's packets are. */
final class BodyWatermarkHandler extends ChannelInboundHandlerAdapter {
  /** With the packet that exceeds it, this still fits one pass of the event loop. */
  private static final int MAX_WATERMARK_BYTES = 192 << 10;

  private final ReceiveLowWatermark watermark;
  private long remainingBytes;

  BodyWatermarkHandler(Channel channel) {
    watermark = new ReceiveLowWatermark(channel, MAX_WATERMARK_BYTES);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest request) {
      boolean hasLength =
          request.decoderResult().isSuccess() && !HttpUtil.isTransferEncodingChunked(request);
      remainingBytes = hasLength ? HttpUtil.getContentLength(request, 0L) : 0;
    }
    if (message instanceof LastHttpContent) {
      remainingBytes = 0;
    } else if (message instanceof HttpContent content) {
      remainingBytes -= content.content().readableBytes();
    }
    context.fireChannelRead(message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    watermark.expectBytes(remainingBytes);
    context.fireChannelReadComplete();
  }

  /** Has the socket read as soon as it holds any byte, so that a slow client shows progress. */
  void requestRead() {
    watermark.expectBytes(0);
  }
}

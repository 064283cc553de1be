package io.homeward.operations.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;

/**
 * Aggregates a connection's first request, and discards all later input. Netty's aggregator answers
 * some requests by itself, and the codec remembers each unanswered one, both without a limit.
 */
final class SingleRequestAggregator extends HttpObjectAggregator {
  private int requestCount;
  private boolean isDiscarding;

  SingleRequestAggregator(int maxBodyBytes) {
    super(maxBodyBytes, /* closeOnExpectationFailed= */ true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    // A request whose expectation has failed ends without a LastHttpContent.
    if (message instanceof HttpRequest && ++requestCount > 1) {
      discardInput(context);
    }
    if (isDiscarding) {
      ReferenceCountUtil.release(message);
      return;
    }
    if (message instanceof LastHttpContent) {
      discardInput(context);
    }
    super.channelRead(
        context, message instanceof HttpContent content ? copyContent(content) : message);
  }

  /** A slice would retain its whole read buffer, which the limit on the body does not count. */
  private static HttpContent copyContent(HttpContent content) {
    if (!content.content().isReadable()) {
      return content;
    }
    HttpContent copy = content.replace(Unpooled.copiedBuffer(content.content()));
    copy.setDecoderResult(content.decoderResult());
    content.release();
    return copy;
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage request)
      throws Exception {
    // Makes Netty close the connection after its 413.
    HttpUtil.setKeepAlive(request, false);
    super.handleOversizedMessage(context, request);
  }

  /** The socket is still read, because closing it with unread bytes would reset the reply. */
  private void discardInput(ChannelHandlerContext context) {
    if (!isDiscarding) {
      isDiscarding = true;
      context.pipeline().addFirst(new DiscardHandler());
    }
  }

  private static final class DiscardHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      ReferenceCountUtil.release(bytes);
    }
  }
}

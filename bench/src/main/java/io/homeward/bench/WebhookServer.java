package io.homeward.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.homeward.common.EventLoops;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/**
 * Acknowledges the requests of a notification target. The JDK's HTTP server is too slow for this:
 * it needs about 0.1 ms per request on one thread, so the measured delay would be its own queue.
 */
final class WebhookServer implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int THREAD_COUNT = 2;
  private static final int MAX_BODY_BYTES = 16 << 20;

  private interface BodyReader {
    void readBody(ByteBuf body) throws IOException;
  }

  private final EventLoops loops = new EventLoops("webhook", THREAD_COUNT);
  private final BodyReader bodyReader;

  /** Several threads call {@code onRecord}, each before it answers the record's request. */
  WebhookServer(Consumer<JsonNode> onRecord) {
    bodyReader =
        body -> JSON.readTree(ByteBufUtil.getBytes(body)).path("Records").forEach(onRecord);
  }

  private WebhookServer() {
    bodyReader = _ -> {};
  }

  /** Returns a server that acknowledges any request without reading its body. */
  static WebhookServer createDiscarding() {
    return new WebhookServer();
  }

  /** Returns the bound address. */
  InetSocketAddress listen(InetSocketAddress address) throws InterruptedException {
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            channel
                .pipeline()
                .addLast(
                    new HttpServerCodec(),
                    new HttpObjectAggregator(MAX_BODY_BYTES),
                    new RequestHandler());
          }
        };
    Channel listener =
        new ServerBootstrap()
            .group(loops.getGroup())
            .channel(EventLoops.getServerChannelClass())
            .childHandler(initializer)
            .bind(address)
            .sync()
            .channel();
    return (InetSocketAddress) listener.localAddress();
  }

  @Override
  public void close() {
    loops.close();
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request)
        throws IOException {
      bodyReader.readBody(request.content());
      context.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT));
    }

    /** Without an answer, the sender repeats the request. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}

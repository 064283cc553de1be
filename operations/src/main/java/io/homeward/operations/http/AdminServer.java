package io.homeward.operations.http;

import io.homeward.common.EventLoops;
import io.homeward.common.MemoryExhaustion;
import io.homeward.operations.api.AdminException;
import io.homeward.s3.http.BoundedHeadersFactory;
import io.homeward.s3.http.ReloadingTlsContext;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTP server of the admin port. It answers one request per connection.
 *
 * <p>Health checks are never refused for load: they need no request permit, and a new connection
 * displaces the one that has waited longest for its client. Each path has reserved permits for
 * monitoring keys, since requests that wait for an unreachable home can hold all shared ones.
 */
public final class AdminServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AdminServer.class);
  private static final int MAX_WAITING_CONNECTION_COUNT = 512;
  private static final int MAX_RUNNING_REQUEST_COUNT = 64;
  private static final int MONITORING_PERMITS_PER_PATH = 8;
  private static final byte TLS_HANDSHAKE_RECORD_TYPE = 22;
  private static final int MAX_BODY_BYTES = 64 << 10;
  private static final int MAX_HEADER_COUNT = 100;
  private static final HttpDecoderConfig DECODER_CONFIG =
      new HttpDecoderConfig()
          .setHeadersFactory(new BoundedHeadersFactory(MAX_HEADER_COUNT))
          .setTrailersFactory(new BoundedHeadersFactory(MAX_HEADER_COUNT));
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);

  /** The console's demo uploads to and plays from the gateways, which are other origins. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; connect-src *; media-src * blob:; img-src 'self' data:;"
          + " frame-ancestors 'none'";

  private final AdminRouter router;
  private final Semaphore requestPermits = new Semaphore(MAX_RUNNING_REQUEST_COUNT);
  private final Map<String, Semaphore> monitoringPermitsByPath = new ConcurrentHashMap<>();
  private final ChannelGroup channels;

  /** The connections that wait for a request or for the client to read the reply, oldest first. */
  private final SequencedSet<Channel> waitingChannels = new LinkedHashSet<>();

  /**
   * Listens on {@code address}, with HTTPS if {@code tls} is present. Health checks may omit it.
   */
  public AdminServer(
      AdminRouter router,
      EventLoops loops,
      InetSocketAddress address,
      Optional<ReloadingTlsContext> tls) {
    this.router = router;
    channels = new DefaultChannelGroup(loops.getScheduler(0).eventLoop());
    Channel listener =
        new ServerBootstrap()
            .group(loops.getGroup())
            .channel(EventLoops.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel, tls);
                  }
                })
            .bind(address)
            .syncUninterruptibly()
            .channel();
    channels.add(listener);
  }

  @Override
  public void close() {
    channels.close().awaitUninterruptibly(1, TimeUnit.SECONDS);
  }

  private void acceptConnection(Channel channel, Optional<ReloadingTlsContext> tls) {
    channels.add(channel);
    channel.closeFuture().addListener(_ -> stopWaiting(channel));
    tls.ifPresent(context -> channel.pipeline().addLast(new OptionalTlsHandler(context)));
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(DECODER_CONFIG),
            new SingleRequestAggregator(MAX_BODY_BYTES),
            new RequestHandler(waitForClient(channel), tls.isPresent()));
  }

  private synchronized void stopWaiting(Channel channel) {
    waitingChannels.remove(channel);
  }

  private synchronized Optional<Channel> startWaiting(Channel channel) {
    waitingChannels.addLast(channel);
    return waitingChannels.size() > MAX_WAITING_CONNECTION_COUNT
        ? Optional.of(waitingChannels.removeFirst())
        : Optional.empty();
  }

  /** Closes {@code channel} if it is displaced, or unless the result is cancelled in time. */
  private Future<?> waitForClient(Channel channel) {
    startWaiting(channel).ifPresent(Channel::close);
    Future<?> timeout =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), TRANSFER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> timeout.cancel(false));
    return timeout;
  }

  /** Returns the semaphore from which it has acquired a permit for {@code request}. */
  private Optional<Semaphore> tryAcquirePermit(AdminRequest request) {
    return requestPermits.tryAcquire()
        ? Optional.of(requestPermits)
        : router
            .findMonitoringPath(request)
            .map(
                path ->
                    monitoringPermitsByPath.computeIfAbsent(
                        path, _ -> new Semaphore(MONITORING_PERMITS_PER_PATH)))
            .filter(Semaphore::tryAcquire);
  }

  private void sendReply(Channel channel, AdminRequest request, HttpReply reply) {
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(reply.statusCode()),
            Unpooled.wrappedBuffer(reply.body()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, reply.body().length)
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set("x-content-type-options", "nosniff");
    // A browser opens its sign-in prompt for each challenge, and the console polls.
    if (reply.statusCode() == AdminException.UNAUTHORIZED && !request.isFromScript()) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Homeward\"");
    }
    waitForClient(channel);
    channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  /**
   * Starts TLS if the client does. The certificate is looked up then, because it may be renewed.
   */
  private static final class OptionalTlsHandler extends ByteToMessageDecoder {
    private final ReloadingTlsContext tls;

    OptionalTlsHandler(ReloadingTlsContext tls) {
      this.tls = tls;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (input.getByte(input.readerIndex()) == TLS_HANDSHAKE_RECORD_TYPE) {
        context.pipeline().replace(this, null, tls.createHandler(context.alloc()));
      } else {
        context.pipeline().remove(this);
      }
    }
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final Future<?> requestTimeout;

    private final boolean offersTls;

    RequestHandler(Future<?> requestTimeout, boolean offersTls) {
      this.offersTls = offersTls;
      this.requestTimeout = requestTimeout;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
      if (!requestTimeout.cancel(false)) {
        return;
      }
      Channel channel = context.channel();
      stopWaiting(channel);
      var request =
          new AdminRequest(
              message.method(),
              message.uri(),
              message.headers(),
              ByteBufUtil.getBytes(message.content()),
              offersTls && context.pipeline().get(SslHandler.class) == null);
      Optional<HttpReply> health = router.answerHealthCheck(request);
      if (message.decoderResult().isFailure()) {
        sendReply(
            channel,
            request,
            HttpReply.createText(AdminException.BAD_REQUEST, "Malformed request\n"));
      } else if (health.isPresent()) {
        sendReply(channel, request, health.get());
      } else {
        tryAcquirePermit(request)
            .ifPresentOrElse(
                permits ->
                    Thread.ofVirtual()
                        .name("admin-request")
                        .start(() -> answerRequest(channel, request, permits)),
                () ->
                    sendReply(
                        channel,
                        request,
                        HttpReply.createText(AdminException.UNAVAILABLE, "Too many requests\n")));
      }
    }

    private void answerRequest(Channel channel, AdminRequest request, Semaphore permits) {
      try {
        HttpReply reply = router.handleRequest(request);
        sendReply(channel, request, request.isNavigation() ? reply.convertFailureToText() : reply);
      } finally {
        permits.release();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      MemoryExhaustion.inspectFailure(cause);
      LOG.debug("Closing an admin connection: {}", cause.getClass().getSimpleName());
      context.close();
    }
  }
}

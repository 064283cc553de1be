package io.homeward.notifications;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.WebhookTarget;
import io.homeward.shard.api.EventPublisher.Event;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.FutureListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Posts events over a pool of persistent HTTP/1.1 connections. It follows no redirect. */
final class WebhookClient implements TargetClient {
  private static final int MAX_CONNECTION_COUNT = 128;
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(30);

  private final WebhookTarget target;
  private final URI url;
  private final Duration responseTimeout;
  private final EventLoop loop;
  private final FixedChannelPool pool;
  private final Supplier<SslContext> tlsContext = Suppliers.memoize(this::createTlsContext);

  @SuppressWarnings("UndefinedEquals") // The set compares identities.
  private final Set<CompletableFuture<Void>> pendingResults = Sets.newIdentityHashSet();

  private boolean isClosed;

  WebhookClient(String threadName, WebhookTarget target) {
    this(threadName, target, RESPONSE_TIMEOUT);
  }

  WebhookClient(String threadName, WebhookTarget target, Duration responseTimeout) {
    this.target = target;
    this.responseTimeout = responseTimeout;
    url = URI.create(URI.create(target.getUrl()).toASCIIString());
    loop = new EventLoops(threadName, 1).getGroup().next();
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(EventLoops.getSocketChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .remoteAddress(getHost(), getPort());
    pool = new FixedChannelPool(bootstrap, new PipelineBuilder(), MAX_CONNECTION_COUNT);
  }

  @Override
  public CompletableFuture<?> sendEvents(List<Event> events) {
    var result = new CompletableFuture<Void>();
    try {
      loop.execute(() -> startRequest(events, result));
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(e);
    }
    return result.exceptionallyCompose(
        failure -> CompletableFuture.failedFuture(describeFailure(failure)));
  }

  @Override
  public void close() {
    loop.execute(
        () -> {
          isClosed = true;
          List.copyOf(pendingResults)
              .forEach(result -> result.completeExceptionally(createClosedFailure()));
          pool.closeAsync();
          loop.parent().shutdownGracefully();
        });
  }

  @SuppressWarnings("UndefinedEquals")
  private void startRequest(List<Event> events, CompletableFuture<Void> result) {
    if (isClosed) {
      result.completeExceptionally(createClosedFailure());
      return;
    }
    pendingResults.add(result);
    result.whenComplete((_, _) -> pendingResults.remove(result));
    FutureListener<Channel> onConnected =
        connection -> {
          try {
            Channel channel = connection.get();
            channel
                .pipeline()
                .get(WebhookConnection.class)
                .sendRequest(channel, createRequest(events), result);
          } catch (ExecutionException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        };
    pool.acquire().addListener(onConnected);
  }

  private FullHttpRequest createRequest(List<Event> events) {
    byte[] body = EventDocuments.formatRecords(events);
    String path = url.getRawPath().isEmpty() ? "/" : url.getRawPath();
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.POST,
            url.getRawQuery() == null ? path : path + "?" + url.getRawQuery(),
            Unpooled.wrappedBuffer(body));
    request
        .headers()
        .set(HttpHeaderNames.HOST, url.getRawAuthority())
        .set(HttpHeaderNames.USER_AGENT, "Homeward")
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    if (!target.getToken().isEmpty()) {
      request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + target.getToken());
    }
    return request;
  }

  /** Omits the URL's path and query, which may hold a secret. */
  private IOException describeFailure(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    return new IOException(
        "POST to %s: %s"
            .formatted(
                url.getRawAuthority(),
                Objects.requireNonNullElse(cause.getMessage(), cause.toString())),
        cause);
  }

  private static IOException createClosedFailure() {
    return new IOException("The target was replaced or removed");
  }

  private boolean isHttps() {
    return Ascii.equalsIgnoreCase(url.getScheme(), "https");
  }

  /** Returns the host without the brackets of an IPv6 address. */
  private String getHost() {
    return HostAndPort.fromString(url.getRawAuthority()).getHost();
  }

  private int getPort() {
    return HostAndPort.fromString(url.getRawAuthority()).getPortOrDefault(isHttps() ? 443 : 80);
  }

  private SslContext createTlsContext() {
    SslContextBuilder builder =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    if (!target.getCaCertificates().isEmpty()) {
      builder.trustManager(target.getCaCertificatesBytes().newInput());
    }
    try {
      return builder.build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class PipelineBuilder extends AbstractChannelPoolHandler {
    @Override
    public void channelCreated(Channel channel) {
      if (isHttps()) {
        channel
            .pipeline()
            .addLast(tlsContext.get().newHandler(channel.alloc(), getHost(), getPort()));
      }
      channel
          .pipeline()
          .addLast(
              new IdleStateHandler(
                  0, WebhookConnection.IDLE_TIMEOUT.toMillis(), 0, TimeUnit.MILLISECONDS),
              new HttpClientCodec(),
              new WebhookConnection(pool, responseTimeout));
    }
  }
}

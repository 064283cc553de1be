package io.homeward.notifications;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.WebhookTarget;
import io.homeward.shard.api.DeliveryException;
import io.homeward.shard.api.DeliveryException.Kind;
import io.homeward.shard.api.EventPublisher.Event;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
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
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.FutureListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;

/** Posts events over a pool of persistent HTTP/1.1 connections. It follows no redirect. */
final class WebhookClient implements TargetClient {
  private static final int MAX_CONNECTION_COUNT = 128;
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(30);

  /** Returns all addresses of a host. It may block. */
  @FunctionalInterface
  interface Resolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  private final WebhookTarget target;
  private final URI url;
  private final Duration responseTimeout;
  private final EventLoop loop;
  private final FixedChannelPool pool;
  private final Supplier<SslContext> tlsContext = Suppliers.memoize(this::createTlsContext);

  @SuppressWarnings("UndefinedEquals") // The set compares identities.
  private final Set<CompletableFuture<Void>> pendingResults = Sets.newIdentityHashSet();

  private boolean isClosed;

  /** Selects one of the host's addresses, and rises when that one refuses a connection. */
  private int addressIndex;

  private int addressCount = 1;

  WebhookClient(String threadName, WebhookTarget target) {
    this(threadName, target, RESPONSE_TIMEOUT);
  }

  WebhookClient(String threadName, WebhookTarget target, Duration responseTimeout) {
    this(threadName, target, responseTimeout, InetAddress::getAllByName);
  }

  WebhookClient(
      String threadName, WebhookTarget target, Duration responseTimeout, Resolver resolver) {
    this.target = target;
    this.responseTimeout = responseTimeout;
    url = URI.create(URI.create(target.getUrl()).toASCIIString());
    loop = new EventLoops(threadName, 1).getGroup().next();
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(EventLoops.getSocketChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
    pool =
        new FixedChannelPool(bootstrap, new PipelineBuilder(), MAX_CONNECTION_COUNT) {
          @Override
          protected ChannelFuture connectChannel(Bootstrap connector) {
            return connectToAddress(connector, resolver);
          }
        };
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
    sendOnConnection(events, result, /* attemptCount= */ 1);
  }

  private void sendOnConnection(
      List<Event> events, CompletableFuture<Void> result, int attemptCount) {
    int usedIndex = addressIndex;
    FutureListener<Channel> onConnected =
        connection -> {
          try {
            Channel channel = connection.get();
            channel
                .pipeline()
                .get(WebhookConnection.class)
                .sendRequest(channel, createRequest(events), result);
          } catch (ExecutionException e) {
            addressIndex += addressIndex == usedIndex ? 1 : 0;
            if (attemptCount < addressCount && !isClosed) {
              sendOnConnection(events, result, attemptCount + 1);
            } else {
              result.completeExceptionally(
                  new DeliveryException(
                      Kind.UNREACHABLE, TargetClient.describeCause(Futures.unwrap(e))));
            }
          } catch (RuntimeException e) {
            result.completeExceptionally(e);
          }
        };
    pool.acquire().addListener(onConnected);
  }

  private ChannelFuture connectToAddress(Bootstrap connector, Resolver resolver) {
    try {
      InetAddress[] addresses = resolver.resolveHost(getHost());
      addressCount = addresses.length;
      return connector.connect(addresses[Math.floorMod(addressIndex, addressCount)], getPort());
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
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
  private DeliveryException describeFailure(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    return new DeliveryException(
        classifyFailure(cause),
        "POST to %s: %s".formatted(url.getRawAuthority(), TargetClient.describeCause(cause)));
  }

  private static Kind classifyFailure(Throwable cause) {
    if (cause instanceof DeliveryException classified) {
      return classified.getKind();
    }
    return Throwables.getCausalChain(cause).stream()
            .anyMatch(
                each ->
                    each instanceof SSLHandshakeException || each instanceof NotSslRecordException)
        ? Kind.UNREACHABLE
        : Kind.UNKNOWN;
  }

  private static DeliveryException createClosedFailure() {
    return new DeliveryException(Kind.UNREACHABLE, CLOSED_MESSAGE);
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

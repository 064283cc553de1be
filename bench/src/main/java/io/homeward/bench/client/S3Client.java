package io.homeward.bench.client;

import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sun.management.UnixOperatingSystemMXBean;
import io.homeward.bench.BenchTarget;
import io.homeward.common.EventLoopScheduler;
import io.homeward.common.EventLoops;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * An S3 client on one event loop that never retries. A request takes an idle connection or opens
 * one, and waits for the next of either while connecting takes too much time, ports or files. Any
 * thread may call it. Its futures complete on the event loop and never fail.
 */
public final class S3Client {
  static final String CONNECT_FAILURE = "cannot connect";

  /** Leaves file descriptors to the JVM and the event loops. */
  private static final long MAX_CONNECTION_COUNT =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
          ? (system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount()) / 10 * 9
          : Long.MAX_VALUE;

  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * Connecting gets one part in this many of the thread's time. Once half of the ephemeral ports
   * are in use, Linux searches for milliseconds in each connect. A thread that did nothing else
   * would read no response, and so need ever more connections.
   */
  private static final int CONNECT_TIME_FACTOR = 3;

  /** Stays below that half on machines with only 16,384 ephemeral ports. */
  private static final int MAX_ENDPOINT_CONNECTION_COUNT = 7500;

  private static final long CONNECT_BURST_NANOS = Duration.ofMillis(75).toNanos();

  /** A longer call has loaded classes or was descheduled. */
  private static final long MAX_CONNECT_COST_NANOS = Duration.ofMillis(5).toNanos();

  private record UnsentRequest(Exchange exchange, S3Request request, long queuedNanos) {}

  private final int clientCount;
  private final Multiset<URI> connectedEndpoints = HashMultiset.create();
  private final BenchTarget target;
  private final EventLoopScheduler scheduler;
  private final Duration timeout;
  private final RequestSigner signer;
  private final Map<URI, SequencedSet<Connection>> idleConnections = new HashMap<>();

  /** The idle connections of all endpoints, with the most recently used last. */
  private final SequencedSet<Connection> allIdleConnections = new LinkedHashSet<>();

  private final Set<Connection> connections = new HashSet<>();
  private final SequencedMap<URI, Queue<UnsentRequest>> unsentRequests = new LinkedHashMap<>();
  private @Nullable SslContext sslContext;
  private long nextConnectNanos = System.nanoTime() - CONNECT_BURST_NANOS;
  private boolean isConnectScheduled;

  /** A request fails once its connection has made no progress for {@code timeout}. */
  public S3Client(BenchTarget target, EventLoopScheduler scheduler, Duration timeout) {
    this(target, scheduler, timeout, 1);
  }

  /** Creates one of {@code clientCount} clients that share the machine's ports. */
  public S3Client(
      BenchTarget target, EventLoopScheduler scheduler, Duration timeout, int clientCount) {
    this.clientCount = clientCount;
    this.target = target;
    this.scheduler = scheduler;
    this.timeout = timeout;
    signer = new RequestSigner(target);
    scheduler.scheduleRepeatedly(Duration.ofSeconds(1), this::checkTimeouts);
  }

  public CompletableFuture<S3Response> send(URI endpoint, S3Request request) {
    var exchange = new Exchange(request);
    scheduler.dispatch(
        () -> {
          SequencedSet<Connection> idle = getIdleConnections(endpoint);
          if (!idle.isEmpty()) {
            idle.removeLast().start(exchange, request);
          } else {
            unsentRequests
                .computeIfAbsent(endpoint, _ -> new ArrayDeque<>())
                .add(new UnsentRequest(exchange, request, System.nanoTime()));
            openConnections();
          }
        });
    return exchange.result;
  }

  /** Returns the one of {@code endpoints} with the most recently used idle connection. */
  Optional<URI> findLastIdleEndpoint(List<URI> endpoints) {
    return allIdleConnections.reversed().stream()
        .map(connection -> connection.endpoint)
        .filter(endpoints::contains)
        .findFirst();
  }

  /** Opens connections for unsent requests, within this thread's budget for that. */
  private void openConnections() {
    while (!isConnectScheduled) {
      Optional<URI> next =
          unsentRequests.keySet().stream()
              .filter(
                  endpoint -> connectedEndpoints.count(endpoint) < getMaxEndpointConnectionCount())
              .findFirst();
      if (next.isEmpty()) {
        return;
      }
      long nowNanos = System.nanoTime();
      if (nextConnectNanos - nowNanos > 0) {
        isConnectScheduled = true;
        scheduler.schedule(
            Duration.ofNanos(nextConnectNanos - nowNanos),
            () -> {
              isConnectScheduled = false;
              openConnections();
            });
        return;
      }
      UnsentRequest unsent = takeUnsentRequest(next.get());
      connect(next.get(), unsent.exchange(), unsent.request());
      nextConnectNanos =
          Math.max(nextConnectNanos, nowNanos - CONNECT_BURST_NANOS)
              + CONNECT_TIME_FACTOR
                  * Math.min(System.nanoTime() - nowNanos, MAX_CONNECT_COST_NANOS);
    }
  }

  /** The endpoints that this client has called share its file descriptors equally. */
  private long getMaxEndpointConnectionCount() {
    long processCount =
        Math.min(MAX_ENDPOINT_CONNECTION_COUNT, MAX_CONNECTION_COUNT / idleConnections.size());
    return Math.max(1, processCount / clientCount);
  }

  private void checkTimeouts() {
    List.copyOf(connections).forEach(Connection::closeIfStalled);
    for (var entry : List.copyOf(unsentRequests.entrySet())) {
      Queue<UnsentRequest> queue = entry.getValue();
      while (!queue.isEmpty()
          && System.nanoTime() - queue.element().queuedNanos() > timeout.toNanos()) {
        takeUnsentRequest(entry.getKey())
            .exchange()
            .finish(S3Response.NOT_SENT, "no free connection");
      }
    }
    openConnections();
  }

  /** Moves {@code endpoint} behind the others, so that they take turns. */
  private UnsentRequest takeUnsentRequest(URI endpoint) {
    Queue<UnsentRequest> queue = Objects.requireNonNull(unsentRequests.remove(endpoint));
    UnsentRequest unsent = queue.remove();
    unsent.exchange().recordDequeued();
    if (!queue.isEmpty()) {
      unsentRequests.put(endpoint, queue);
    }
    return unsent;
  }

  private SequencedSet<Connection> getIdleConnections(URI endpoint) {
    return idleConnections.computeIfAbsent(endpoint, _ -> new LinkedHashSet<>());
  }

  private void connect(URI endpoint, Exchange exchange, S3Request request) {
    boolean isTls = endpoint.getScheme().equals("https");
    int port = endpoint.getPort() > 0 ? endpoint.getPort() : isTls ? 443 : 80;
    ChannelFuture attempt =
        new Bootstrap()
            .group(scheduler.eventLoop())
            .channel(EventLoops.getSocketChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) timeout.toMillis())
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(1 << 17, 1 << 18))
            .handler(new HttpClientCodec(4096, 16384, 1 << 16))
            .connect(endpoint.getHost(), port);
    var connection = new Connection(endpoint, attempt.channel());
    connections.add(connection);
    connectedEndpoints.add(endpoint);
    attempt.addListener(
        _ -> {
          if (!attempt.isSuccess()) {
            // A socket that could not be created reports that on another thread.
            scheduler.dispatch(
                () -> {
                  connection.forget();
                  exchange.finish(S3Response.NOT_SENT, CONNECT_FAILURE);
                });
            return;
          }
          Channel channel = attempt.channel();
          if (isTls) {
            channel
                .pipeline()
                .addFirst(getSslContext().newHandler(channel.alloc(), endpoint.getHost(), port));
          }
          channel.pipeline().addLast(connection);
          connection.start(exchange, request);
        });
  }

  private SslContext getSslContext() throws SSLException {
    if (sslContext == null) {
      SslContextBuilder builder = SslContextBuilder.forClient();
      target.caCertificateFile().ifPresent(file -> builder.trustManager(file.toFile()));
      sslContext = builder.build();
    }
    return sslContext;
  }

  private final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private final URI endpoint;
    private final Channel channel;
    private @Nullable Exchange exchange;
    private long progressNanos = System.nanoTime();

    Connection(URI endpoint, Channel channel) {
      this.endpoint = endpoint;
      this.channel = channel;
    }

    void start(Exchange next, S3Request request) {
      allIdleConnections.remove(this);
      exchange = next;
      progressNanos = System.nanoTime();
      next.start(channel, signer.createHead(request, endpoint.getRawAuthority()));
    }

    void closeIfStalled() {
      long limitNanos = exchange == null ? MAX_IDLE_NANOS : timeout.toNanos();
      if (channel.isRegistered()
          && channel.isActive()
          && System.nanoTime() - progressNanos > limitNanos) {
        close("timeout");
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      progressNanos = System.nanoTime();
      Exchange current = exchange;
      if (current != null && current.receive(channel, message)) {
        exchange = null;
        if (!current.isConnectionReusable() || !channel.isActive()) {
          channel.close();
        } else if (unsentRequests.containsKey(endpoint)) {
          UnsentRequest next = takeUnsentRequest(endpoint);
          start(next.exchange(), next.request());
        } else {
          getIdleConnections(endpoint).add(this);
          allIdleConnections.add(this);
        }
        current.complete();
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      Exchange current = exchange;
      if (current != null && channel.isWritable()) {
        progressNanos = System.nanoTime();
        scheduler.execute(() -> current.sendBody(channel));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      close("connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      close(
          cause.getCause() instanceof SSLHandshakeException
              ? "TLS handshake failed (see --ca-certificate): "
                  + Throwables.getRootCause(cause).getMessage()
              : "connection failed: " + cause.getClass().getSimpleName());
    }

    void forget() {
      if (connections.remove(this)) {
        connectedEndpoints.remove(endpoint);
      }
    }

    private void close(String cause) {
      Exchange interrupted = exchange;
      exchange = null;
      forget();
      getIdleConnections(endpoint).remove(this);
      allIdleConnections.remove(this);
      channel.close();
      if (interrupted != null) {
        interrupted.finish(S3Response.NO_RESPONSE, cause);
      }
    }
  }
}

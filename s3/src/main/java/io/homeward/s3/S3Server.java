package io.homeward.s3;

import static com.google.common.base.Preconditions.checkArgument;

import com.sun.management.UnixOperatingSystemMXBean;
import io.homeward.common.DirectMemoryLimit;
import io.homeward.common.EventLoopScheduler;
import io.homeward.common.EventLoops;
import io.homeward.common.PayloadAllocator;
import io.homeward.common.WaitStage;
import io.homeward.objectapi.ObjectStore;
import io.homeward.protocol.console.UploadActivity;
import io.homeward.s3.accesslog.AccessLog;
import io.homeward.s3.accesslog.RotatingFile;
import io.homeward.s3.activity.UploadActivities;
import io.homeward.s3.activity.UploadTracker;
import io.homeward.s3.dispatch.RequestDispatcher;
import io.homeward.s3.http.ConnectionGroup;
import io.homeward.s3.http.ConnectionRotation;
import io.homeward.s3.http.LoopBalancer;
import io.homeward.s3.http.ReloadingTlsContext;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the S3 API over HTTP and HTTPS. A request stays on one event loop and uses only that
 * loop's {@link ObjectStore}. The methods that bind and shut down block, so they must not be called
 * on an event loop.
 */
public final class S3Server implements AutoCloseable {
  /** The kernel lowers this to {@code net.core.somaxconn}. */
  private static final int ACCEPT_BACKLOG = 65_535;

  /** A busy loop makes few passes, and must still accept a burst before its backlog overflows. */
  private static final int MAX_ACCEPTS_PER_PASS = 1024;

  /** Hashing two full reads takes about half a millisecond, for which other connections wait. */
  private static final int MAX_READS_PER_PASS = 2;

  private static final int MIN_READ_BYTES = 2 * 1024;
  private static final int INITIAL_READ_BYTES = 32 * 1024;
  private static final int MAX_READ_BYTES = 128 * 1024;

  /** Otherwise the kernel takes up to 4 MB for each slow viewer, and hides its progress. */
  private static final long MAX_UNSENT_SOCKET_BYTES = 256 * 1024;

  /** Twice what a connection may hold outside the budgets: its pipeline and an ordinary head. */
  private static final int HEAP_BYTES_PER_CONNECTION = 20 * 1024;

  private final EventLoops eventLoops;
  private final Timer acceptWait;
  private final Optional<AccessLog> accessLog;
  private final Map<EventLoop, ConnectionGroup> groupsByLoop = new LinkedHashMap<>();
  private final LoopBalancer balancer;
  private final ConnectionRotation rotation = new ConnectionRotation();
  private final List<UploadTracker> uploadTrackers = new ArrayList<>();
  private final List<Channel> listeners = new CopyOnWriteArrayList<>();

  /** {@code stores} holds one store for each of the loops, in the same order. */
  public S3Server(
      S3Settings settings,
      EventLoops eventLoops,
      List<? extends ObjectStore> stores,
      MeterRegistry meters) {
    int loopCount = eventLoops.getSchedulers().size();
    checkArgument(
        stores.size() == loopCount, "storeCount=%s must be loopCount=%s", stores.size(), loopCount);
    this.eventLoops = eventLoops;
    acceptWait = WaitStage.ACCEPT.register(meters);
    AccessLog.registerDroppedLines(meters);
    accessLog =
        settings
            .accessLog()
            .map(
                file ->
                    new RotatingFile(
                        file, settings.accessLogMaxBytes(), settings.accessLogFileCount()))
            .map(file -> new AccessLog(file, meters));
    var connectionCount = new AtomicInteger();
    Gauge.builder("homeward.s3.connections", connectionCount::get)
        .description("Open S3 client connections")
        .register(meters);
    var delayedRefusalCount = new AtomicInteger();
    var limits =
        new ConnectionGroup.Limits(
            getMaxConnectionCount(settings),
            settings.idleTimeout(),
            settings.stallTimeout(),
            rotation);
    long maxBufferedBytes =
        settings.maxBufferedBytes() > 0
            ? settings.maxBufferedBytes()
            : DirectMemoryLimit.CLIENT_BUFFERS.getBytes() / 2;
    for (int index = 0; index < loopCount; index++) {
      EventLoopScheduler scheduler = eventLoops.getScheduler(index);
      var uploadTracker = new UploadTracker(scheduler, meters);
      var dispatcher =
          new RequestDispatcher(
              stores.get(index), scheduler, settings.domains(), uploadTracker, accessLog, meters);
      uploadTrackers.add(uploadTracker);
      groupsByLoop.put(
          scheduler.eventLoop(),
          new ConnectionGroup(
              scheduler,
              limits,
              connectionCount,
              delayedRefusalCount,
              maxBufferedBytes / loopCount,
              Runtime.getRuntime().maxMemory() / 8 / loopCount,
              dispatcher));
    }
    balancer = new LoopBalancer(List.copyOf(groupsByLoop.values()));
  }

  /** Closes connections after their responses while {@code findWithdrawnNanos} has a value. */
  public void followWithdrawal(Supplier<OptionalLong> findWithdrawnNanos) {
    rotation.followWithdrawal(findWithdrawnNanos);
  }

  /** Listens for HTTP, and returns the bound address. */
  public InetSocketAddress bind(InetSocketAddress address) {
    return listen(address, null);
  }

  /** Listens for HTTPS. New connections use the two PEM files again when they have changed. */
  public InetSocketAddress bindTls(
      InetSocketAddress address, Path certificateFile, Path privateKeyFile) {
    return listen(address, new ReloadingTlsContext(certificateFile, privateKeyFile));
  }

  /** Returns the uploads of the last few seconds. Any thread may call it. */
  public UploadActivity getUploadActivity() {
    return UploadActivities.merge(uploadTrackers.stream().map(UploadTracker::getActivity).toList());
  }

  /** Returns the memory that all budgets count for clients. It blocks. */
  long countBufferedBytes() {
    return groupsByLoop.values().stream()
        .mapToLong(group -> group.countBufferedBytes().join())
        .sum();
  }

  /** Stops accepting, lets running requests finish for at most {@code timeout}, and closes. */
  public void shutDownGracefully(Duration timeout) {
    closeListeners();
    CompletableFuture.anyOf(
            groupsByLoop.values().stream()
                .map(ConnectionGroup::drain)
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    close();
  }

  @Override
  public void close() {
    closeListeners();
    groupsByLoop.values().forEach(ConnectionGroup::close);
    accessLog.ifPresent(AccessLog::close);
  }

  /** Leaves a quarter of the file descriptors to extents, the index and internal connections. */
  private static int getMaxConnectionCount(S3Settings settings) {
    int maxCount =
        (int)
            Math.min(
                settings.maxConnectionCount(),
                Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION);
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? (int) Math.min(maxCount, system.getMaxFileDescriptorCount() / 4 * 3)
        : maxCount;
  }

  private void closeListeners() {
    listeners.forEach(listener -> listener.close().awaitUninterruptibly());
    listeners.clear();
  }

  /** Until a socket sends, the kernel counts the time since its last send from the handshake. */
  private void recordAcceptWait(Channel channel) {
    if (channel instanceof EpollSocketChannel socket) {
      acceptWait.record(socket.tcpInfo().lastDataSent(), TimeUnit.MILLISECONDS);
    }
  }

  private InetSocketAddress listen(InetSocketAddress address, @Nullable ReloadingTlsContext tls) {
    var bootstrap = new ServerBootstrap();
    if (Epoll.isAvailable()) {
      bootstrap.childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_SOCKET_BYTES);
    }
    ChannelFuture binding =
        bootstrap
            .group(eventLoops.getScheduler(1).eventLoop(), eventLoops.getSpareGroup())
            .channel(EventLoops.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    // Otherwise Netty waits for a full read buffer, and accepts one connection per
                    // pass.
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(MAX_ACCEPTS_PER_PASS))
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, INITIAL_READ_BYTES, MAX_READ_BYTES)
                    .maxMessagesPerRead(MAX_READS_PER_PASS))
            .childOption(ChannelOption.ALLOCATOR, PayloadAllocator.INSTANCE)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    recordAcceptWait(channel);
                    if (tls != null) {
                      tls.addHandler(channel);
                    }
                    Objects.requireNonNull(groupsByLoop.get(channel.eventLoop()))
                        .accept(channel, balancer);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          "Cannot listen for S3 requests on " + address + ": " + binding.cause().getMessage(),
          new IOException(binding.cause()));
    }
    listeners.add(binding.channel());
    return (InetSocketAddress) binding.channel().localAddress();
  }
}

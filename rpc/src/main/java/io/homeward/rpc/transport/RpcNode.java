package io.homeward.rpc.transport;

import com.google.protobuf.MessageLite;
import io.homeward.common.EventLoopScheduler;
import io.homeward.common.EventLoops;
import io.homeward.common.Scheduler;
import io.homeward.common.WallClock;
import io.homeward.rpc.HistoryGuard;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.PeerAuthorizer;
import io.homeward.rpc.detour.DetourContext;
import io.homeward.rpc.detour.LinkSettings;
import io.homeward.rpc.detour.NetworkPath;
import io.homeward.rpc.detour.PathSelector;
import io.homeward.rpc.pacing.LinkPacer;
import io.homeward.rpc.quic.QuicTransport;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's end of all calls between nodes, over TCP and QUIC with mutual TLS. */
public final class RpcNode implements RpcServer, AutoCloseable {
  public static final String BBR_GAUGE_NAME = "homeward.link.bbr.refused";
  private static final int ACCEPT_BACKLOG = 4096;

  private final RpcNodeOptions options;
  private final PeerDirectory peers;
  private final EventLoops eventLoops;
  private final HandlerRegistry handlers;
  private final PeerAuthorizer authorizer;
  private final Map<EventLoopScheduler, NettyRpcClient> clients = new ConcurrentHashMap<>();
  private final Map<TrafficClass, EventLoopScheduler> servingLoops = new ConcurrentHashMap<>();
  private final ChannelGroup serverChannels;
  private final EventLoops pacingLoop = new EventLoops("pacer", 1);
  private final LinkPacer pacer;
  private final Function<EventLoopScheduler, QuicTransport> createQuic;
  private final QuicTransport quic;
  private final SocketTuning socketTuning;
  private final MeterRegistry meters;
  private final DetourContext detourContext;
  private final Map<String, PathSelector> pathSelectors = new ConcurrentHashMap<>();
  private final SendQueueBudget sendQueueBudget = new SendQueueBudget();
  private volatile BooleanSupplier sendsTimeouts = () -> false;
  private volatile LinkSettings linkSettings = LinkSettings.DEFAULTS;
  private volatile boolean hasDetours;
  private volatile QuicTransport inboundQuic;
  private volatile int port;
  private volatile HistoryGuard historyGuard = HistoryGuard.LEGACY;

  /**
   * Creates a node of a network without a cluster map; see {@link PeerAuthorizer#CERTIFICATE_ONLY}.
   */
  public RpcNode(
      RpcNodeOptions options, PeerDirectory peers, EventLoops eventLoops, MeterRegistry metrics) {
    this(options, peers, PeerAuthorizer.CERTIFICATE_ONLY, eventLoops, metrics);
  }

  public RpcNode(
      RpcNodeOptions options,
      PeerDirectory peers,
      PeerAuthorizer authorizer,
      EventLoops eventLoops,
      MeterRegistry metrics) {

    this.authorizer = authorizer;
    handlers = new HandlerRegistry(authorizer);
    this.options = options;
    this.peers = peers;
    this.eventLoops = eventLoops;
    socketTuning = new SocketTuning("bbr", metrics);
    options.tls().registerExpiryGauge(metrics);
    createQuic = loop -> new QuicTransport(options, loop, this::getPort, authorizer, metrics);
    // A call that starts on the first loop and travels in a datagram wakes no other thread.
    quic = createQuic.apply(eventLoops.getScheduler(0));
    inboundQuic = quic;
    // It ends last, because connections on the other loops may still call it.
    eventLoops
        .getGroup()
        .terminationFuture()
        .addListener(_ -> pacingLoop.getGroup().shutdownGracefully());
    EventLoopScheduler pacingScheduler = pacingLoop.getScheduler(0);
    serverChannels = new DefaultChannelGroup(pacingScheduler.eventLoop(), /* stayClosed= */ true);
    meters = metrics;
    NettyRpcClient probeClient = getNettyClient(pacingScheduler);
    pacer =
        new LinkPacer(
            options,
            peers,
            new PinnedRpcClient(probeClient, NetworkPath.DIRECT),
            handlers,
            metrics);
    detourContext =
        new DetourContext(
            options.nodeId(),
            options.region(),
            peers,
            () -> hasDetours,
            pacingScheduler,
            path -> new PinnedRpcClient(probeClient, path),
            () -> clients.values().forEach(NettyRpcClient::followRoutes),
            metrics);
  }

  /** Lets the node take detours and forward those of others. */
  public void enableDetours(LinkSettings settings) {
    linkSettings = settings;
    hasDetours = true;
  }

  /**
   * While {@code isEnabled} holds, requests carry their timeouts, so that their receivers can drop
   * late responses. See {@link Frame}.
   */
  public void enableRequestTimeouts(BooleanSupplier isEnabled) {
    sendsTimeouts = isEnabled;
  }

  /** Call it before {@link #start}. Without it, the node has the history of release 0.1.0. */
  public void setHistoryGuard(HistoryGuard guard) {
    historyGuard = guard;
  }

  /** Starts to listen, and returns the bound address. Must not run on an event loop. */
  public InetSocketAddress start() {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops.getGroup())
            .channel(EventLoops.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    serverChannels.add(channel);
                    channel
                        .pipeline()
                        .addLast(
                            options.tls().createServerHandler(channel.alloc()),
                            new FrameDecoder(),
                            new InboundConnection(RpcNode.this));
                  }
                })
            .bind(options.listenAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          "Cannot listen on %s: %s"
              .formatted(options.listenAddress(), binding.cause().getMessage()),
          new IOException(binding.cause()));
    }
    serverChannels.add(binding.channel());
    var address = (InetSocketAddress) binding.channel().localAddress();
    port = address.getPort();
    return address;
  }

  /**
   * Serves the connections of {@code trafficClass} that other nodes open on {@code loop}. If their
   * handlers run there too, a call wakes no second thread.
   */
  public void setServingLoop(TrafficClass trafficClass, EventLoopScheduler loop) {
    servingLoops.put(trafficClass, loop);
  }

  /** Like {@link #setServingLoop}, for calls in datagrams. Call it once, before {@link #start}. */
  public void setDatagramServingLoop(EventLoopScheduler loop) {
    inboundQuic = createQuic.apply(loop);
  }

  /** Returns the client whose connections and futures belong to {@code scheduler}. */
  public RpcClient getClient(EventLoopScheduler scheduler) {
    return getNettyClient(scheduler);
  }

  private NettyRpcClient getNettyClient(EventLoopScheduler scheduler) {
    return clients.computeIfAbsent(scheduler, _ -> new NettyRpcClient(this, scheduler));
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void registerWithPayload(
      RpcMethod<Q, R> method, Scheduler scheduler, PayloadHandler<Q, R> handler) {
    handlers.registerWithPayload(method, scheduler, handler);
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void registerOnAnyThread(
      RpcMethod<Q, R> method, Scheduler scheduler, PayloadHandler<Q, R> handler) {
    handlers.registerOnAnyThread(method, scheduler, handler);
  }

  /** Closes all connections. Must not run on an event loop. */
  @Override
  public void close() {
    pathSelectors.values().forEach(PathSelector::cancel);
    clients.values().forEach(NettyRpcClient::close);
    serverChannels.close().awaitUninterruptibly(Duration.ofSeconds(2).toMillis());
    quic.close();
    inboundQuic.close();
  }

  RpcNodeOptions getOptions() {
    return options;
  }

  int getPort() {
    return port;
  }

  HistoryGuard getHistoryGuard() {
    return historyGuard;
  }

  PeerDirectory getPeers() {
    return peers;
  }

  PeerAuthorizer getAuthorizer() {
    return authorizer;
  }

  QuicTransport getQuic() {
    return quic;
  }

  QuicTransport getInboundQuic() {
    return inboundQuic;
  }

  HandlerRegistry getHandlers() {
    return handlers;
  }

  MeterRegistry getMeters() {
    return meters;
  }

  SendQueueBudget getSendQueueBudget() {
    return sendQueueBudget;
  }

  boolean sendsTimeouts() {
    return sendsTimeouts.getAsBoolean();
  }

  boolean allowsTransit() {
    return linkSettings.transit() && hasDetours;
  }

  boolean allowsOverflow() {
    return linkSettings.overflow();
  }

  /** Returns null for this node's own region. */
  @Nullable PathSelector findPathSelector(String region) {
    return region.equals(options.region())
        ? null
        : pathSelectors.computeIfAbsent(region, _ -> new PathSelector(detourContext, region));
  }

  @Nullable EventLoop findServingLoop(TrafficClass trafficClass) {
    EventLoopScheduler loop = servingLoops.get(trafficClass);
    return loop == null ? null : loop.eventLoop();
  }

  /** Prepares an authenticated connection, opened by either end, for its traffic. */
  FrameWriter createWriter(
      Channel channel,
      int peerNodeId,
      String peerRegion,
      NetworkPath path,
      TrafficClass trafficClass) {
    EventLoop servingLoop = channel.parent() == null ? null : findServingLoop(trafficClass);
    if (servingLoop != null) {
      ConnectionMover.moveChannel(channel, servingLoop);
    }
    EventLoop loop = servingLoop == null ? channel.eventLoop() : servingLoop;
    return path.isDirect()
        ? createHopWriter(
            channel, loop, peerNodeId, peerRegion, trafficClass, /* isForwarded= */ false)
        : createHopWriter(
            channel,
            loop,
            path.forwarderNodeId(),
            path.transitRegion(),
            trafficClass,
            /* isForwarded= */ false);
  }

  FrameWriter createForwardingWriter(Channel channel, Peer receiver, TrafficClass trafficClass) {
    return createHopWriter(
        channel,
        channel.eventLoop(),
        receiver.nodeId(),
        receiver.region(),
        trafficClass,
        /* isForwarded= */ true);
  }

  /** The peer is the other end of the TCP connection, so the pacer is that of the link crossed. */
  private FrameWriter createHopWriter(
      Channel channel,
      EventLoop loop,
      int peerNodeId,
      String peerRegion,
      TrafficClass trafficClass,
      boolean isForwarded) {
    boolean isDistant = !peerRegion.equals(options.region());
    socketTuning.configure(channel, isDistant, trafficClass);
    SendQueueBudget.Account account =
        sendQueueBudget.getAccount(peerRegion, isDistant ? 0 : peerNodeId, trafficClass);
    boolean carriesCalls = trafficClass == TrafficClass.CONTROL && !isForwarded;
    if (!isDistant || !(trafficClass.isPaced() || carriesCalls)) {
      return new FrameWriter(channel, null, account);
    }
    var thread = new EventLoopScheduler(loop, WallClock.createSystemClock(Duration.ZERO));
    if (carriesCalls) {
      return new FrameWriter(
          channel,
          pacer.createCallBudget(peerRegion, peerNodeId, thread, this::sendsTimeouts),
          account);
    }
    return new FrameWriter(
        channel,
        isForwarded && trafficClass == TrafficClass.BULK
            ? pacer.createForwardingBudget(peerRegion, peerNodeId, thread)
            : pacer.createBudget(peerRegion, peerNodeId, trafficClass == TrafficClass.READ, thread),
        account);
  }
}

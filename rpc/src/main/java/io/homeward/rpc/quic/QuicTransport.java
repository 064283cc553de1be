package io.homeward.rpc.quic;

import io.homeward.common.Cancellable;
import io.homeward.common.EventLoopScheduler;
import io.homeward.rpc.Peer;
import io.homeward.rpc.auth.PeerAuthorizer;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.rpc.transport.RpcNodeOptions;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.quic.QuicChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets small frames bypass their TCP connection, where one lost packet stalls all later ones. They
 * travel twice in QUIC datagrams, on one connection per pair of nodes. The TCP connection remains
 * the owner of each call: it authorizes it, detects a dead node, and carries whatever is large or
 * unacknowledged. All sessions share one thread. Any thread may call the public methods.
 */
public final class QuicTransport implements AutoCloseable {
  /** The gauge of the paths to a region, with the tags target_region and transport. */
  public static final String PATH_GAUGE_NAME = "homeward.quic.paths";

  /** A handshake needs no credentials to start, and its source address may be forged. */
  private static final int MAX_HANDSHAKE_COUNT = 1024;

  /** Receives the frames of one TCP connection, on the transport's thread, possibly repeated. */
  @FunctionalInterface
  public interface FrameReceiver {
    /** {@code frame} is valid only during the call. A reply goes back through {@code session}. */
    void receiveFrame(ByteBuf frame, QuicSession session);
  }

  private record ReceiverKey(PeerIdentity peer, long connectionId) {}

  private record QueuedMessage(QuicSession session, Message message) {}

  private final EventLoopScheduler scheduler;
  private final PeerAuthorizer authorizer;
  private final MeterRegistry meters;
  private final QuicMetrics metrics;
  private final QuicSockets sockets;
  private final Map<ReceiverKey, FrameReceiver> receivers = new ConcurrentHashMap<>();
  private final Map<Integer, QuicPath> pathsByNodeId = new ConcurrentHashMap<>();
  private final Queue<QueuedMessage> outbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isFlushRequested = new AtomicBoolean();

  // Only the transport's thread uses the remaining fields.
  private final Set<QuicSession> sessions = new HashSet<>();
  private final Set<QuicSession> busySessions = new LinkedHashSet<>();
  private final Set<String> measuredRegions = new HashSet<>();
  private Cancellable checkTimer = () -> {};
  private boolean isStarted;
  private int handshakeCount;

  private @Nullable Cancellable timer;
  private long timerNanos;

  /** Runs on {@code scheduler}, and binds no socket before it is needed. */
  public QuicTransport(
      RpcNodeOptions options,
      EventLoopScheduler scheduler,
      IntSupplier rpcPort,
      PeerAuthorizer authorizer,
      MeterRegistry meters) {
    this.scheduler = scheduler;
    this.authorizer = authorizer;
    this.meters = meters;
    metrics = QuicMetrics.register(meters);
    sockets = new QuicSockets(options, scheduler.eventLoop(), rpcPort);
  }

  /** Accepts connections from now on. */
  public void listen() {
    execute(
        () -> {
          startChecks();
          sockets.listen(this::acceptChannel);
        });
  }

  /** Only a session with the certificate of {@code peer} reaches {@code receiver}. */
  public Cancellable addReceiver(PeerIdentity peer, long connectionId, FrameReceiver receiver) {
    var key = new ReceiverKey(peer, connectionId);
    receivers.put(key, receiver);
    return () -> receivers.remove(key, receiver);
  }

  /**
   * Keeps a session to {@code peer} open for a few more seconds.
   *
   * @param tcpReadNanos when the calling TCP connection last received bytes
   */
  public void renewPath(Peer peer, InetAddress host, long tcpReadNanos) {
    var lease =
        new QuicPath.Lease(
            peer, new InetSocketAddress(host, peer.port()), tcpReadNanos, System.nanoTime());
    QuicPath path = pathsByNodeId.putIfAbsent(peer.nodeId(), new QuicPath(lease));
    if (path == null) {
      execute(this::startChecks);
    } else {
      path.renew(lease);
    }
  }

  /** Returns the session to {@code nodeId}, if datagrams are known to cross it. */
  public @Nullable QuicSession findSession(int nodeId) {
    QuicPath path = pathsByNodeId.get(nodeId);
    return path == null ? null : path.findUsableSession();
  }

  @Override
  public void close() {
    execute(
        () -> {
          checkTimer.cancel();
          isStarted = true;
          List.copyOf(sessions).forEach(QuicSession::close);
          sockets.close();
        });
  }

  PeerAuthorizer getAuthorizer() {
    return authorizer;
  }

  boolean deliverFrame(PeerIdentity peer, long connectionId, ByteBuf frame, QuicSession session) {
    FrameReceiver receiver = receivers.get(new ReceiverKey(peer, connectionId));
    if (receiver != null) {
      receiver.receiveFrame(frame, session);
    }
    return receiver != null;
  }

  void enqueueMessage(QuicSession session, Message message) {
    outbox.add(new QueuedMessage(session, message));
    if (isFlushRequested.compareAndSet(false, true)) {
      // Messages that are queued before it runs, such as those of one log entry, share datagrams.
      execute(this::flushSessions);
    }
  }

  /** Flushes {@code session} within {@code delayNanos}, unless that is {@link Long#MAX_VALUE}. */
  void scheduleFlush(QuicSession session, long delayNanos) {
    if (delayNanos != Long.MAX_VALUE) {
      busySessions.add(session);
      armTimer(delayNanos);
    }
  }

  /** One timer serves all sessions, since each wake-up costs as much as a packet. */
  private void armTimer(long delayNanos) {
    long dueNanos = System.nanoTime() + delayNanos;
    if (timer != null) {
      if (timerNanos - dueNanos <= 0) {
        return;
      }
      timer.cancel();
    }
    timerNanos = dueNanos;
    timer =
        scheduler.schedule(
            Duration.ofNanos(delayNanos),
            () -> {
              timer = null;
              flushSessions();
            });
  }

  /** Leaves the timer as it is: an early wake-up costs less than a system call for each batch. */
  private void flushSessions() {
    long nowNanos = System.nanoTime();
    isFlushRequested.set(false);
    for (QueuedMessage queued = outbox.poll(); queued != null; queued = outbox.poll()) {
      queued.session().addMessage(queued.message(), nowNanos);
      busySessions.add(queued.session());
    }
    long minDelayNanos = Long.MAX_VALUE;
    for (QuicSession session : List.copyOf(busySessions)) {
      long delayNanos = session.flush(nowNanos);
      minDelayNanos = Math.min(minDelayNanos, delayNanos);
      if (delayNanos == Long.MAX_VALUE) {
        busySessions.remove(session);
      }
    }
    if (minDelayNanos != Long.MAX_VALUE) {
      armTimer(minDelayNanos - (System.nanoTime() - nowNanos));
    }
  }

  private void startChecks() {
    if (!isStarted) {
      isStarted = true;
      checkTimer = scheduler.scheduleRepeatedly(Duration.ofSeconds(1), this::checkSessions);
      checkSessions();
    }
  }

  private void checkSessions() {
    pathsByNodeId.forEach(this::checkPath);
    long nowNanos = System.nanoTime();
    List.copyOf(sessions).forEach(session -> session.check(nowNanos));
    handshakeCount = (int) sessions.stream().filter(each -> !each.isAuthenticated()).count();
    busySessions.addAll(sessions);
    flushSessions();
  }

  private void checkPath(int nodeId, QuicPath path) {
    long nowNanos = System.nanoTime();
    if (path.isExpired(nowNanos)) {
      pathsByNodeId.remove(nodeId);
      path.replaceSession(null);
      return;
    }
    path.updateState(nowNanos);
    QuicPath.Lease lease = path.getLease();
    String region = lease.peer().region();
    if (measuredRegions.add(region)) {
      registerPathGauge(region, "quic", each -> each.findUsableSession() != null);
      registerPathGauge(region, "tcp", QuicPath::isTcpOnly);
    }
    if (!path.hasOpenSession()) {
      sockets.connect(
          lease.peer(),
          lease.address(),
          channel -> path.replaceSession(addSession(channel, OptionalInt.of(nodeId))));
    }
  }

  private void acceptChannel(QuicChannel channel) {
    if (++handshakeCount > MAX_HANDSHAKE_COUNT) {
      channel.close();
    } else {
      addSession(channel, OptionalInt.empty());
    }
  }

  private QuicSession addSession(QuicChannel channel, OptionalInt expectedNodeId) {
    var session = new QuicSession(this, channel, metrics, expectedNodeId);
    sessions.add(session);
    channel.closeFuture().addListener(_ -> sessions.remove(session));
    return session;
  }

  private void registerPathGauge(String region, String transport, Predicate<QuicPath> isCounted) {
    Gauge.builder(
            PATH_GAUGE_NAME,
            () ->
                pathsByNodeId.values().stream()
                    .filter(path -> path.getLease().peer().region().equals(region))
                    .filter(isCounted)
                    .count())
        .description("Index nodes of the target region that commits reach over the transport")
        .tags("target_region", region, "transport", transport)
        .register(meters);
  }

  private void execute(Runnable task) {
    try {
      scheduler.execute(task);
    } catch (RejectedExecutionException e) {
      // The node is stopping, and its TCP connections fail their calls.
    }
  }
}

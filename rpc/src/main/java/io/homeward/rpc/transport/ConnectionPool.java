package io.homeward.rpc.transport;

import io.homeward.common.EventLoopScheduler;
import io.homeward.rpc.Peer;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.rpc.detour.NetworkPath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one traffic class to one node on one path. Between regions the pool grows with
 * the calls in flight: one TCP window cannot fill a long link, and a lost packet stalls every call
 * behind it.
 */
final class ConnectionPool {
  /** Receives the events of the pool's connections. */
  interface Listener {
    void onRead(NetworkPath path, long nowNanos);

    void onResponse(NetworkPath path, long sentNanos, long nowNanos);

    void onClose(NetworkPath path, boolean wasReady);

    /** Must fail or restart {@code call}, whose connection has closed. */
    void onCallLost(NetworkPath path, PendingCall<?> call, String cause);
  }

  private static final long RECONNECT_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MAX_DISTANT_CONNECTIONS = 8;
  private static final int CONTROL_CALLS_PER_CONNECTION = 6;

  /** A gateway's peers change over time, so unused connections for writes are closed. */
  static final int MAX_UNUSED_WRITE_CHECKS = 60;

  // BBR paces by the most that a connection has carried in one round trip, so on a lightly used one
  // every response takes half a round trip to leave. A pool that gets such responses opens one more
  // connection, primes it with padding and then prefers it. See journal/decisions/read-latency.md.
  private static final int MIN_RESPONSES_BEFORE_PRIMING = 3;
  private static final int PRIMED_CONNECTION_BIAS_CALLS = 4;

  private final RpcNode node;
  private final EventLoopScheduler scheduler;
  private final int nodeId;
  private final TrafficClass trafficClass;
  private final NetworkPath path;
  private final Listener listener;
  private final List<OutboundConnection> connections = new ArrayList<>();
  private int maxConnectionCount = 1;
  private long reconnectNanos;
  private int unusedCheckCount;
  private boolean isKeptConnected;
  private boolean usesFallbackAddress;

  ConnectionPool(
      RpcNode node,
      EventLoopScheduler scheduler,
      int nodeId,
      TrafficClass trafficClass,
      NetworkPath path,
      Listener listener) {
    this.path = path;
    this.listener = listener;
    this.node = node;
    this.scheduler = scheduler;
    this.nodeId = nodeId;
    this.trafficClass = trafficClass;
    this.reconnectNanos = scheduler.getNanoTime();
  }

  void startCall(PendingCall<?> call) {
    unusedCheckCount = 0;
    OutboundConnection best = null;
    boolean isConnecting = false;
    for (OutboundConnection connection : connections) {
      isConnecting |= !connection.isReady();
      if (best == null || isBetter(connection, best)) {
        best = connection;
      }
    }
    if (best == null) {
      best = openConnection();
    } else if (connections.size() < maxConnectionCount
        && (trafficClass.isPaced()
            ? best.getCallCount() > connections.size()
            : !isConnecting
                && !bypassesTcp(call)
                && best.getCallCount() >= CONTROL_CALLS_PER_CONNECTION)) {
      openConnection();
    }
    if (best == null) {
      call.failLater("the node is unknown or removed, or has just refused a connection");
    } else {
      best.startCall(call);
    }
  }

  private boolean bypassesTcp(PendingCall<?> call) {
    return call.isRedundant && path.isDirect() && node.getQuic().findSession(nodeId) != null;
  }

  private static boolean isBetter(OutboundConnection first, OutboundConnection second) {
    return first.isReady() != second.isReady() ? first.isReady() : getLoad(first) < getLoad(second);
  }

  private static int getLoad(OutboundConnection connection) {
    return switch (connection.getPriming()) {
      case NONE -> connection.getCallCount();
      case RUNNING -> Integer.MAX_VALUE;
      case DONE -> connection.getCallCount() - PRIMED_CONNECTION_BIAS_CALLS;
    };
  }

  NetworkPath getPath() {
    return path;
  }

  int getCallCount() {
    int count = 0;
    for (OutboundConnection connection : connections) {
      count += connection.getCallCount();
    }
    return count;
  }

  boolean hasReadyConnection() {
    return connections.stream().anyMatch(OutboundConnection::isReady);
  }

  int getConnectionCount() {
    return connections.size();
  }

  void keepConnected() {
    isKeptConnected = true;
    unusedCheckCount = 0;
    openIfDisconnected();
  }

  void stopKeepingConnected() {
    isKeptConnected = false;
  }

  /** Returns whether it has begun to open a connection. */
  boolean openIfDisconnected() {
    if (connections.isEmpty()) {
      return openConnection() != null;
    }
    if (trafficClass == TrafficClass.CONTROL) {
      connections.getFirst().renewQuicPath();
    }
    return false;
  }

  /** Called once a second. */
  void checkConnections() {
    List.copyOf(connections).forEach(OutboundConnection::checkLiveness);
    if (trafficClass.isWrite()
        && ++unusedCheckCount > MAX_UNUSED_WRITE_CHECKS
        && connections.stream().allMatch(connection -> connection.getCallCount() == 0)) {
      close("the connection is unused");
    } else if (isKeptConnected) {
      openIfDisconnected();
    }
    if (needsPriming()) {
      OutboundConnection connection = openConnection();
      if (connection != null) {
        connections.forEach(OutboundConnection::resetMediumResponseCount);
        connection.startPriming();
      }
    }
  }

  /** The link simulator ends each connection on loopback, where TCP needs no priming. */
  private boolean needsPriming() {
    return trafficClass == TrafficClass.READ
        && maxConnectionCount > 1
        && path.isDirect()
        && node.getOptions().linkSimulator().isEmpty()
        && connections.stream()
            .allMatch(each -> each.getPriming() == OutboundConnection.Priming.NONE)
        && connections.stream().mapToLong(OutboundConnection::getMediumResponseCount).sum()
            >= MIN_RESPONSES_BEFORE_PRIMING;
  }

  void close(String cause) {
    isKeptConnected = false;
    List.copyOf(connections).forEach(connection -> connection.close(cause));
  }

  private @Nullable OutboundConnection openConnection() {
    Optional<Peer> fallback =
        usesFallbackAddress ? node.getPeers().findFallbackPeer(nodeId) : Optional.empty();
    Peer peer = fallback.or(() -> node.getPeers().findPeer(nodeId)).orElse(null);
    Peer firstHop =
        path.isDirect() ? peer : node.getPeers().findPeer(path.forwarderNodeId()).orElse(null);
    if (peer == null
        || firstHop == null
        || scheduler.getNanoTime() - reconnectNanos < 0
        || !isAuthorized()) {
      return null;
    }
    boolean isDistant = !peer.region().equals(node.getOptions().region());
    maxConnectionCount = trafficClass.mayReorder() && isDistant ? MAX_DISTANT_CONNECTIONS : 1;
    var connection =
        new OutboundConnection(
            node,
            peer,
            path,
            trafficClass,
            listener,
            closed -> removeConnection(closed, fallback.isPresent()));
    connections.add(connection);
    connection.connect(scheduler.eventLoop(), firstHop);
    return connection;
  }

  /** Saves the handshake with a node that is refused whatever its certificate. */
  private boolean isAuthorized() {
    return node.getAuthorizer().permitsPeer(new PeerIdentity(nodeId, Long.MAX_VALUE));
  }

  private void removeConnection(OutboundConnection connection, boolean usedFallbackAddress) {
    connections.remove(connection);
    listener.onClose(path, connection.isReady());
    if (!connection.isReady()) {
      reconnectNanos = scheduler.getNanoTime() + RECONNECT_DELAY_NANOS;
      usesFallbackAddress = !usedFallbackAddress;
    }
  }
}

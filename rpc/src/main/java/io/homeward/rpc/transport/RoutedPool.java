package io.homeward.rpc.transport;

import io.homeward.common.EventLoopScheduler;
import io.homeward.rpc.RpcException.Reason;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.detour.NetworkPath;
import io.homeward.rpc.detour.PathSelector;
import io.homeward.rpc.detour.Route;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one traffic class to one node, in one {@link ConnectionPool} for each path of
 * the route to its region. Used only on its client's event loop.
 */
final class RoutedPool implements ConnectionPool.Listener {
  /** By then the {@link PathSelector} has replaced a forwarder that closes its connections. */
  private static final long BACKUP_PREFERENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long ordered calls may stay on the backup path because earlier ones are pending there. */
  private static final int MAX_ORDERED_BACKUP_CHECKS = 10;

  private static final int MAX_UNUSED_PINNED_CHECKS = 30;

  private final RpcNode node;
  private final EventLoopScheduler scheduler;
  private final int nodeId;
  private final TrafficClass trafficClass;
  private final @Nullable NetworkPath pinnedPath;
  private final Runnable onReadyConnectionClosed;
  private final Map<NetworkPath, ConnectionPool> pools = new HashMap<>();
  private Route route;
  private ConnectionPool activePool;
  private ConnectionPool lastUsedPool;
  private @Nullable PathSelector selector;
  private boolean isRegionKnown;
  private boolean isKeptConnected;
  private long backupPreferenceEndNanos;
  private int orderedBackupCheckCount;
  private int unusedCheckCount;

  /** With a {@code pinnedPath}, the pool ignores the route. */
  RoutedPool(
      RpcNode node,
      EventLoopScheduler scheduler,
      int nodeId,
      TrafficClass trafficClass,
      @Nullable NetworkPath pinnedPath,
      Runnable onReadyConnectionClosed) {
    this.node = node;
    this.scheduler = scheduler;
    this.nodeId = nodeId;
    this.trafficClass = trafficClass;
    this.pinnedPath = pinnedPath;
    this.onReadyConnectionClosed = onReadyConnectionClosed;
    backupPreferenceEndNanos = scheduler.getNanoTime();
    route = pinnedPath == null ? Route.DIRECT : new Route(pinnedPath, null);
    activePool = getPool(route.active());
    lastUsedPool = activePool;
  }

  TrafficClass getTrafficClass() {
    return trafficClass;
  }

  void startCall(PendingCall<?> call) {
    unusedCheckCount = 0;
    followRoute();
    if (selector != null && pinnedPath == null) {
      selector.recordRequest(scheduler);
      lastUsedPool = selectPool(selector, call);
    }
    lastUsedPool.startCall(call);
  }

  private ConnectionPool selectPool(PathSelector pathSelector, PendingCall<?> call) {
    if (!trafficClass.mayReorder() && lastUsedPool.getCallCount() > 0) {
      return lastUsedPool;
    }
    NetworkPath backup = route.backup();
    if (backup == null) {
      return activePool;
    }
    boolean prefersBackup =
        route.active().isDirect()
            ? trafficClass == TrafficClass.BULK
                && node.allowsOverflow()
                && !call.isRestarted
                && call.client
                    .getOverflowBalancer(pathSelector)
                    .assignCall(call.result, pathSelector.getActiveRoundTripNanos())
            : scheduler.getNanoTime() - backupPreferenceEndNanos < 0;
    return prefersBackup ? getPool(backup) : activePool;
  }

  void keepConnected() {
    followRoute();
    isKeptConnected = !trafficClass.isWrite();
    activePool.keepConnected();
  }

  /** Closes the connections of paths that have left the route, and restarts their calls. */
  void followRoute() {
    if (!isRegionKnown) {
      node.getPeers().findPeer(nodeId).ifPresent(peer -> setRegion(peer.region()));
    }
    if (selector == null || pinnedPath != null || selector.getRoute(trafficClass).equals(route)) {
      return;
    }
    route = selector.getRoute(trafficClass);
    activePool.stopKeepingConnected();
    activePool = getPool(route.active());
    if (isKeptConnected) {
      activePool.keepConnected();
    }
    if (!route.includes(lastUsedPool.getPath())) {
      lastUsedPool = activePool;
    }
    List<ConnectionPool> failedPools =
        pools.values().stream().filter(pool -> !route.includes(pool.getPath())).toList();
    pools.values().removeAll(failedPools);
    // A task, so that no call fails before the code that started another has returned.
    failedPools.forEach(
        pool -> scheduler.execute(() -> pool.close("no response on " + pool.getPath())));
  }

  private void setRegion(String region) {
    isRegionKnown = true;
    selector = node.findPathSelector(region);
  }

  /** Called once a second. */
  void checkConnections() {
    unusedCheckCount++;
    List.copyOf(pools.values()).forEach(ConnectionPool::checkConnections);
    NetworkPath backup = route.backup();
    // The silence of a backup path goes unnoticed otherwise.
    if (selector != null
        && backup != null
        && pools.containsKey(backup)
        && getPool(backup).getCallCount() > 0) {
      selector.requestProbes();
    }
    boolean isOrderedOnBackup = !trafficClass.mayReorder() && !lastUsedPool.equals(activePool);
    orderedBackupCheckCount = isOrderedOnBackup ? orderedBackupCheckCount + 1 : 0;
    if (orderedBackupCheckCount > MAX_ORDERED_BACKUP_CHECKS) {
      ConnectionPool backupPool = lastUsedPool;
      lastUsedPool = activePool;
      backupPool.close("the calls have moved to " + route.active());
    }
  }

  /** Returns whether it has begun to open a connection on the backup path. */
  boolean connectBackup() {
    NetworkPath backup = route.backup();
    return isKeptConnected
        && backup != null
        && activePool.hasReadyConnection()
        && getPool(backup).openIfDisconnected();
  }

  /** Returns whether this pool belongs to a forwarder that is no longer probed. */
  boolean isObsolete() {
    return pinnedPath != null
        && !pinnedPath.isDirect()
        && unusedCheckCount > MAX_UNUSED_PINNED_CHECKS;
  }

  void close(String cause) {
    isKeptConnected = false;
    selector = null;
    isRegionKnown = true;
    List.copyOf(pools.values()).forEach(pool -> pool.close(cause));
  }

  @Override
  public void onRead(NetworkPath path, long nowNanos) {
    if (selector != null) {
      selector.recordRead(path, nowNanos);
    }
  }

  @Override
  public void onResponse(NetworkPath path, long sentNanos, long nowNanos) {
    if (selector != null) {
      selector.recordResponse(path, sentNanos, nowNanos);
    }
  }

  @Override
  public void onClose(NetworkPath path, boolean wasReady) {
    if (wasReady && path.equals(route.active())) {
      onReadyConnectionClosed.run();
    }
    if (selector != null && !path.isDirect() && selector.getRoute(trafficClass).includes(path)) {
      if (path.equals(route.active())) {
        backupPreferenceEndNanos = scheduler.getNanoTime() + BACKUP_PREFERENCE_NANOS;
      }
      if (wasReady) {
        selector.requestProbes();
      }
    }
  }

  /** A closed detour may mean that the target has stopped, so that restarts a call only once. */
  @Override
  public void onCallLost(NetworkPath path, PendingCall<?> call, String cause) {
    boolean hasOtherPath =
        !route.includes(path) || (!path.isDirect() && route.backup() != null && !call.isRestarted);
    if (selector != null && hasOtherPath && call.prepareRestart()) {
      startCall(call);
    } else {
      call.fail(Reason.CONNECTION_LOST, cause);
    }
  }

  private ConnectionPool getPool(NetworkPath path) {
    return pools.computeIfAbsent(
        path, _ -> new ConnectionPool(node, scheduler, nodeId, trafficClass, path, this));
  }
}

package io.homeward.rpc.transport;

import com.google.protobuf.MessageLite;
import io.homeward.common.Cancellable;
import io.homeward.common.EventLoopScheduler;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException.Reason;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.detour.NetworkPath;
import io.homeward.rpc.detour.OverflowBalancer;
import io.homeward.rpc.detour.PathSelector;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The client of one event loop, which owns its connections and calls. */
final class NettyRpcClient implements RpcClient {
  private static final int MAX_PENDING_CALLS = 1 << 18;

  /** Spreads the CPU time of the handshakes on backup paths. */
  private static final int MAX_BACKUP_CONNECTIONS_PER_CHECK = 4;

  /**
   * A response crosses the link even if its call has timed out. So on a link that is too slow for
   * the timeout, each retry would wait behind the earlier attempts, and none would succeed.
   */
  private static final long COPY_TIMEOUT_EXTENSION_NANOS = Duration.ofSeconds(30).toNanos();

  private record PoolKey(int nodeId, TrafficClass trafficClass, @Nullable NetworkPath pinnedPath) {}

  private final RpcNode node;
  private final EventLoopScheduler scheduler;
  private final Map<PoolKey, RoutedPool> pools = new HashMap<>();
  private final Map<PathSelector, OverflowBalancer> overflowBalancers = new HashMap<>();
  private final TreeSet<PendingCall<?>> callsByDeadline =
      new TreeSet<>(NettyRpcClient::compareDeadlines);
  private final List<IntConsumer> closeListeners = new CopyOnWriteArrayList<>();
  private final Cancellable connectionCheck;

  /** One timer serves all calls, since arming a timer for each would cost a system call. */
  private @Nullable Cancellable timer;

  private long timerNanos;
  private long lastCallId;
  private boolean isClosed;

  NettyRpcClient(RpcNode node, EventLoopScheduler scheduler) {
    this.node = node;
    this.scheduler = scheduler;
    connectionCheck = scheduler.scheduleRepeatedly(Duration.ofSeconds(1), this::checkConnections);
  }

  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite>
      CompletableFuture<Envelope<R>> callWithPayload(
          int nodeId, RpcMethod<Q, R> method, Envelope<Q> request, CallOptions options) {
    return startCall(nodeId, method, request, options, /* pinnedPath= */ null);
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> startCall(
      int nodeId,
      RpcMethod<Q, R> method,
      Envelope<Q> request,
      CallOptions options,
      @Nullable NetworkPath pinnedPath) {
    var call = new PendingCall<>(nodeId, method, request, options, this);
    if (nodeId == node.getOptions().nodeId()) {
      scheduler.execute(() -> startLocalCall(call, method, request));
    } else if (Frame.getContentSize(request) > Envelope.MAX_SIZE_BYTES) {
      call.failLater("request size=" + Frame.getContentSize(request) + " exceeds the limit");
    } else {
      scheduler.dispatch(
          () -> {
            if (trackCall(call)) {
              getPool(nodeId, options.trafficClass(), pinnedPath).startCall(call);
            }
          });
    }
    return call.result;
  }

  @Override
  public void keepConnected(int nodeId, TrafficClass trafficClass) {
    keepConnected(nodeId, trafficClass, /* pinnedPath= */ null);
  }

  void keepConnected(int nodeId, TrafficClass trafficClass, @Nullable NetworkPath pinnedPath) {
    scheduler.dispatch(
        () -> {
          if (nodeId != node.getOptions().nodeId() && !isClosed) {
            getPool(nodeId, trafficClass, pinnedPath).keepConnected();
          }
        });
  }

  @Override
  public void addCloseListener(IntConsumer listener) {
    closeListeners.add(listener);
  }

  private void reportClose(int nodeId) {
    if (!isClosed) {
      closeListeners.forEach(listener -> scheduler.execute(() -> listener.accept(nodeId)));
    }
  }

  OverflowBalancer getOverflowBalancer(PathSelector selector) {
    return overflowBalancers.computeIfAbsent(selector, _ -> new OverflowBalancer(scheduler));
  }

  /** Any thread may call it. */
  void followRoutes() {
    scheduler.execute(() -> List.copyOf(pools.values()).forEach(RoutedPool::followRoute));
  }

  private void checkConnections() {
    int backupConnectionCount = 0;
    // CONTROL is the first class, so commits get their backup connections first.
    for (RoutedPool pool :
        pools.values().stream()
            .sorted(Comparator.comparing(RoutedPool::getTrafficClass))
            .toList()) {
      pool.checkConnections();
      if (pool.isObsolete()) {
        pools.values().remove(pool);
        pool.close("the connection is unused");
      } else if (backupConnectionCount < MAX_BACKUP_CONNECTIONS_PER_CHECK && pool.connectBackup()) {
        backupConnectionCount++;
      }
    }
  }

  void forgetCall(PendingCall<?> call) {
    callsByDeadline.remove(call);
    if (call.connection != null) {
      call.connection.removeCall(call);
    }
  }

  void close() {
    scheduler.execute(
        () -> {
          isClosed = true;
          connectionCheck.cancel();
          List.copyOf(pools.values()).forEach(pool -> pool.close("this node is stopping"));
        });
  }

  private <Q extends MessageLite, R extends MessageLite> void startLocalCall(
      PendingCall<R> call, RpcMethod<Q, R> method, Envelope<Q> request) {
    if (!trackCall(call)) {
      return;
    }
    call.takeRequest();
    node.getHandlers()
        .handleLocalCall(call.nodeId, method, request)
        .whenComplete(
            (response, failure) ->
                // A SerialScheduler may complete the call on this thread, within other code.
                scheduler.execute(
                    () -> {
                      if (failure == null) {
                        call.complete(response);
                      } else {
                        call.fail(Reason.REMOTE_ERROR, Futures.unwrap(failure).toString());
                      }
                    }));
  }

  private boolean trackCall(PendingCall<?> call) {
    if (isClosed || callsByDeadline.size() >= MAX_PENDING_CALLS) {
      call.failLater(isClosed ? "this node is stopping" : "too many calls are pending");
      return false;
    }
    call.id = ++lastCallId;
    callsByDeadline.add(call);
    armTimer(call.deadlineNanos);
    return true;
  }

  private void armTimer(long deadlineNanos) {
    if (timer != null) {
      if (timerNanos - deadlineNanos <= 0) {
        return;
      }
      timer.cancel();
    }
    timerNanos = deadlineNanos;
    timer =
        scheduler.schedule(
            Duration.ofNanos(deadlineNanos - scheduler.getNanoTime()), this::expireCalls);
  }

  private void expireCalls() {
    timer = null;
    long nowNanos = scheduler.getNanoTime();
    while (!callsByDeadline.isEmpty()) {
      PendingCall<?> first = callsByDeadline.first();
      if (first.deadlineNanos - nowNanos > 0) {
        armTimer(first.deadlineNanos);
        return;
      }
      if (first.connection != null && first.connection.isReceivingCopy()) {
        callsByDeadline.remove(first);
        first.deadlineNanos = nowNanos + COPY_TIMEOUT_EXTENSION_NANOS;
        callsByDeadline.add(first);
      } else {
        first.fail(Reason.TIMEOUT, "no response within the timeout");
      }
    }
  }

  private RoutedPool getPool(
      int nodeId, TrafficClass trafficClass, @Nullable NetworkPath pinnedPath) {
    return pools.computeIfAbsent(
        new PoolKey(nodeId, trafficClass, pinnedPath),
        _ ->
            new RoutedPool(
                node, scheduler, nodeId, trafficClass, pinnedPath, () -> reportClose(nodeId)));
  }

  private static int compareDeadlines(PendingCall<?> first, PendingCall<?> second) {
    int order = Long.signum(first.deadlineNanos - second.deadlineNanos);
    return order != 0 ? order : Long.compare(first.id, second.id);
  }
}

package io.homeward.operations.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Int64Value;
import io.homeward.cluster.ClusterException;
import io.homeward.cluster.map.MapGroupClient;
import io.homeward.common.Cancellable;
import io.homeward.common.ClockRates;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps a forwarded request from changing the map after its sender has reported a failure (I3). The
 * request may wait in a connection, or run for minutes, so its receiver holds a lease from the
 * sender, which outwaits that before it fails. Runs on the client's scheduler.
 */
final class ForwardingLeases {
  private static final RpcMethod<Int64Value, BoolValue> RENEW =
      new RpcMethod<>(
          841,
          "operations.renewForwardingLease",
          Callers.INDEX_NODES,
          Int64Value.parser(),
          BoolValue.parser());
  private static final Duration DURATION = Duration.ofSeconds(3);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);
  private static final CallOptions OPTIONS = new CallOptions(TrafficClass.CONTROL, DURATION);

  /** From a renewal until the last proposal that it allows has expired. */
  private static final long EFFECT_NANOS =
      (long)
          (1e6
              * ClockRates.getMaxElapsedMillis(
                  (double) DURATION.plus(MapGroupClient.REQUEST_TIMEOUT).toMillis()));

  private final RpcClient client;
  private final Map<Long, Long> effectEndNanosByLeaseId = new HashMap<>();

  ForwardingLeases(RpcClient client) {
    this.client = client;
  }

  void serveRenewals(RpcServer server) {
    Scheduler scheduler = client.getScheduler();
    server.register(
        RENEW,
        scheduler,
        (_, leaseId) -> {
          Long endNanos =
              effectEndNanosByLeaseId.replace(
                  leaseId.getValue(), scheduler.getNanoTime() + EFFECT_NANOS);
          return completedFuture(BoolValue.of(endNanos != null));
        });
  }

  /** Renews {@code leaseId} during {@code call}, and delays its failure until that is final. */
  <T> CompletableFuture<T> grantLease(long leaseId, Supplier<CompletableFuture<T>> call) {
    Scheduler scheduler = client.getScheduler();
    effectEndNanosByLeaseId.put(leaseId, scheduler.getNanoTime());
    CompletableFuture<T> outcome = call.get();
    return outcome
        .handle(
            (_, failure) -> {
              long remainingNanos =
                  Objects.requireNonNull(effectEndNanosByLeaseId.remove(leaseId))
                      - scheduler.getNanoTime();
              return Duration.ofNanos(failure == null ? 0 : Math.max(0, remainingNanos));
            })
        .thenCompose(delay -> Futures.sleep(scheduler, delay))
        .thenCompose(_ -> outcome);
  }

  /**
   * Starts {@code work} once its sender has confirmed the lease. Its argument, which any thread may
   * run, throws unless the lease is still valid.
   */
  <T> CompletableFuture<T> holdLease(
      int senderNodeId, long leaseId, Function<Runnable, CompletableFuture<T>> work) {
    Scheduler scheduler = client.getScheduler();
    var endNanos = new AtomicLong(scheduler.getNanoTime());
    Runnable checkLease =
        () -> {
          if (scheduler.getNanoTime() - endNanos.get() >= 0) {
            throw new ClusterException(
                ClusterException.Reason.UNAVAILABLE,
                "nodeId=%d, which forwarded the request, may no longer wait for it"
                    .formatted(senderNodeId));
          }
        };
    Cancellable renewals =
        scheduler.scheduleRepeatedly(
            RENEWAL_INTERVAL, () -> renewLease(senderNodeId, leaseId, endNanos));
    return renewLease(senderNodeId, leaseId, endNanos)
        .thenRun(checkLease)
        .thenCompose(_ -> work.apply(checkLease))
        .whenComplete((_, _) -> scheduler.dispatch(renewals::cancel));
  }

  private CompletableFuture<Void> renewLease(int senderNodeId, long leaseId, AtomicLong endNanos) {
    long renewedEndNanos = client.getScheduler().getNanoTime() + DURATION.toNanos();
    return client
        .call(senderNodeId, RENEW, Int64Value.of(leaseId), OPTIONS)
        .thenAccept(
            isGranted -> {
              if (isGranted.getValue()) {
                endNanos.accumulateAndGet(renewedEndNanos, Math::max);
              }
            });
  }
}

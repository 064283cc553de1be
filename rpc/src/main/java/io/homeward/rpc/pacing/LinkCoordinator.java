package io.homeward.rpc.pacing;

import io.homeward.common.Scheduler;
import io.homeward.protocol.rpc.GrantRequest;
import io.homeward.protocol.rpc.GrantResponse;
import io.homeward.protocol.rpc.ProbeRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Gives out one link's time to all senders of a region, at the rate of a {@link RateController},
 * which it feeds with delay probes. Reads go first, but under contention get a sixth of the link.
 */
final class LinkCoordinator {
  private static final Duration PROBE_PERIOD = Duration.ofMillis(10);
  private static final CallOptions PROBE_CALL =
      new CallOptions(TrafficClass.CONTROL, Duration.ofMillis(1500));
  private static final long IDLE_NANOS = Duration.ofMillis(50).toNanos();

  /** Time lost to a late timer is made up to this limit. */
  private static final long MAX_CATCH_UP_NANOS = Duration.ofMillis(4).toNanos();

  private static final long MAX_TIMER_NANOS = Duration.ofMillis(20).toNanos();
  private static final double READ_BYTES_PER_BULK_BYTE = 0.2;
  private static final double MAX_READ_CREDIT_SECONDS = 0.05;

  private record Waiter(
      int sizeBytes, int targetNodeId, CompletableFuture<GrantResponse> response) {}

  private final RpcClient client;
  private final Scheduler scheduler;
  private final OptionalLong fixedBitsPerSecond;
  private final RateController controller;
  private final Counter grantedBytes;
  private final ArrayDeque<Waiter> readWaiters = new ArrayDeque<>();
  private final ArrayDeque<Waiter> bulkWaiters = new ArrayDeque<>();
  private double readCreditBytes;
  private long nextGrantNanos;
  private boolean isTimerArmed;
  private boolean isProbing;
  private int probeTargetNodeId;
  private int probeGeneration;

  /** Bulk bytes wait for a probe response, or the controller would take a full queue for empty. */
  private boolean isBulkAllowed;

  LinkCoordinator(
      GrantRequest firstRequest,
      OptionalLong fixedBitsPerSecond,
      RpcClient client,
      MeterRegistry metrics) {
    this.client = client;
    this.scheduler = client.getScheduler();
    this.fixedBitsPerSecond = fixedBitsPerSecond;
    nextGrantNanos = scheduler.getNanoTime();
    controller = new RateController(firstRequest.getKnownBytesPerSecond(), nextGrantNanos);
    isBulkAllowed = fixedBitsPerSecond.isPresent();
    probeTargetNodeId = firstRequest.getTargetNodeId();
    Tags tags = Tags.of("target_region", firstRequest.getTargetRegion());
    grantedBytes = metrics.counter("homeward.link.paced.bytes", tags);
    metrics.gauge(
        "homeward.link.rate.bytes.per.second", tags, this, LinkCoordinator::getBytesPerSecond);
    metrics.gauge("homeward.link.queue.seconds", tags, controller, RateController::getQueueSeconds);
  }

  CompletableFuture<GrantResponse> enqueue(GrantRequest request) {
    var waiter =
        new Waiter(request.getSizeBytes(), request.getTargetNodeId(), new CompletableFuture<>());
    (request.getIsRead() ? readWaiters : bulkWaiters).add(waiter);
    if (!isProbing && fixedBitsPerSecond.isEmpty()) {
      sendProbe();
    }
    if (!isTimerArmed) {
      grantDue();
    }
    return waiter.response();
  }

  private double getBytesPerSecond() {
    return fixedBitsPerSecond.isPresent()
        ? fixedBitsPerSecond.getAsLong() / 8.0
        : controller.getBytesPerSecond();
  }

  private boolean hasWaiters() {
    return !readWaiters.isEmpty() || !bulkWaiters.isEmpty();
  }

  private void grantDue() {
    // Set first, because completing a response may enqueue the next request.
    isTimerArmed = true;
    long nowNanos = scheduler.getNanoTime();
    nextGrantNanos = Math.max(nextGrantNanos, nowNanos - MAX_CATCH_UP_NANOS);
    while (!readWaiters.isEmpty() || (isBulkAllowed && !bulkWaiters.isEmpty())) {
      long dueNanos = Math.max(nextGrantNanos, controller.getResumeNanos());
      if (dueNanos > nowNanos) {
        scheduler.schedule(
            Duration.ofNanos(Math.min(dueNanos - nowNanos, MAX_TIMER_NANOS)), this::grantDue);
        return;
      }
      double rate = getBytesPerSecond();
      Waiter waiter = takeNextWaiter(rate);
      nextGrantNanos = dueNanos + (long) (waiter.sizeBytes() * 1e9 / rate);
      controller.recordGrant(waiter.sizeBytes());
      grantedBytes.increment(waiter.sizeBytes());
      waiter.response().complete(GrantResponse.newBuilder().setBytesPerSecond((long) rate).build());
    }
    isTimerArmed = false;
  }

  private Waiter takeNextWaiter(double rate) {
    if (bulkWaiters.isEmpty() || !isBulkAllowed) {
      return readWaiters.remove();
    }
    if (!readWaiters.isEmpty() && readCreditBytes >= 0) {
      readCreditBytes -= readWaiters.element().sizeBytes();
      return readWaiters.remove();
    }
    double earnedBytes = bulkWaiters.element().sizeBytes() * READ_BYTES_PER_BULK_BYTE;
    readCreditBytes = Math.min(readCreditBytes + earnedBytes, rate * MAX_READ_CREDIT_SECONDS);
    return bulkWaiters.remove();
  }

  private void sendProbe() {
    RateController.Probe probe = controller.startProbe(scheduler.getNanoTime());
    int generation = probeGeneration;
    client
        .call(probeTargetNodeId, LinkPacer.PROBE, ProbeRequest.getDefaultInstance(), PROBE_CALL)
        .whenComplete(
            (response, failure) -> {
              if (generation != probeGeneration) {
                return;
              }
              if (failure == null) {
                controller.recordProbe(probe, response.getReceivedNanos(), scheduler.getNanoTime());
                if (!isBulkAllowed) {
                  allowBulk();
                }
              } else {
                replaceProbeTarget();
              }
            });
    isProbing = true;
    scheduler.schedule(PROBE_PERIOD, this::continueProbing);
  }

  private void allowBulk() {
    isBulkAllowed = true;
    if (!isTimerArmed) {
      grantDue();
    }
  }

  private void replaceProbeTarget() {
    probeGeneration++;
    controller.recordOutage();
    isBulkAllowed = false;
    List<Integer> candidates =
        Stream.concat(readWaiters.stream(), bulkWaiters.stream())
            .map(Waiter::targetNodeId)
            .distinct()
            .toList();
    if (!candidates.isEmpty()) {
      int nextNodeId =
          candidates.get((candidates.indexOf(probeTargetNodeId) + 1) % candidates.size());
      if (nextNodeId != probeTargetNodeId) {
        // Delays to different nodes are measured against different clocks.
        controller.forgetDelays();
      }
      probeTargetNodeId = nextNodeId;
    }
  }

  private void continueProbing() {
    isProbing = false;
    if (hasWaiters() || scheduler.getNanoTime() - nextGrantNanos < IDLE_NANOS) {
      sendProbe();
    }
  }
}

package io.homeward.gateway.admission;

import io.homeward.objectapi.RequestKind;
import io.homeward.objectapi.RequestPermit;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Limits the writes to each congested shard. Keys are spread evenly, so the slowest shard is
 * overloaded first, while the mean delay of all shards still looks harmless. A flow exists only
 * while its shard has a queue. See journal/decisions/index-overload.md.
 */
final class ShardFlows {
  /** A shard with less delay needs no flow. It is below the delay at which a limit is set. */
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  /** A younger flow has not seen all writes in flight, and its delay may be a single stall. */
  private static final long MIN_LIMITED_AGE_NANOS = Duration.ofMillis(400).toNanos();

  private record FlowKey(String accessKeyId, int shardId, RequestKind kind) {}

  private record ShardFlow(FlowKey key, Flow flow, long createdNanos) {}

  private final RequestAdmission.PathDelay pathDelay;
  private final Function<RequestKind, Flow> createFlow;
  private final Map<FlowKey, ShardFlow> flows = new LinkedHashMap<>();
  private final DecayingMaximum peakThroughput = LoopLoad.createPeakThroughput();

  ShardFlows(RequestAdmission.PathDelay pathDelay, Function<RequestKind, Flow> createFlow) {
    this.pathDelay = pathDelay;
    this.createFlow = createFlow;
  }

  /** Returns a permit that includes {@code permit}. A refusal releases {@code permit}. */
  CompletableFuture<RequestPermit> admitWrite(
      RequestPermit permit, String accessKeyId, int shardId, RequestKind kind, long nowNanos) {
    var key = new FlowKey(accessKeyId, shardId, kind);
    if (!flows.containsKey(key) && !isCongested(shardId)) {
      return CompletableFuture.completedFuture(permit);
    }
    return flows
        .computeIfAbsent(key, _ -> new ShardFlow(key, createFlow.apply(kind), nowNanos))
        .flow()
        .admitRequest(nowNanos)
        .whenComplete(
            (_, refusal) -> {
              if (refusal != null) {
                permit.release();
              }
            })
        .thenApply(
            shardPermit ->
                () -> {
                  shardPermit.release();
                  permit.release();
                });
  }

  boolean hasWaitingRequests() {
    return flows.values().stream().anyMatch(each -> each.flow().hasWaitingRequests());
  }

  void updateLimits(boolean isBusy, double elapsedSeconds, long nowNanos) {
    flows.values().removeIf(each -> isObsolete(each, nowNanos));
    LoopLoad load =
        LoopLoad.measure(
            flows.values().stream().map(ShardFlow::flow).toList(),
            isBusy,
            WriteLoad.NONE,
            peakThroughput,
            nowNanos);
    // An admitted request may end at once, and its connection may then start the next one.
    for (ShardFlow each : List.copyOf(flows.values())) {
      int shardId = each.key().shardId();
      if (each.flow().hasWaitingRequests() && pathDelay.isShardSilent(shardId)) {
        each.flow().shedOverdueRequests(nowNanos);
      }
      if (nowNanos - each.createdNanos() >= MIN_LIMITED_AGE_NANOS) {
        each.flow()
            .update(
                pathDelay.getShardNanos(shardId),
                /* nearbyNanos= */ 0,
                load,
                elapsedSeconds,
                nowNanos);
      }
    }
  }

  private boolean isObsolete(ShardFlow each, long nowNanos) {
    return each.flow().isIdle(nowNanos)
        || !(each.flow().isLimited() || isCongested(each.key().shardId()));
  }

  private boolean isCongested(int shardId) {
    return pathDelay.getShardNanos(shardId) >= MIN_DELAY_NANOS;
  }
}

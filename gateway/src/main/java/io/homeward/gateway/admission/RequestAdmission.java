package io.homeward.gateway.admission;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.homeward.common.Scheduler;
import io.homeward.common.WaitStage;
import io.homeward.common.load.DecayingSum;
import io.homeward.common.load.LoopDelayProbe;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.RequestKind;
import io.homeward.objectapi.RequestPermit;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;

/**
 * Decides whether a request starts on this event loop, before anything is spent on its body. It
 * keeps a {@link Flow} for each access key, kind of request and home region, and tells each the
 * delay on its path: this loop, the nearby disks and the home index.
 */
public final class RequestAdmission {
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(50);

  /** A pause of the process counts as at most this, since the flows have not been observed. */
  private static final double MAX_ELAPSED_SECONDS = 0.2;

  // Fewer requests than these, in about 1 s and 10 s, show a slow machine and not an overload.
  private static final int MIN_BURST_COST = 200;
  private static final int MIN_SUSTAINED_COST = 600;

  /** Already wrapped, because a future would record a stack trace for each new wrapper. */
  private final CompletionException refusal =
      new CompletionException(ObjectStoreException.createOverloadRefusal());

  /** The queueing delay beyond this event loop. */
  @FunctionalInterface
  public interface PathDelay {
    long getNanos(String homeRegion, RequestKind kind);

    /** Returns the part of {@link #getNanos} that this gateway times itself, with its pauses. */
    default long getNearbyNanos(String homeRegion) {
      return 0;
    }

    default boolean isSilent(String homeRegion) {
      return false;
    }

    /** Returns the queueing delay of writes in one shard. */
    default long getShardNanos(int shardId) {
      return 0;
    }

    default boolean isShardSilent(int shardId) {
      return false;
    }
  }

  private record FlowKey(String accessKeyId, String homeRegion, RequestKind kind) {}

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final PathDelay pathDelay;
  private final SharedWriteLoad sharedWriteLoad;
  private final SharedWriteLoad.Member nodeWriteLoad;
  private final LoopDelayProbe loopDelay;
  private final Map<RequestKind, Counter> refusalCounters = new EnumMap<>(RequestKind.class);
  private final Map<FlowKey, Flow> flows = new LinkedHashMap<>();
  private final ShardFlows shardFlows;
  private final DecayingSum burstCost = new DecayingSum(Duration.ofSeconds(1));
  private final DecayingSum sustainedCost = new DecayingSum(Duration.ofSeconds(10));
  private final DecayingMaximum peakThroughput = LoopLoad.createPeakThroughput();
  private long updatedNanos;
  private boolean isTimerRunning;
  private boolean isShedding;

  public RequestAdmission(
      Scheduler scheduler,
      RandomGenerator random,
      MeterRegistry meters,
      PathDelay pathDelay,
      SharedWriteLoad sharedWriteLoad) {
    this.sharedWriteLoad = sharedWriteLoad;
    nodeWriteLoad = sharedWriteLoad.addMember();
    this.scheduler = scheduler;
    this.random = random;
    this.pathDelay = pathDelay;
    shardFlows =
        new ShardFlows(pathDelay, kind -> createFlow(kind, /* predictsDrainTime= */ false));
    Timer loopWait = WaitStage.EVENT_LOOP.register(meters);
    loopDelay = new LoopDelayProbe(scheduler, nanos -> loopWait.record(nanos, NANOSECONDS));
    updatedNanos = scheduler.getNanoTime();
    for (RequestKind kind : RequestKind.values()) {
      refusalCounters.put(
          kind,
          Counter.builder("homeward.gateway.shed.requests")
              .description("Requests that got SlowDown because of queueing delay")
              .tag("kind", kind.name().toLowerCase(Locale.ROOT))
              .register(meters));
    }
  }

  /** Completes when the request may start, or fails with SlowDown. Both usually happen at once. */
  public CompletableFuture<RequestPermit> admitRequest(
      String accessKeyId, String homeRegion, RequestKind kind) {
    // On an overloaded loop the timer is late, so arrivals drive the updates too.
    updateLimitsIfDue();
    long nowNanos = scheduler.getNanoTime();
    Flow flow =
        flows.computeIfAbsent(
            new FlowKey(accessKeyId, homeRegion, kind),
            _ -> createFlow(kind, /* predictsDrainTime= */ true));
    recordCost(flow, nowNanos);
    return startTimerIfWaiting(flow.admitRequest(nowNanos));
  }

  /** Like {@link #admitRequest}, for a write that {@code shardId} must also have room for. */
  public CompletableFuture<RequestPermit> admitWrite(
      String accessKeyId, String homeRegion, RequestKind kind, int shardId) {
    return admitRequest(accessKeyId, homeRegion, kind)
        .thenCompose(
            permit ->
                startTimerIfWaiting(
                    shardFlows.admitWrite(
                        permit, accessKeyId, shardId, kind, scheduler.getNanoTime())));
  }

  private Flow createFlow(RequestKind kind, boolean predictsDrainTime) {
    return new Flow(scheduler, random, kind, predictsDrainTime, () -> countRefusal(kind));
  }

  private CompletableFuture<RequestPermit> startTimerIfWaiting(
      CompletableFuture<RequestPermit> permit) {
    if (!permit.isDone() && !isTimerRunning) {
      isTimerRunning = true;
      scheduler.schedule(UPDATE_INTERVAL, this::handleTimer);
    }
    return permit;
  }

  /** Returns whether any flow was shedding at the last update. */
  public boolean isShedding() {
    return isShedding;
  }

  /** Counts a refusal and returns true if {@link #admitRequest} would fail at once. */
  public boolean tryShedRequest(String accessKeyId, String homeRegion, RequestKind kind) {
    updateLimitsIfDue();
    long nowNanos = scheduler.getNanoTime();
    Flow flow = flows.get(new FlowKey(accessKeyId, homeRegion, kind));
    if (flow == null || !flow.tryShedRequest(nowNanos)) {
      return false;
    }
    recordCost(flow, nowNanos);
    return true;
  }

  private void recordCost(Flow flow, long nowNanos) {
    burstCost.add(flow.getCost(), nowNanos);
    sustainedCost.add(flow.getCost(), nowNanos);
  }

  private Throwable countRefusal(RequestKind kind) {
    Objects.requireNonNull(refusalCounters.get(kind)).increment();
    return refusal;
  }

  /** Runs only while requests wait, since nothing else may wake them. */
  private void handleTimer() {
    updateLimitsIfDue();
    isTimerRunning =
        flows.values().stream().anyMatch(Flow::hasWaitingRequests)
            || shardFlows.hasWaitingRequests();
    if (isTimerRunning) {
      scheduler.schedule(UPDATE_INTERVAL, this::handleTimer);
    }
  }

  private void updateLimitsIfDue() {
    long nowNanos = scheduler.getNanoTime();
    long loopDelayNanos = loopDelay.pollNanos(nowNanos);
    if (nowNanos - updatedNanos < UPDATE_INTERVAL.toNanos()) {
      return;
    }
    double elapsedSeconds = Math.min(MAX_ELAPSED_SECONDS, (nowNanos - updatedNanos) / 1e9);
    updatedNanos = nowNanos;
    flows.values().removeIf(flow -> flow.isIdle(nowNanos));
    boolean isBusy =
        burstCost.getValue(nowNanos) > MIN_BURST_COST
            || sustainedCost.getValue(nowNanos) > MIN_SUSTAINED_COST;
    WriteLoad writes =
        flows.values().stream()
            .map(flow -> flow.getWriteLoad(nowNanos))
            .reduce(WriteLoad.NONE, WriteLoad::add);
    LoopLoad load =
        LoopLoad.measure(
            flows.values(),
            isBusy,
            nodeWriteLoad.exchangeLoad(writes, nowNanos),
            peakThroughput,
            nowNanos);
    // An admitted request may end at once, and its connection may then start the next one.
    for (FlowKey key : List.copyOf(flows.keySet())) {
      Flow flow = flows.get(key);
      if (flow != null) {
        long delayNanos = loopDelayNanos + pathDelay.getNanos(key.homeRegion(), key.kind());
        if (flow.hasWaitingRequests() && pathDelay.isSilent(key.homeRegion())) {
          // A request that started now would be refused too late (P3).
          flow.shedOverdueRequests(nowNanos);
        }
        long nearbyNanos = loopDelayNanos + pathDelay.getNearbyNanos(key.homeRegion());
        if (key.kind() == RequestKind.WRITE) {
          sharedWriteLoad.recordNearbyDelay(
              flow.pollArrivalCount(), (nearbyNanos + flow.estimateWaitNanos(nowNanos)) / 1e9);
        }
        flow.update(delayNanos, nearbyNanos, load, elapsedSeconds, scheduler.getNanoTime());
      }
    }
    shardFlows.updateLimits(isBusy, elapsedSeconds, scheduler.getNanoTime());
    isShedding = flows.values().stream().anyMatch(flow -> flow.isShedding(nowNanos));
  }
}

package io.homeward.gateway.admission;

import io.homeward.common.Scheduler;
import io.homeward.common.load.DecayingSum;
import io.homeward.common.load.DelayMeter;
import io.homeward.objectapi.RequestKind;
import io.homeward.objectapi.RequestPermit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The requests of one kind, from one access key, for one home region, on one event loop.
 *
 * <p>A flow has no limit until it keeps more than its share of requests in the queues on its path.
 * By Little's law their number is its rate times the delay. It then gets a limit on its requests in
 * flight, which follows the rule of FAST TCP: grow by the share, shrink by what is queued. Flows
 * that meet at a bottleneck thereby converge on equal costs per second, on all gateways, and a flow
 * that needs less is never limited. See journal/overload.md.
 */
final class Flow {
  // The delay that a limit aims for. A longer one makes batches larger and raises the goodput, so
  // it
  // applies to a load that may still be sustainable, and the shorter one once half is refused.
  private static final double MAX_TARGET_SECONDS = 0.16;
  private static final double MIN_TARGET_SECONDS = 0.07;

  /** The requests of cost 1 that a flow may keep queued beyond the target. */
  private static final double QUEUE_SHARE = 16;

  // A surge of other requests beside small uploads may add only this to their usual delay, and has
  // only this part of a share.
  private static final double YIELDING_MARGIN_SECONDS = 0.007;
  private static final double YIELDING_SHARE_FACTOR = 0.125;

  /** A client with this many connections above the limit is delayed, and not refused. */
  private static final int MAX_WAITING_COUNT = 64;

  /** Well below the 60 s after which clients give up. */
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(20).toNanos();

  /** After a refusal the clients are known to be many, so for this time nobody waits. */
  private static final long SHEDDING_NANOS = Duration.ofSeconds(2).toNanos();

  /** The time over which an error in the limit is corrected. It exceeds the feedback's age. */
  private static final double CORRECTION_SECONDS = 0.3;

  /** A decrease keeps this share of the requests that are in flight without being queued. */
  private static final double MIN_PATH_USE = 0.8;

  /** After this time below half the target, the limit grows by its own size per such time. */
  private static final double RECOVERY_SECONDS = 0.7;

  /** Growth by this factor makes a flow the likely cause of a delay. It is limited at once. */
  private static final double SURGE_FACTOR = 1.3;

  /** Applies instead while another flow is limited, and so already explains the delay. */
  private static final double SECOND_SURGE_FACTOR = 2.5;

  /** A steady flow outlasts the backlog of an election or of a slow sync without a limit. */
  private static final double STEADY_FLOW_GRACE_SECONDS = 1;

  /** Outlasts the backlog that another flow has caused before it was limited. */
  private static final double BYSTANDER_GRACE_SECONDS = 3;

  /** A flow below this fraction of the heaviest one is a bystander, even if it has grown. */
  private static final double LIGHT_FLOW_FRACTION = 0.25;

  /**
   * What all flows of an event loop have in common.
   *
   * @param shareFactor scales the shares down when many flows divide the load
   * @param maxCostRate the admitted cost per second of the heaviest flow
   * @param isBusy whether enough requests arrive to be the cause of a delay
   * @param usualWriteDelaySeconds infinite without small uploads
   * @param refusedShare sets one target for all flows, since a higher one would take everything
   */
  record LoopLoad(
      double shareFactor,
      double maxCostRate,
      boolean isBusy,
      boolean hasLimitedFlow,
      double usualWriteDelaySeconds,
      double refusedShare) {}

  private record WaitingRequest(CompletableFuture<RequestPermit> permit, long arrivalNanos) {}

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final RequestKind kind;

  /** Counts a refusal, and returns its failure. */
  private final Supplier<Throwable> refuse;

  private final DecayingSum arrivals = new DecayingSum(Duration.ofSeconds(1));
  private final DecayingSum admissions = new DecayingSum(Duration.ofSeconds(1));
  private final DecayingSum usualAdmissions = new DecayingSum(Duration.ofSeconds(10));
  private final DecayingSum completions = new DecayingSum(Duration.ofMillis(300));
  private final DelayMeter latency = new DelayMeter();
  private final DelayMeter usualDelay = new DelayMeter(Duration.ofMinutes(1));
  private final Queue<WaitingRequest> waitingRequests = new ArrayDeque<>();
  private double limit = Double.POSITIVE_INFINITY;
  private int maxWaitingCount;
  private int inFlightCount;

  /** Since the last update. Answers arrive in batches, so the momentary count may be far lower. */
  private int peakInFlightCount;

  private double congestedSeconds;
  private double recoveredSeconds;
  private long sheddingEndNanos;
  private boolean isYielding;
  private boolean isAdmittingWaiting;

  Flow(Scheduler scheduler, RandomGenerator random, RequestKind kind, Supplier<Throwable> refuse) {
    this.scheduler = scheduler;
    this.random = random;
    this.kind = kind;
    this.refuse = refuse;
    sheddingEndNanos = scheduler.getNanoTime();
  }

  /** Returns the rough CPU time of a request, in small uploads. */
  int getCost() {
    return switch (kind) {
      case WRITE, READ -> 1;
      case BULK_WRITE -> 16;
      case LISTING -> 64;
    };
  }

  double getAdmittedCostRate(long nowNanos) {
    return getCost() * admissions.getRate(nowNanos);
  }

  /** Returns 0 for a flow that yields, whose refusals say nothing about the other flows. */
  double getRefusedCostRate(long nowNanos) {
    double refusedRate = arrivals.getRate(nowNanos) - admissions.getRate(nowNanos);
    return isShedding(nowNanos) && !isYielding ? getCost() * Math.max(0, refusedRate) : 0;
  }

  /** Returns infinity unless this is a flow of small uploads. */
  double getUsualWriteDelaySeconds(long nowNanos) {
    return kind == RequestKind.WRITE
        ? usualDelay.getNanos(nowNanos) / 1e9
        : Double.POSITIVE_INFINITY;
  }

  boolean isLimited() {
    return Double.isFinite(limit);
  }

  boolean hasWaitingRequests() {
    return !waitingRequests.isEmpty();
  }

  boolean isIdle(long nowNanos) {
    return inFlightCount == 0 && !hasWaitingRequests() && arrivals.getValue(nowNanos) < 0.01;
  }

  CompletableFuture<RequestPermit> admitRequest(long nowNanos) {
    arrivals.add(1, nowNanos);
    if (!hasWaitingRequests() && isBelowLimit()) {
      return CompletableFuture.completedFuture(issuePermit(nowNanos));
    }
    if (isShedding(nowNanos) || waitingRequests.size() >= maxWaitingCount) {
      startShedding(nowNanos);
      return CompletableFuture.failedFuture(refuse.get());
    }
    var waiting = new WaitingRequest(new CompletableFuture<>(), nowNanos);
    waitingRequests.add(waiting);
    return waiting.permit();
  }

  /** Adapts the limit to the {@code delayNanos} on this flow's path. */
  void updateLimit(long delayNanos, LoopLoad load, double elapsedSeconds, long nowNanos) {
    usualDelay.addSample(Math.min(delayNanos, (long) (MAX_TARGET_SECONDS * 1e9)), nowNanos);
    if (!isLimited()) {
      isYielding =
          kind != RequestKind.WRITE
              && isSurging(load, nowNanos)
              && Double.isFinite(load.usualWriteDelaySeconds());
    }
    double targetSeconds = getTargetSeconds(load);
    double excessSeconds = delayNanos / 1e9 - targetSeconds;
    double share = QUEUE_SHARE * load.shareFactor() / getCost();
    boolean isCongested = load.isBusy() && arrivals.getRate(nowNanos) * excessSeconds > share;
    congestedSeconds = isCongested ? congestedSeconds + elapsedSeconds : 0;
    recoveredSeconds = excessSeconds < -targetSeconds / 2 ? recoveredSeconds + elapsedSeconds : 0;
    // Clients that wait are few, and must not starve however costly their requests are.
    double minLimit = 2 * Math.max(share, load.shareFactor());
    if (isShedding(nowNanos)) {
      share *= isYielding ? YIELDING_SHARE_FACTOR : 1;
      minLimit = 2 * share;
    }
    if (!isLimited()) {
      if (isCongested && congestedSeconds > getGraceSeconds(load, nowNanos)) {
        limit = peakInFlightCount;
      }
    } else if (!isShedding(nowNanos) && !isCongested && peakInFlightCount < limit / 2) {
      limit = Double.POSITIVE_INFINITY;
    } else {
      correctLimit(share, excessSeconds, elapsedSeconds, nowNanos);
    }
    limit = Math.max(limit, minLimit);
    maxWaitingCount = (int) (MAX_WAITING_COUNT * load.shareFactor());
    peakInFlightCount = inFlightCount;
    admitWaitingRequests();
    if (hasWaitingRequests()
        && nowNanos - waitingRequests.element().arrivalNanos() > MAX_WAIT_NANOS) {
      startShedding(nowNanos);
    }
  }

  private double getTargetSeconds(LoopLoad load) {
    if (isYielding) {
      return Math.min(MAX_TARGET_SECONDS, load.usualWriteDelaySeconds() + YIELDING_MARGIN_SECONDS);
    }
    // Beyond 70%, the refusals themselves cause much of the delay, and more of them only add
    // retries.
    double retryStorm = Math.clamp(10 * (load.refusedShare() - 0.7), 0, 1);
    double severity = Math.min(1, 2 * load.refusedShare()) - retryStorm;
    return MAX_TARGET_SECONDS - severity * (MAX_TARGET_SECONDS - MIN_TARGET_SECONDS);
  }

  private boolean isSurging(LoopLoad load, long nowNanos) {
    double factor = load.hasLimitedFlow() ? SECOND_SURGE_FACTOR : SURGE_FACTOR;
    return arrivals.getRate(nowNanos) > factor * usualAdmissions.getRate(nowNanos);
  }

  private double getGraceSeconds(LoopLoad load, long nowNanos) {
    if (getCost() * arrivals.getRate(nowNanos) < LIGHT_FLOW_FRACTION * load.maxCostRate()) {
      return BYSTANDER_GRACE_SECONDS;
    }
    if (isSurging(load, nowNanos)) {
      return 0;
    }
    return load.hasLimitedFlow() ? BYSTANDER_GRACE_SECONDS : STEADY_FLOW_GRACE_SECONDS;
  }

  private void correctLimit(
      double share, double excessSeconds, double elapsedSeconds, long nowNanos) {
    double rate = completions.getRate(nowNanos);
    double change = (share - rate * excessSeconds) * elapsedSeconds / CORRECTION_SECONDS;
    if (recoveredSeconds > RECOVERY_SECONDS) {
      // Slow uploads complete rarely, so their rate alone would raise the limit too slowly.
      change = Math.max(change, limit * elapsedSeconds / RECOVERY_SECONDS);
    }
    if (change < 0) {
      // A long delay is reported late, so the decrease must stop before the path would be empty.
      double unqueuedCount = rate * (latency.getNanos(nowNanos) / 1e9 - excessSeconds);
      double usedLimit = Math.min(limit, peakInFlightCount + 1);
      limit = Math.clamp(MIN_PATH_USE * unqueuedCount, usedLimit + change, usedLimit);
    } else {
      limit = Math.min(limit + change, 3 * (peakInFlightCount + 1 + 2 * share));
    }
  }

  /** The limit's fraction is a probability, which matters when hundreds of flows share a loop. */
  private boolean isBelowLimit() {
    return inFlightCount + 1 <= limit
        || (inFlightCount < limit && inFlightCount + random.nextDouble() < limit);
  }

  private boolean isShedding(long nowNanos) {
    return nowNanos - sheddingEndNanos < 0;
  }

  private void startShedding(long nowNanos) {
    sheddingEndNanos = nowNanos + SHEDDING_NANOS;
    while (hasWaitingRequests()) {
      waitingRequests.remove().permit().completeExceptionally(refuse.get());
    }
  }

  private RequestPermit issuePermit(long nowNanos) {
    peakInFlightCount = Math.max(peakInFlightCount, ++inFlightCount);
    admissions.add(1, nowNanos);
    usualAdmissions.add(1, nowNanos);
    return () -> releasePermit(nowNanos);
  }

  private void releasePermit(long startNanos) {
    long nowNanos = scheduler.getNanoTime();
    inFlightCount--;
    completions.add(1, nowNanos);
    latency.addSample(nowNanos - startNanos, nowNanos);
    admitWaitingRequests();
  }

  private void admitWaitingRequests() {
    if (isAdmittingWaiting) {
      return;
    }
    isAdmittingWaiting = true;
    while (hasWaitingRequests() && isBelowLimit()) {
      waitingRequests.remove().permit().complete(issuePermit(scheduler.getNanoTime()));
    }
    isAdmittingWaiting = false;
  }
}

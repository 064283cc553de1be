package io.homeward.gateway.admission;

import io.homeward.common.Deadlines;
import io.homeward.common.Scheduler;
import io.homeward.common.load.DecayingSum;
import io.homeward.common.load.DelayMeter;
import io.homeward.common.load.SlidingMinimum;
import io.homeward.objectapi.RequestKind;
import io.homeward.objectapi.RequestPermit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * The requests of one kind, from one access key, for one home region, on one event loop.
 *
 * <p>A request waits while the flow is at its {@link AdaptiveConcurrencyLimit}, or has used its
 * quota for this pass of the loop. The quota keeps passes short, so running requests and other
 * flows go before a backlog. Only a long queue makes the flow shed, and it then refuses whatever
 * cannot start soon. See journal/decisions/overload.md.
 */
final class Flow {
  /**
   * The longest target, including the {@link ToleratedDelay}. If load is the cause of a delay, the
   * delay follows the target up to here, and the flow then sheds.
   */
  private static final double MAX_TOLERATED_SECONDS = 1;

  // The queueing delay that the limit aims for. A longer one makes batches larger and outlasts
  // jitter, so it
  // applies while nothing is refused. The shorter one applies once half is refused.
  private static final double MAX_TARGET_SECONDS = 0.3;
  private static final double MIN_TARGET_SECONDS = 0.07;

  /** On a path that is always slow, the shorter target is its usual delay plus this. */
  private static final double MIN_TARGET_MARGIN_SECONDS = 0.03;

  /** A longer delay is never taken for the usual one. */
  private static final long MAX_USUAL_DELAY_NANOS = Duration.ofMillis(160).toNanos();

  /** The requests of cost 1 that a flow may keep queued beyond the target. */
  private static final double QUEUE_SHARE = 16;

  /** Reads and listings yield to small uploads if they have grown this much more than those. */
  private static final double SURGE_FACTOR = 2;

  /** Random arrivals exceed their usual rate by less than this many per second. */
  private static final double MIN_SURGE_RATE = 10;

  /** What a flow that yields may add to the usual delay of small uploads. */
  private static final double YIELDING_MARGIN_SECONDS = 0.007;

  private static final double YIELDING_SHARE_FACTOR = 0.125;

  /**
   * Jitter exceeds that margin all the time. So while a flow that yields starts most of its
   * requests, it is slowed only by a delay that has lasted this long.
   */
  private static final long STANDING_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * A flow that yields has a small limit, at which random arrivals alone cause refusals. So it
   * returns to queueing unless it is refused this share.
   */
  private static final double MIN_YIELDING_REFUSED_SHARE = 0.4;

  /** The open requests of a fixed pool of connections vary by less than this factor. */
  private static final double MIN_GROWTH_FACTOR = 1.1;

  /** The requests of cost 1 that a flow may start in one pass, which take about 4 ms. */
  private static final int PASS_QUOTA = 32;

  /** The refusals of queued requests in one pass, per start, which must keep the pass short. */
  private static final int REFUSALS_PER_START = 8;

  /** The same while refusals saturate the loop. This many refusals also earn one more start. */
  private static final int SATURATED_REFUSALS_PER_START = 32;

  /** While shedding, a request that has waited this long is refused beyond the pass's quota. */
  private static final long MAX_REFUSAL_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  // A queue beyond either bound shows an overload. A shorter one may follow a stall, an election or
  // a step in the load, and drains by itself.
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MAX_WAITING_COUNT = 4096;

  /** A queue that needs longer than this to drain is too long after half the wait. */
  private static final double MAX_DRAIN_SECONDS = 3;

  /** A queue up to this length comes from a client with few connections, and cannot grow. */
  private static final int SHORT_QUEUE_COUNT = 64;

  /** Well below the 60 s after which clients give up. */
  private static final long MAX_SHORT_QUEUE_WAIT_NANOS = Duration.ofSeconds(20).toNanos();

  /** A flow sheds until it has refused nothing for this time. */
  private static final long SHEDDING_NANOS = Duration.ofSeconds(1).toNanos();

  /** A light flow sheds for longer, until about this many requests have arrived. */
  private static final int SHEDDING_ARRIVAL_COUNT = 60;

  /** The wait while shedding, which bridges the time between two batches of answers. */
  private static final long SHEDDING_WAIT_NANOS = Duration.ofMillis(25).toNanos();

  @FunctionalInterface
  interface RefusalCounter {
    /** Counts a refusal, and returns its failure. */
    Throwable countRefusal();
  }

  private record WaitingRequest(CompletableFuture<RequestPermit> permit, long arrivalNanos) {}

  private final Scheduler scheduler;
  private final RequestKind kind;

  /**
   * A shard's flow is as young as the shard's queue, and starts little while that drains. Its rate
   * would predict a far too long wait.
   */
  private final boolean predictsDrainTime;

  private final AdaptiveConcurrencyLimit limit;

  private final RefusalCounter refusalCounter;

  private final DecayingSum arrivals = new DecayingSum(Duration.ofSeconds(1));
  private final DecayingSum admissions = new DecayingSum(Duration.ofSeconds(1));
  private final DecayingSum usualAdmissions = new DecayingSum(Duration.ofSeconds(10));
  private final DecayingSum completions = new DecayingSum(Duration.ofSeconds(1));
  private final ToleratedDelay toleratedDelay = new ToleratedDelay();
  private final CatchUpTarget catchUp = new CatchUpTarget();
  private final SlidingMinimum minOpenCount = new SlidingMinimum();
  private final RefusalStormDetector stormDetector = new RefusalStormDetector();
  private final DelayMeter usualDelay = new DelayMeter(Duration.ofMinutes(1));
  private final SlidingMinimum standingDelay = new SlidingMinimum();
  private final Deque<WaitingRequest> waitingRequests = new ArrayDeque<>();
  private LoopLoad load = LoopLoad.IDLE;
  private int unpolledArrivalCount;
  private int passStartCount;
  private int passRefusalCount;
  private long sheddingEndNanos;
  private double delaySeconds;
  private boolean hasDelaySample;
  private boolean hasExceededRefusalQuota;
  private boolean isNextPassScheduled;
  private boolean isYielding;
  private boolean isServingQueue;

  Flow(
      Scheduler scheduler,
      RandomGenerator random,
      RequestKind kind,
      boolean predictsDrainTime,
      RefusalCounter refusalCounter) {
    this.scheduler = scheduler;
    this.kind = kind;
    this.predictsDrainTime = predictsDrainTime;
    this.refusalCounter = refusalCounter;
    limit = new AdaptiveConcurrencyLimit(random);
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

  WriteLoad getWriteLoad(long nowNanos) {
    double rate = arrivals.getRate(nowNanos);
    return kind == RequestKind.WRITE && hasDelaySample
        ? new WriteLoad(
            rate, getUsualRate(nowNanos), rate * delaySeconds, usualDelay.getNanos(nowNanos) / 1e9)
        : WriteLoad.NONE;
  }

  private double getUsualRate(long nowNanos) {
    return usualAdmissions.getRate(nowNanos);
  }

  double getAdmittedCostRate(long nowNanos) {
    return getCost() * admissions.getRate(nowNanos);
  }

  double getCompletedCostRate(long nowNanos) {
    return getCost() * completions.getRate(nowNanos);
  }

  /** Returns 0 for a flow that yields, whose refusals say nothing about the other flows. */
  double getRefusedCostRate(long nowNanos) {
    double refusedRate = arrivals.getRate(nowNanos) - admissions.getRate(nowNanos);
    return isShedding(nowNanos) && !isYielding ? getCost() * Math.max(0, refusedRate) : 0;
  }

  /** Returns the number of requests since the last call. */
  int pollArrivalCount() {
    int count = unpolledArrivalCount;
    unpolledArrivalCount = 0;
    return count;
  }

  /** Returns how long a request waits to start. A refused one waits in its client. */
  long estimateWaitNanos(long nowNanos) {
    if (isShedding(nowNanos)) {
      return SHEDDING_NANOS;
    }
    return hasWaitingRequests() ? getLongestWaitNanos(nowNanos) : 0;
  }

  boolean hasWaitingRequests() {
    return !waitingRequests.isEmpty();
  }

  boolean isLimited() {
    return limit.isSet() || hasWaitingRequests();
  }

  boolean isIdle(long nowNanos) {
    return !hasWaitingRequests() && arrivals.getValue(nowNanos) < 0.01;
  }

  CompletableFuture<RequestPermit> admitRequest(long nowNanos) {
    recordArrival(nowNanos);
    if (!hasWaitingRequests() && canStart()) {
      return CompletableFuture.completedFuture(issuePermit(nowNanos));
    }
    if (refusesToQueue(nowNanos)) {
      return CompletableFuture.failedFuture(refuseArrival(nowNanos));
    }
    var waiting = new WaitingRequest(new CompletableFuture<>(), nowNanos);
    waitingRequests.add(waiting);
    return waiting.permit();
  }

  /** Counts a refusal and returns true if {@link #admitRequest} would fail at once. */
  boolean tryShedRequest(long nowNanos) {
    if (!refusesToQueue(nowNanos) || (!hasWaitingRequests() && canStart())) {
      return false;
    }
    recordArrival(nowNanos);
    var _ = refuseArrival(nowNanos);
    return true;
  }

  private void recordArrival(long nowNanos) {
    arrivals.add(1, nowNanos);
    unpolledArrivalCount++;
  }

  private boolean refusesToQueue(long nowNanos) {
    return isShedding(nowNanos) && waitingRequests.size() + 1 > getSheddingQueueLength(nowNanos);
  }

  /**
   * A refusal in a later pass would cost more: the request would hold its buffer and its
   * connection, and leave the CPU's caches. So a storm lengthens the pass, whose quota grows with
   * it.
   */
  private Throwable refuseArrival(long nowNanos) {
    int refusalQuota = REFUSALS_PER_START * getPassQuota();
    // The count may include an earlier pass, until the quota is exhausted.
    hasExceededRefusalQuota |=
        !isWithinQuota(passRefusalCount, refusalQuota) && passRefusalCount >= 2 * refusalQuota;
    Throwable refusal = recordRefusal(nowNanos);
    if (passRefusalCount > SATURATED_REFUSALS_PER_START * getPassQuota()
        && passRefusalCount % SATURATED_REFUSALS_PER_START == 0) {
      passStartCount = Math.min(passStartCount, getPassQuota() - 1);
    }
    return refusal;
  }

  /** Adapts the flow to the {@code delayNanos} on its path, which include {@code nearbyNanos}. */
  void update(
      long delayNanos, long nearbyNanos, LoopLoad newLoad, double elapsedSeconds, long nowNanos) {
    load = newLoad;
    delaySeconds = delayNanos / 1e9;
    toleratedDelay.recordNearbyDelay(nearbyNanos / 1e9, nowNanos);
    hasDelaySample = true;
    boolean hasExcess = isShedding(nowNanos) || waitingRequests.size() > getPassQuota();
    isYielding &= load.writes().isActive();
    if (!limit.isSet()) {
      isYielding = (isYielding && hasExcess) || isSurgingBesideUploads(nowNanos);
    }
    boolean isOverloaded = hasExcess || limit.isSet();
    usualDelay.addSample(
        Math.min(delayNanos, isOverloaded ? usualDelay.getNanos(nowNanos) : MAX_USUAL_DELAY_NANOS),
        nowNanos);
    double limitingSeconds =
        isYielding ? Math.max(delaySeconds, load.writes().getDelaySeconds()) : delaySeconds;
    standingDelay.record(limitingSeconds, nowNanos, STANDING_DELAY_NANOS);
    minOpenCount.record(getOpenCount(), nowNanos, STANDING_DELAY_NANOS);
    if (isShedding(nowNanos)) {
      catchUp.recordShedding(nowNanos);
    }
    if (isYielding
        && isFallingBehind(nowNanos)
        && catchUp.tryRaiseTarget(standingDelay.getMinimum(), delayNanos - nearbyNanos, nowNanos)
        && limitingSeconds < MAX_TOLERATED_SECONDS) {
      limit.increaseQuickly(elapsedSeconds);
    } else if (!isYielding && hasExcess && load.isBelowCapacity()) {
      toleratedDelay.confirmDelay(standingDelay.getMinimum(), nowNanos);
    }
    boolean ignoresBriefDelays =
        isYielding && limit.isSet() && !isShedding(nowNanos) && admitsMostArrivals(nowNanos);
    limit.update(
        ignoresBriefDelays ? standingDelay.getMinimum() : limitingSeconds,
        getTarget(nowNanos),
        load.isBusy() ? arrivals.getRate(nowNanos) : 0,
        hasExcess,
        elapsedSeconds,
        nowNanos);
    stormDetector.update(
        hasExceededRefusalQuota || hasRefusalBacklog(nowNanos),
        admissions.getRate(nowNanos),
        elapsedSeconds,
        nowNanos);
    hasExceededRefusalQuota = false;
    if (hasWaitingRequests() && isQueueTooLong(nowNanos)) {
      startShedding(nowNanos);
    }
    serveQueue();
  }

  /** Starts shedding if the oldest request could no longer wait for an index call's timeout. */
  void shedOverdueRequests(long nowNanos) {
    if (getLongestWaitNanos(nowNanos)
        > Deadlines.GIVE_UP.minus(Deadlines.INDEX_REQUEST).toNanos()) {
      startShedding(nowNanos);
    }
  }

  private void startShedding(long nowNanos) {
    double factor =
        isYielding ? 1 : Math.clamp(SHEDDING_ARRIVAL_COUNT / arrivals.getRate(nowNanos), 1, 10);
    sheddingEndNanos = nowNanos + (long) (factor * SHEDDING_NANOS);
  }

  private int getOpenCount() {
    return waitingRequests.size() + limit.getInFlightCount();
  }

  /**
   * Returns whether the queue leads to refusals, which that of a fixed pool of connections does
   * not.
   */
  private boolean isFallingBehind(long nowNanos) {
    return hasWaitingRequests()
        && getLongestWaitNanos(nowNanos) > STANDING_DELAY_NANOS
        && getOpenCount() > MIN_GROWTH_FACTOR * minOpenCount.getMinimum();
  }

  private boolean hasRefusalBacklog(long nowNanos) {
    return isShedding(nowNanos)
        && hasWaitingRequests()
        && getLongestWaitNanos(nowNanos) > 4 * SHEDDING_WAIT_NANOS;
  }

  private boolean isSurgingBesideUploads(long nowNanos) {
    return (kind == RequestKind.READ || kind == RequestKind.LISTING)
        && load.writes().isActive()
        && arrivals.getRate(nowNanos)
            > SURGE_FACTOR * load.writes().getGrowth() * getUsualRate(nowNanos) + MIN_SURGE_RATE;
  }

  private AdaptiveConcurrencyLimit.Target getTarget(long nowNanos) {
    double share = QUEUE_SHARE * load.shareFactor() / getCost();
    // Clients that wait are few, and must not starve however costly their requests are.
    double minLimit = 2 * Math.max(share, load.shareFactor());
    if (isShedding(nowNanos)) {
      share = QUEUE_SHARE * getShareFactor() / getCost();
      minLimit = 2 * share;
    }
    return new AdaptiveConcurrencyLimit.Target(
        getTargetSeconds(nowNanos), share, minLimit, !isYielding);
  }

  private double getTargetSeconds(long nowNanos) {
    if (isYielding) {
      return getYieldingTargetSeconds(nowNanos);
    }
    double toleratedSeconds =
        load.refusedShare() == 0 && !isShedding(nowNanos)
            ? toleratedDelay.getRecentSeconds(nowNanos)
            : toleratedDelay.getConfirmedSeconds(nowNanos);
    return Math.min(MAX_TOLERATED_SECONDS, getQueueTargetSeconds() + toleratedSeconds);
  }

  private double getYieldingTargetSeconds(long nowNanos) {
    double targetSeconds = load.writes().usualDelaySeconds() + YIELDING_MARGIN_SECONDS;
    return Math.min(MAX_TOLERATED_SECONDS, Math.max(targetSeconds, catchUp.getSeconds(nowNanos)));
  }

  private double getQueueTargetSeconds() {
    if (stormDetector.isLoopSaturated()) {
      // The refusals themselves cause the delay, and a lower limit would only add to them.
      return MAX_TARGET_SECONDS;
    }
    double minSeconds =
        load.writes().isActive()
            ? Math.max(
                MIN_TARGET_SECONDS, load.writes().usualDelaySeconds() + MIN_TARGET_MARGIN_SECONDS)
            : MIN_TARGET_SECONDS;
    double severity = Math.min(1, 2 * load.refusedShare());
    return MAX_TARGET_SECONDS - severity * (MAX_TARGET_SECONDS - minSeconds);
  }

  private double getShareFactor() {
    return load.shareFactor() * (isYielding ? YIELDING_SHARE_FACTOR : 1);
  }

  private int getPassQuota() {
    return Math.max(2, (int) (PASS_QUOTA * getShareFactor() / getCost()));
  }

  /** Returns the number of requests that start in half of {@link #SHEDDING_WAIT_NANOS}. */
  private double getSheddingQueueLength(long nowNanos) {
    return admissions.getRate(nowNanos) * SHEDDING_WAIT_NANOS / 2e9;
  }

  private long getLongestWaitNanos(long nowNanos) {
    return nowNanos - waitingRequests.element().arrivalNanos();
  }

  private boolean isQueueTooLong(long nowNanos) {
    double scaledCount = waitingRequests.size() / load.shareFactor();
    long waitNanos = getLongestWaitNanos(nowNanos);
    if (scaledCount <= SHORT_QUEUE_COUNT) {
      return waitNanos > MAX_SHORT_QUEUE_WAIT_NANOS;
    }
    double drainSeconds =
        waitingRequests.size() / Math.max(admissions.getRate(nowNanos), getUsualRate(nowNanos));
    // The rate to which a flow has yielded predicts a far too long wait under its raised target.
    boolean isCatchingUp = isYielding && catchUp.getSeconds(nowNanos) > 0;
    return (scaledCount > MAX_WAITING_COUNT && waitNanos > MAX_WAIT_NANOS / 20)
        || waitNanos > MAX_WAIT_NANOS
        || (predictsDrainTime
            && !isCatchingUp
            && waitNanos > MAX_WAIT_NANOS / 2
            && drainSeconds > MAX_DRAIN_SECONDS);
  }

  boolean isShedding(long nowNanos) {
    return nowNanos - sheddingEndNanos < 0;
  }

  private boolean canStart() {
    return isWithinQuota(passStartCount, getPassQuota()) && limit.allowsRequest();
  }

  private boolean canRefuse(long nowNanos) {
    int factor =
        stormDetector.isLoopSaturated() ? SATURATED_REFUSALS_PER_START : REFUSALS_PER_START;
    return isShedding(nowNanos) && isWithinQuota(passRefusalCount, factor * getPassQuota());
  }

  private boolean isRefusalOverdue(long nowNanos) {
    return isShedding(nowNanos) && getLongestWaitNanos(nowNanos) > MAX_REFUSAL_WAIT_NANOS;
  }

  /** Counts are reset only when one is exhausted, so a light load costs few timers. */
  private boolean isWithinQuota(int count, int quota) {
    if (count >= quota && !isNextPassScheduled) {
      isNextPassScheduled = true;
      // Unlike a task that a task adds, a timer lets the loop serve its sockets first.
      scheduler.schedule(Duration.ZERO, this::startNextPass);
    }
    return count < quota;
  }

  private void startNextPass() {
    isNextPassScheduled = false;
    passStartCount = 0;
    passRefusalCount = 0;
    serveQueue();
  }

  private Throwable recordRefusal(long nowNanos) {
    passRefusalCount++;
    if (!isYielding || !admitsMostArrivals(nowNanos)) {
      startShedding(nowNanos);
    }
    if (passStartCount >= getPassQuota() && limit.allowsRequest()) {
      stormDetector.recordLoopRefusal(nowNanos);
    }
    return refusalCounter.countRefusal();
  }

  private boolean admitsMostArrivals(long nowNanos) {
    return admissions.getRate(nowNanos)
        >= (1 - MIN_YIELDING_REFUSED_SHARE) * arrivals.getRate(nowNanos);
  }

  private RequestPermit issuePermit(long nowNanos) {
    passStartCount++;
    if (isShedding(nowNanos)) {
      // The next arrival would otherwise find the quota exhausted, however late it comes.
      var _ = isWithinQuota(passStartCount, getPassQuota());
    }
    limit.recordStart();
    admissions.add(1, nowNanos);
    usualAdmissions.add(1, nowNanos);
    return () -> {
      long endNanos = scheduler.getNanoTime();
      limit.recordCompletion(nowNanos, endNanos);
      completions.add(1, endNanos);
      serveQueue();
    };
  }

  /** While shedding, the newest request starts first, since its client has waited least. */
  private void serveQueue() {
    if (isServingQueue || !hasWaitingRequests()) {
      return;
    }
    isServingQueue = true;
    long nowNanos = scheduler.getNanoTime();
    while (hasWaitingRequests() && canStart()) {
      WaitingRequest next =
          isShedding(nowNanos) ? waitingRequests.removeLast() : waitingRequests.remove();
      next.permit().complete(issuePermit(nowNanos));
    }
    while (hasWaitingRequests()
        && getLongestWaitNanos(nowNanos) > SHEDDING_WAIT_NANOS
        && (canRefuse(nowNanos) || isRefusalOverdue(nowNanos))) {
      waitingRequests.remove().permit().completeExceptionally(recordRefusal(nowNanos));
    }
    isServingQueue = false;
  }
}

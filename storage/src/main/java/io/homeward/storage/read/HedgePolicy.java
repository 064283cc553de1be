package io.homeward.storage.read;

import io.homeward.common.Scheduler;
import io.homeward.common.load.HedgeBudget;
import io.homeward.common.load.LatencyEstimator;
import java.time.Duration;

/**
 * Decides when to repeat a call elsewhere. A call to a node that has stopped is always repeated. A
 * call that is merely late may be waiting for a congested link or disk, which a repetition would
 * load further, so those hedges have a budget of a twentieth of all calls.
 */
final class HedgePolicy {
  /** Calls of one kind, for one region's bytes, take about equally long. */
  enum CallKind {
    LOCAL(Duration.ofMillis(50), Duration.ZERO),
    LOCAL_BACKGROUND(Duration.ofMillis(500), Duration.ofSeconds(5)),
    REMOTE_SMALL(Duration.ofMillis(600), Duration.ZERO),
    REMOTE(Duration.ofSeconds(1), Duration.ofSeconds(25)),
    REMOTE_BACKGROUND(Duration.ofSeconds(1), Duration.ofSeconds(45)),
    CACHE(Duration.ofMillis(300), Duration.ZERO);

    private final Duration minHedgeDelay;

    /** Until then, a call is late only if one that started after it has been answered. */
    private final Duration overdueDelay;

    CallKind(Duration minHedgeDelay, Duration overdueDelay) {
      this.minHedgeDelay = minHedgeDelay;
      this.overdueDelay = overdueDelay;
    }
  }

  private static final int LATENCY_FACTOR = 3;

  /** Copies home wait at their sources' pacers on purpose, and longest at the busiest source. */
  private static final Duration MAX_COPY_QUEUE_DELAY = Duration.ofSeconds(5);

  private final CallKind kind;
  private final SourceHealth health;
  private final LatencyEstimator latency;
  private final HedgeBudget budget =
      new HedgeBudget(/* callsPerHedge= */ 20, /* reserveCount= */ 8);
  private long latestAnsweredStartNanos;

  HedgePolicy(CallKind kind, SourceHealth health) {
    this.kind = kind;
    this.health = health;
    latency = new LatencyEstimator(Duration.ZERO, kind.minHedgeDelay, Duration.ZERO);
    latestAnsweredStartNanos = getScheduler().getNanoTime() - 1;
  }

  Scheduler getScheduler() {
    return health.getScheduler();
  }

  Duration getMinHedgeDelay() {
    return kind.minHedgeDelay;
  }

  void recordSuccess(long startNanos) {
    latency.addSample(getScheduler().getNanoTime() - startNanos);
    if (startNanos - latestAnsweredStartNanos > 0) {
      latestAnsweredStartNanos = startNanos;
    }
    budget.recordCall();
  }

  /** A hedge has overtaken the call to {@code nodeId}, so it was worth its cost. */
  void recordLostHedge(int nodeId) {
    health.penalizeNode(nodeId);
    budget.refundHedge();
  }

  /** Returns whether to repeat an unanswered call now. {@code nodeId} is 0 for several nodes. */
  boolean tryStartHedge(int nodeId, long startNanos) {
    long elapsedNanos = getScheduler().getNanoTime() - startNanos;
    if (elapsedNanos < kind.minHedgeDelay.toNanos()) {
      return false;
    }
    if (nodeId != 0 && health.probeIsStopped(nodeId)) {
      return true;
    }
    boolean isOvertaken = latestAnsweredStartNanos - startNanos >= 0;
    // A cache node hedges its own reads, so what matters is only whether it runs.
    if (kind == CallKind.CACHE
        || mayBeWaitingForPacer(nodeId, startNanos, elapsedNanos)
        || !budget.allowsHedge()
        || elapsedNanos < LATENCY_FACTOR * latency.getMeanNanos()
        || (!isOvertaken && elapsedNanos < kind.overdueDelay.toNanos())) {
      return false;
    }
    budget.recordHedge();
    return true;
  }

  /** The first check of a call sends a probe, which a running node answers before the second. */
  private boolean mayBeWaitingForPacer(int nodeId, long startNanos, long elapsedNanos) {
    return kind == CallKind.REMOTE_BACKGROUND
        && elapsedNanos < MAX_COPY_QUEUE_DELAY.toNanos()
        && (elapsedNanos < 2 * kind.minHedgeDelay.toNanos()
            || health.hasAnsweredProbeSince(nodeId, startNanos));
  }
}

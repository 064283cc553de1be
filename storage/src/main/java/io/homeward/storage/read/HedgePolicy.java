package io.homeward.storage.read;

import io.homeward.common.Scheduler;
import java.time.Duration;

/** Decides when to repeat a call elsewhere, from the latency of similar calls. */
final class HedgePolicy {
  /** Calls of one kind, for one region's bytes, take about equally long. */
  enum CallKind {
    LOCAL(Duration.ofMillis(50), Duration.ZERO),
    LOCAL_BACKGROUND(Duration.ofMillis(500), Duration.ofSeconds(5)),
    REMOTE_SMALL(Duration.ofMillis(600), Duration.ZERO),
    REMOTE(Duration.ofSeconds(1), Duration.ofSeconds(5)),
    REMOTE_BACKGROUND(Duration.ofSeconds(1), Duration.ofSeconds(20)),
    CACHE(Duration.ofMillis(300), Duration.ofSeconds(15)),
    CACHE_BACKGROUND(Duration.ofSeconds(1), Duration.ofSeconds(40));

    private final Duration minHedgeDelay;

    /**
     * Until then, a call is hedged only on evidence against its node. If all calls are late, the
     * link or disk is the cause, and a hedge would only add to its load.
     */
    private final Duration unconditionalHedgeDelay;

    CallKind(Duration minHedgeDelay, Duration unconditionalHedgeDelay) {
      this.minHedgeDelay = minHedgeDelay;
      this.unconditionalHedgeDelay = unconditionalHedgeDelay;
    }
  }

  private static final int LATENCY_FACTOR = 3;
  private static final int MAX_HEDGE_COUNT = 64;

  private final CallKind kind;
  private final SourceHealth health;
  private long smoothedLatencyNanos;
  private long latestAnsweredStartNanos;
  private int hedgeCount;

  HedgePolicy(CallKind kind, SourceHealth health) {
    this.kind = kind;
    this.health = health;
    latestAnsweredStartNanos = getScheduler().getNanoTime() - 1;
  }

  Scheduler getScheduler() {
    return health.getScheduler();
  }

  Duration getMinHedgeDelay() {
    return kind.minHedgeDelay;
  }

  void recordSuccess(long startNanos) {
    long latencyNanos = getScheduler().getNanoTime() - startNanos;
    smoothedLatencyNanos +=
        (latencyNanos - smoothedLatencyNanos) / (smoothedLatencyNanos == 0 ? 1 : 8);
    if (startNanos - latestAnsweredStartNanos > 0) {
      latestAnsweredStartNanos = startNanos;
    }
  }

  void recordLostHedge(int nodeId) {
    health.penalizeNode(nodeId);
  }

  /** Returns whether a call that is still unanswered should be repeated elsewhere. */
  boolean isLate(int nodeId, long startNanos) {
    long elapsedNanos = getScheduler().getNanoTime() - startNanos;
    if (elapsedNanos < kind.minHedgeDelay.toNanos()) {
      return false;
    }
    boolean isOverdue = elapsedNanos >= kind.unconditionalHedgeDelay.toNanos();
    if (kind == CallKind.CACHE || kind == CallKind.CACHE_BACKGROUND) {
      // A cache node hedges its own reads, so what matters is only whether it runs.
      health.probeNode(nodeId);
      return isOverdue || health.isSuspect(nodeId);
    }
    boolean isOvertaken = latestAnsweredStartNanos - startNanos >= 0;
    return health.isDown(nodeId)
        || (elapsedNanos >= LATENCY_FACTOR * smoothedLatencyNanos && (isOvertaken || isOverdue));
  }

  boolean tryStartHedge() {
    if (hedgeCount == MAX_HEDGE_COUNT) {
      return false;
    }
    hedgeCount++;
    return true;
  }

  void finishHedge() {
    hedgeCount--;
  }
}

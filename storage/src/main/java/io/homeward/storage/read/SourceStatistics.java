package io.homeward.storage.read;

import io.homeward.common.Scheduler;
import io.homeward.storage.StorageTopology;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** What one reader has learned about the nodes: which to ask first, and when to ask another. */
final class SourceStatistics {
  /** Calls of one kind take about equally long. */
  enum CallKind {
    LOCAL(Duration.ofMillis(50), Duration.ZERO),
    LOCAL_BACKGROUND(Duration.ofMillis(500), Duration.ofSeconds(5)),
    REMOTE_SMALL(Duration.ofMillis(600), Duration.ZERO),
    REMOTE(Duration.ofSeconds(1), Duration.ofSeconds(5)),
    REMOTE_BACKGROUND(Duration.ofSeconds(1), Duration.ofSeconds(20)),
    CACHE(Duration.ofMillis(250), Duration.ofSeconds(10)),
    CACHE_BACKGROUND(Duration.ofMillis(500), Duration.ofSeconds(40));

    final Duration minHedgeDelay;

    /**
     * Until then, a call is hedged only on evidence against its node. If all calls are late, the
     * link or disk is the cause, and a hedge would only add to its load.
     */
    final Duration unconditionalHedgeDelay;

    CallKind(Duration minHedgeDelay, Duration unconditionalHedgeDelay) {
      this.minHedgeDelay = minHedgeDelay;
      this.unconditionalHedgeDelay = unconditionalHedgeDelay;
    }
  }

  private static final Duration PENALTY_DURATION = Duration.ofSeconds(5);
  private static final int HEDGE_LATENCY_FACTOR = 3;
  private static final int MAX_HEDGE_COUNT = 64;

  private final Scheduler scheduler;
  private final StorageTopology topology;
  private final Map<Integer, Long> penaltyEndNanosByNode = new HashMap<>();
  private final long[] smoothedLatencyNanos = new long[CallKind.values().length];
  private final long[] latestAnsweredStartNanos = new long[CallKind.values().length];
  private int hedgeCount;

  SourceStatistics(Scheduler scheduler, StorageTopology topology) {
    this.scheduler = scheduler;
    this.topology = topology;
    Arrays.fill(latestAnsweredStartNanos, scheduler.getNanoTime());
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  /** Returns whether {@code nodeId} is down, or has recently failed or lost against a hedge. */
  boolean isSuspect(int nodeId) {
    Long penaltyEndNanos = penaltyEndNanosByNode.get(nodeId);
    return (penaltyEndNanos != null && penaltyEndNanos - scheduler.getNanoTime() > 0)
        || !topology.isLive(nodeId);
  }

  void penalizeNode(int nodeId) {
    penaltyEndNanosByNode.put(nodeId, scheduler.getNanoTime() + PENALTY_DURATION.toNanos());
  }

  void recordSuccess(CallKind kind, long startNanos) {
    int index = kind.ordinal();
    long latencyNanos = scheduler.getNanoTime() - startNanos;
    smoothedLatencyNanos[index] +=
        (latencyNanos - smoothedLatencyNanos[index]) / (smoothedLatencyNanos[index] == 0 ? 1 : 8);
    if (startNanos - latestAnsweredStartNanos[index] > 0) {
      latestAnsweredStartNanos[index] = startNanos;
    }
  }

  /** Returns whether a call that is still unanswered should be repeated elsewhere. */
  boolean isLate(CallKind kind, int nodeId, long startNanos) {
    long elapsedNanos = scheduler.getNanoTime() - startNanos;
    if (elapsedNanos < kind.minHedgeDelay.toNanos()) {
      return false;
    }
    // A cache node hedges its own reads, and its hits always overtake its misses.
    boolean isOvertaken =
        kind != CallKind.CACHE
            && kind != CallKind.CACHE_BACKGROUND
            && latestAnsweredStartNanos[kind.ordinal()] - startNanos >= 0;
    return isSuspect(nodeId)
        || (elapsedNanos >= HEDGE_LATENCY_FACTOR * smoothedLatencyNanos[kind.ordinal()]
            && (isOvertaken || elapsedNanos >= kind.unconditionalHedgeDelay.toNanos()));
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

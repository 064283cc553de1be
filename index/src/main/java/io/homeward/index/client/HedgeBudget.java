package io.homeward.index.client;

import java.time.Duration;

/**
 * Limits the hedges of one shard's requests. A node that still answers others is slow rather than
 * dead, and hedges add to its load, so only a tenth of its requests get one. Requests to a silent
 * node are always hedged.
 */
final class HedgeBudget {
  private static final long SILENCE_NANOS = Duration.ofMillis(200).toNanos();
  private static final int CALLS_PER_HEDGE = 10;
  private static final int MAX_CREDIT = 20 * CALLS_PER_HEDGE;

  private int credit = MAX_CREDIT;
  private int answeringNodeId;
  private long answeredNanos;

  void observeCall() {
    credit = Math.min(MAX_CREDIT, credit + 1);
  }

  void observeAnswer(int nodeId, long nowNanos) {
    answeringNodeId = nodeId;
    answeredNanos = nowNanos;
  }

  /** Returns whether a request that {@code nodeId} has not answered may be sent again now. */
  boolean tryHedge(int nodeId, long nowNanos) {
    if (nodeId != answeringNodeId || nowNanos - answeredNanos > SILENCE_NANOS) {
      return true;
    }
    if (credit < CALLS_PER_HEDGE) {
      return false;
    }
    credit -= CALLS_PER_HEDGE;
    return true;
  }
}

package io.homeward.gateway.session;

/**
 * Limits hedges to a tenth of all chunks, so that they cannot amplify an overload. The reserve
 * covers the chunks that are in flight when a node is paused.
 */
final class HedgeBudget {
  private static final int CHUNKS_PER_HEDGE = 10;
  private static final int MAX_CREDIT = 128 * CHUNKS_PER_HEDGE;

  private int credit = MAX_CREDIT;

  void recordChunk() {
    credit = Math.min(MAX_CREDIT, credit + 1);
  }

  boolean allowsHedge() {
    return credit >= CHUNKS_PER_HEDGE;
  }

  void recordHedge() {
    credit = Math.max(0, credit - CHUNKS_PER_HEDGE);
  }
}

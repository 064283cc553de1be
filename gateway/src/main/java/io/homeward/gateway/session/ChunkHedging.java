package io.homeward.gateway.session;

import io.homeward.common.load.HedgeBudget;
import io.homeward.common.load.LatencyEstimator;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.placement.NodeStatus;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/**
 * Decides when an append of one writer is late, and whether its chunk may then be sent again. See
 * journal/decisions/hedged-appends.md and nearby-traffic.md.
 */
final class ChunkHedging {
  /** After this time a chunk on a silent node gets its first hedge even if the budget is spent. */
  private static final long MAX_UNHEDGED_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  /** A large upload's chunk waits behind those before it, and is costly to send twice. */
  private static final int LARGE_HEDGE_DELAY_FACTOR = 3;

  /** At the rates of coded batches, a hedge of ordinary jitter costs as much time as it saves. */
  private static final int CODED_DELAY_FACTOR = 3;

  /** A chunk of this length has twice the least hedge delay, since its transfer takes longer. */
  private static final int DELAY_DOUBLING_BYTES = 1 << 20;

  /** An append that no other has overtaken more likely waits in this machine than for its nodes. */
  private static final int UNOVERTAKEN_DELAY_FACTOR = 4;

  /** A hedge would wait in a longer queue too, and delay all other chunks. */
  private static final long MAX_QUEUE_DELAY_NANOS = Duration.ofMillis(15).toNanos();

  /** A relayed append includes a round trip, and waits in the link's queue. */
  private static final Duration MIN_RELAYED_HEDGE_DELAY = Duration.ofSeconds(3);

  private final GatewayContext context;
  private final Duration minHedgeDelay;
  private final Map<ChunkKind, LatencyEstimator> latencies = new EnumMap<>(ChunkKind.class);
  private final LatencyEstimator relayedLatency = createEstimator(MIN_RELAYED_HEDGE_DELAY);

  /** One per kind, so that thumbnails earn no hedges of megabytes. */
  private final Map<ChunkKind, HedgeBudget> budgets = new EnumMap<>(ChunkKind.class);

  ChunkHedging(GatewayContext context, Duration minHedgeDelay) {
    this.context = context;
    this.minHedgeDelay = minHedgeDelay;
  }

  void recordChunk(Chunk chunk) {
    getBudget(chunk).recordCall();
  }

  void recordHedge(Chunk chunk) {
    getBudget(chunk).recordHedge();
  }

  void recordSync(Append append, long nowNanos) {
    getLatency(append).addSample(nowNanos - append.getSentNanos());
  }

  /** Returns when to look at a chunk's last {@code append} again, which is late if that is past. */
  long getDueNanos(Append append, long nowNanos) {
    long delayNanos = getDelayNanos(append);
    long waitedNanos = nowNanos - append.getSentNanos();
    // The answers that a stall has held back arrive in any order.
    boolean followsStall =
        append
            .getExtent()
            .getOutboundPath()
            .hasStalledUntil(append.getSentNanos(), nowNanos - delayNanos / 2);
    boolean awaitsEvidence =
        waitedNanos >= delayNanos
            && waitedNanos < UNOVERTAKEN_DELAY_FACTOR * delayNanos
            && append.getExtent().getRelay() == null
            && (followsStall || !isOvertaken(append));
    return awaitsEvidence ? nowNanos + delayNanos / 4 : append.getSentNanos() + delayNanos;
  }

  /** Returns whether a chunk whose last append is late may get another one now. */
  boolean allowsHedge(Chunk chunk, long nowNanos) {
    Append append = chunk.appends.getLast();
    if (getBudget(chunk).allowsHedge()
        && append.getExtent().getOutboundPath().getQueueDelayNanos(nowNanos)
            < MAX_QUEUE_DELAY_NANOS) {
      return true;
    }
    return chunk.appends.size() == 1
        && nowNanos - chunk.createdNanos >= MAX_UNHEDGED_WAIT_NANOS
        && !mayBeQueued(append, nowNanos);
  }

  /** Returns whether {@code append} may merely wait in a queue that advances. */
  private boolean mayBeQueued(Append append, long nowNanos) {
    OpenExtent extent = append.getExtent();
    NodeStatus relay = extent.getRelay();
    if (relay == null) {
      return !isOvertaken(append)
          && extent.getOutboundPath().getSilenceNanos(nowNanos) < MAX_UNHEDGED_WAIT_NANOS;
    }
    if (append.getChunk().kind != ChunkKind.COPY) {
      // RelayedChunks has already looked at the link's queue.
      return false;
    }
    // A relay queues the copies of all gateways, so only a probe tells whether it still works.
    relay.probeIfDue(context, nowNanos);
    return extent.hasOnlyNodes(NodeStatus::isLive);
  }

  private static boolean isOvertaken(Append append) {
    return append.getExtent().getOutboundPath().hasAnsweredSendSince(append.getSentNanos());
  }

  private long getDelayNanos(Append append) {
    Chunk chunk = append.getChunk();
    ChunkKind kind = getKind(append);
    long minDelayNanos = getMinDelay(kind).toNanos();
    long delayNanos =
        Math.max(
            getLatency(append).getHedgeDelayNanos(),
            minDelayNanos + minDelayNanos * chunk.length / DELAY_DOUBLING_BYTES);
    return delayNanos
        * chunk.appends.size()
        * (kind == ChunkKind.SMALL_CODED ? CODED_DELAY_FACTOR : 1);
  }

  private Duration getMinDelay(ChunkKind kind) {
    return minHedgeDelay.multipliedBy(kind.isSmall() ? 1 : LARGE_HEDGE_DELAY_FACTOR);
  }

  private static ChunkKind getKind(Append append) {
    ChunkKind kind = append.getChunk().kind;
    return kind == ChunkKind.SMALL ? append.getExtent().getKind() : kind;
  }

  private LatencyEstimator getLatency(Append append) {
    if (!append.getExtent().getLocation().getRegion().equals(context.region())) {
      return relayedLatency;
    }
    return latencies.computeIfAbsent(getKind(append), kind -> createEstimator(getMinDelay(kind)));
  }

  /** The reserve covers the chunks on a paused node. That of copies would cover whole objects. */
  private HedgeBudget getBudget(Chunk chunk) {
    return budgets.computeIfAbsent(
        chunk.kind,
        kind ->
            new HedgeBudget(
                /* callsPerHedge= */ 10, /* reserveCount= */ kind == ChunkKind.COPY ? 4 : 128));
  }

  private static LatencyEstimator createEstimator(Duration minDelay) {
    return new LatencyEstimator(Duration.ZERO, minDelay, Duration.ZERO);
  }
}

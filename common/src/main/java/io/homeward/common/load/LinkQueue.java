package io.homeward.common.load;

import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Limits the bytes that one node has in flight on one link between regions. Bytes that have been
 * sent or requested cannot be cancelled, so the excess waits here. Thread-safe.
 *
 * <p>As in FAST TCP, a flow's window is what it has completed in the last second, plus a constant.
 * The window doubles every round trip until transfers take a second. On a saturated link every flow
 * then keeps that constant queued, which gives all flows of all nodes equal rates.
 */
public final class LinkQueue {
  /** The longest time that a transfer should wait. Clients time out after 60 s. */
  public static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(40);

  /** No round trip takes this long, so a transfer that does has met congestion. */
  public static final Duration TARGET_LATENCY = Duration.ofSeconds(1);

  /** At this latency no request is admitted, whatever its flow's share. */
  public static final Duration MAX_LATENCY = Duration.ofSeconds(20);

  private static final long MIN_WINDOW_BYTES = 512 << 10;

  private static final long CONGESTION_HOLD_NANOS = Duration.ofSeconds(5).toNanos();

  // A flow is backlogged after MAX_BACKLOG_NANOS, or after TARGET_LATENCY if its queue needs
  // MAX_DRAIN_SECONDS. A flow with fewer requests than these counts is below its share.
  private static final long MAX_BACKLOG_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MAX_DRAIN_SECONDS = 3;
  private static final int MIN_LARGE_REQUEST_COUNT = 3;
  private static final int MIN_SMALL_REQUEST_COUNT = 32;

  /** A flow's rate over one second varies too much to predict a long wait. */
  private static final Duration DRAIN_RATE_PERIOD = Duration.ofSeconds(10);

  private static final class Flow {
    final SequencedSet<Transfer> waitingTransfers = new LinkedHashSet<>();
    final SequencedSet<Transfer> runningTransfers = new LinkedHashSet<>();
    final DecayingSum completedBytes = new DecayingSum(TARGET_LATENCY);
    long waitingBytes;
    long runningBytes;

    /** Of the latest completed transfer, including its time in the queue. */
    long lastDelayNanos;

    /** What has completed since {@link #busyStartNanos}, when the flow last had no transfer. */
    DecayingSum drainedBytes = new DecayingSum(DRAIN_RATE_PERIOD);

    long busyStartNanos;

    /** One window counts as drained, or a burst would seem endless until its first completion. */
    double estimateWaitSeconds(long nowNanos) {
      double weightedSeconds =
          DRAIN_RATE_PERIOD.toSeconds()
              * -Math.expm1((busyStartNanos - nowNanos) / (double) DRAIN_RATE_PERIOD.toNanos());
      return weightedSeconds * waitingBytes / (drainedBytes.getValue(nowNanos) + MIN_WINDOW_BYTES);
    }
  }

  /** Bytes of one flow, from {@link #addTransfer} until they end. Use it on its scheduler. */
  public final class Transfer {
    private final Flow flow;
    private final long byteCount;
    private final Scheduler scheduler;
    private final Runnable onStart;
    private final long addedNanos;
    private long startNanos;
    private boolean hasEnded;

    private Transfer(Flow flow, long byteCount, Scheduler scheduler, Runnable onStart) {
      this.flow = flow;
      this.byteCount = byteCount;
      this.scheduler = scheduler;
      this.onStart = onStart;
      addedNanos = scheduler.getNanoTime();
    }

    /** Ends a transfer whose successful attempt began at {@code sentNanos}. */
    public void recordCompletion(long sentNanos) {
      if (!hasEnded) {
        measureTransfer(this, sentNanos);
        release();
      }
    }

    /** Ends a transfer that waits or has failed. Has no effect on one that has ended. */
    public void release() {
      if (!hasEnded) {
        hasEnded = true;
        notifyStarted(removeTransfer(this));
      }
    }
  }

  private final long initialWindowBytes;
  private final Map<FlowId, Flow> flows = new HashMap<>();
  private final SequencedSet<Transfer> runningTransfers = new LinkedHashSet<>();
  private final DecayingSum completedBytes = new DecayingSum(TARGET_LATENCY);
  private long runningBytes;
  private long lastSlowCompletionNanos;
  private long lastFastSentNanos;
  private boolean hasSlowCompletion;
  private boolean hasFastCompletion;

  /**
   * The flows together may exceed their windows by {@code initialWindowBytes} without congestion.
   */
  public LinkQueue(long initialWindowBytes) {
    this.initialWindowBytes = initialWindowBytes;
  }

  /**
   * Queues {@code byteCount} bytes. A later task of {@code scheduler} runs {@code onStart} when
   * they may be sent, unless the transfer has ended by then.
   */
  public Transfer addTransfer(
      FlowId flowId, long byteCount, Scheduler scheduler, Runnable onStart) {
    Transfer transfer;
    List<Transfer> started;
    synchronized (this) {
      Flow flow = getFlow(flowId, scheduler.getNanoTime());
      transfer = new Transfer(flow, byteCount, scheduler, onStart);
      if (flow.runningTransfers.isEmpty()) {
        flow.drainedBytes = new DecayingSum(DRAIN_RATE_PERIOD);
        flow.busyStartNanos = transfer.addedNanos;
      }
      flow.waitingTransfers.add(transfer);
      flow.waitingBytes += byteCount;
      started = startTransfers(flow, transfer.addedNanos);
    }
    notifyStarted(started);
    return transfer;
  }

  /**
   * Returns whether to refuse a new request of {@code flowId}, which has {@code requestCount}
   * others at the request's gateway.
   */
  public synchronized boolean isBacklogged(FlowId flowId, int requestCount, long nowNanos) {
    boolean isSlow = hasRecentSlowCompletion(nowNanos);
    if (isStalled(nowNanos)) {
      return true;
    }
    Flow flow = flows.get(flowId);
    int minRequestCount = flowId.isSmall() ? MIN_SMALL_REQUEST_COUNT : MIN_LARGE_REQUEST_COUNT;
    if (flow == null || requestCount < minRequestCount) {
      return false;
    }
    // Transfers start in their order of arrival, and none waits unless another runs.
    long delayNanos =
        flow.runningTransfers.isEmpty()
            ? 0
            : nowNanos - flow.runningTransfers.getFirst().addedNanos;
    // Without a slow completion or a queue, a delay is that of a stopped node and not of the link.
    if ((isSlow || flow.waitingBytes > 0)
        && Math.max(delayNanos, isSlow ? flow.lastDelayNanos : 0) >= MAX_BACKLOG_NANOS) {
      return true;
    }
    return delayNanos >= TARGET_LATENCY.toNanos()
        && flow.waitingBytes > MAX_DRAIN_SECONDS * flow.completedBytes.getRate(nowNanos);
  }

  /**
   * Like {@link #isBacklogged(FlowId, int, long)}, but a backlog that a new request would pass in
   * less than {@code toleratedWait} does not count.
   */
  public synchronized boolean isBacklogged(
      FlowId flowId, int requestCount, Duration toleratedWait, long nowNanos) {
    Flow flow = flows.get(flowId);
    return isBacklogged(flowId, requestCount, nowNanos)
        && (flow == null
            || isStalled(nowNanos)
            || flow.estimateWaitSeconds(nowNanos) >= toleratedWait.toSeconds());
  }

  /** Returns whether a transfer has recently taken longer than {@link #TARGET_LATENCY}. */
  public synchronized boolean hasRecentSlowCompletion(long nowNanos) {
    return hasSlowCompletion && nowNanos - lastSlowCompletionNanos < CONGESTION_HOLD_NANOS;
  }

  /** Returns whether bytes that were sent after {@code sentNanos} have met no congestion. */
  public synchronized boolean hasFastCompletionSince(long sentNanos) {
    return hasFastCompletion && lastFastSentNanos - sentNanos > 0;
  }

  private boolean isStalled(long nowNanos) {
    return hasRecentSlowCompletion(nowNanos)
        && getLongestLatencyNanos(nowNanos) > MAX_LATENCY.toNanos();
  }

  private Flow getFlow(FlowId flowId, long nowNanos) {
    if (!flows.containsKey(flowId)) {
      flows
          .values()
          .removeIf(
              flow ->
                  flow.runningTransfers.isEmpty() && flow.completedBytes.getValue(nowNanos) < 1);
    }
    return flows.computeIfAbsent(flowId, _ -> new Flow());
  }

  private synchronized void measureTransfer(Transfer transfer, long sentNanos) {
    long nowNanos = transfer.scheduler.getNanoTime();
    transfer.flow.lastDelayNanos = nowNanos - transfer.addedNanos;
    transfer.flow.drainedBytes.add((double) transfer.byteCount, nowNanos);
    transfer.flow.completedBytes.add((double) transfer.byteCount, nowNanos);
    completedBytes.add((double) transfer.byteCount, nowNanos);
    if (nowNanos - sentNanos > TARGET_LATENCY.toNanos()) {
      hasSlowCompletion = true;
      lastSlowCompletionNanos = nowNanos;
    } else if (!hasFastCompletionSince(sentNanos)) {
      hasFastCompletion = true;
      lastFastSentNanos = sentNanos;
    }
  }

  /** Returns the transfers that start in place of {@code transfer}. */
  private synchronized List<Transfer> removeTransfer(Transfer transfer) {
    Flow flow = transfer.flow;
    if (flow.waitingTransfers.remove(transfer)) {
      flow.waitingBytes -= transfer.byteCount;
      return List.of();
    }
    flow.runningTransfers.remove(transfer);
    flow.runningBytes -= transfer.byteCount;
    runningTransfers.remove(transfer);
    runningBytes -= transfer.byteCount;
    return startTransfers(flow, transfer.scheduler.getNanoTime());
  }

  private List<Transfer> startTransfers(Flow flow, long nowNanos) {
    List<Transfer> started = new ArrayList<>();
    while (!flow.waitingTransfers.isEmpty() && isWindowOpen(flow, nowNanos)) {
      Transfer transfer = flow.waitingTransfers.removeFirst();
      transfer.startNanos = nowNanos;
      flow.waitingBytes -= transfer.byteCount;
      flow.runningTransfers.add(transfer);
      flow.runningBytes += transfer.byteCount;
      runningTransfers.add(transfer);
      runningBytes += transfer.byteCount;
      started.add(transfer);
    }
    return started;
  }

  private boolean isWindowOpen(Flow flow, long nowNanos) {
    if (flow.runningBytes <= flow.completedBytes.getValue(nowNanos) + MIN_WINDOW_BYTES) {
      return true;
    }
    return runningBytes < completedBytes.getValue(nowNanos) + initialWindowBytes
        && !hasRecentSlowCompletion(nowNanos)
        && getLongestLatencyNanos(nowNanos) <= TARGET_LATENCY.toNanos();
  }

  private long getLongestLatencyNanos(long nowNanos) {
    return runningTransfers.isEmpty() ? 0 : nowNanos - runningTransfers.getFirst().startNanos;
  }

  private static void notifyStarted(List<Transfer> transfers) {
    for (Transfer transfer : transfers) {
      transfer.scheduler.execute(
          () -> {
            if (!transfer.hasEnded) {
              transfer.onStart.run();
            }
          });
    }
  }
}

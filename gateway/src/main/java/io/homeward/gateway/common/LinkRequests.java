package io.homeward.gateway.common;

import io.homeward.common.load.FlowId;
import io.homeward.common.load.LinkQueue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;

/**
 * Counts a node's requests whose bytes cross a link in one direction. Thread-safe.
 *
 * <p>A request that completes on a congested link leaves a <i>credit</i>, with which the next one
 * of its flow is admitted in any case. A client with a fixed number of connections keeps a {@link
 * LinkQueue} backlogged without adding to the backlog, and would fail if it were refused.
 */
public final class LinkRequests {
  private static final long CREDIT_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

  /** Cached bytes arrive sooner. They free no capacity of a link, and so leave no credit. */
  private static final long MIN_CREDITED_DELAY_NANOS = LinkQueue.TARGET_LATENCY.toNanos() / 2;

  private record Credit(FlowId flowId, long createdNanos) {}

  /** One request, from its arrival until it is closed. Use it on the request's scheduler. */
  public final class Request {
    private final FlowId flowId;
    private final int otherRequestCount;
    private final boolean hasCredit;
    private final FlowDemand demand;

    private long totalDelayNanos;
    private long longestDelayNanos;
    private boolean isClosed;

    private Request(FlowId flowId, long nowNanos) {
      this.flowId = flowId;
      demand = demandsByFlow.computeIfAbsent(flowId, _ -> new FlowDemand(nowNanos));
      otherRequestCount = demand.getRequestCount();
      demand.addRequest();
      hasCredit = tryTakeCredit(flowId, nowNanos);
    }

    /** See {@link FlowDemand}. */
    public Duration selectToleratedWait(int contentHash, long nowNanos) {
      synchronized (LinkRequests.this) {
        return demand.selectToleratedWait(contentHash, nowNanos);
      }
    }

    public void recordRefusal(int contentHash) {
      synchronized (LinkRequests.this) {
        demand.recordRefusal(contentHash);
      }
    }

    public void recordAdmission() {
      synchronized (LinkRequests.this) {
        demand.recordAdmission();
      }
    }

    /** Records that bytes have taken longer than {@link LinkQueue#TARGET_LATENCY}. */
    public void recordSlowRead(long nowNanos) {
      synchronized (LinkRequests.this) {
        demand.recordSlowRead(nowNanos);
      }
    }

    /** Records that the client has disconnected while the request waited for the link. */
    public void recordAbandonment(long nowNanos) {
      synchronized (LinkRequests.this) {
        demand.recordAbandonment(nowNanos);
      }
    }

    /** Returns how many requests of the flow were open when this one arrived. */
    public int getOtherRequestCount() {
      return otherRequestCount;
    }

    public boolean hasCredit() {
      return hasCredit;
    }

    /** Records one wait for bytes to cross the link. */
    public void recordDelay(long delayNanos) {
      totalDelayNanos += delayNanos;
      longestDelayNanos = Math.max(longestDelayNanos, delayNanos);
    }

    /** Call it once, when the client is about to get its last byte or its answer. */
    public void recordSuccess(long nowNanos) {
      if ((hasCredit || totalDelayNanos > MIN_CREDITED_DELAY_NANOS)
          && longestDelayNanos <= LinkQueue.MAX_LATENCY.toNanos()) {
        addCredit(new Credit(flowId, nowNanos));
      }
    }

    /** A second call has no effect. */
    public void close() {
      if (!isClosed) {
        isClosed = true;
        removeRequest(flowId, demand);
      }
    }
  }

  private final Map<FlowId, FlowDemand> demandsByFlow = new HashMap<>();
  private final Deque<Credit> credits = new ArrayDeque<>();

  public synchronized Request openRequest(FlowId flowId, long nowNanos) {
    return new Request(flowId, nowNanos);
  }

  private synchronized void removeRequest(FlowId flowId, FlowDemand demand) {
    demand.removeRequest();
    if (demand.getRequestCount() == 0) {
      demandsByFlow.remove(flowId);
    }
  }

  private synchronized void addCredit(Credit credit) {
    credits.add(credit);
  }

  private boolean tryTakeCredit(FlowId flowId, long nowNanos) {
    for (Iterator<Credit> iterator = credits.iterator(); iterator.hasNext(); ) {
      Credit credit = iterator.next();
      if (nowNanos - credit.createdNanos() > CREDIT_LIFETIME_NANOS) {
        iterator.remove();
      } else if (credit.flowId().equals(flowId)) {
        iterator.remove();
        return true;
      }
    }
    return false;
  }
}

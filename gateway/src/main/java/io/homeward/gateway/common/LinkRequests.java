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
    private long totalDelayNanos;
    private long longestDelayNanos;
    private boolean isClosed;

    private Request(FlowId flowId, int otherRequestCount, boolean hasCredit) {
      this.flowId = flowId;
      this.otherRequestCount = otherRequestCount;
      this.hasCredit = hasCredit;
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
        removeRequest(flowId);
      }
    }
  }

  private final Map<FlowId, Integer> requestCountsByFlow = new HashMap<>();
  private final Deque<Credit> credits = new ArrayDeque<>();

  public synchronized Request openRequest(FlowId flowId, long nowNanos) {
    int requestCount = requestCountsByFlow.merge(flowId, 1, Integer::sum);
    return new Request(flowId, requestCount - 1, tryTakeCredit(flowId, nowNanos));
  }

  private synchronized void removeRequest(FlowId flowId) {
    requestCountsByFlow.computeIfPresent(flowId, (_, count) -> count == 1 ? null : count - 1);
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

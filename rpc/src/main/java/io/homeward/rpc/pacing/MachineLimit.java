package io.homeward.rpc.pacing;

import io.homeward.protocol.rpc.ShareResponse;
import java.time.Duration;

/**
 * Limits a node whose own queue stays longer than the link's, as under a cap on its machine. Until
 * that happens, and once the limit has had no effect for a while, the node is not limited.
 */
final class MachineLimit {
  private static final double ENGAGING_QUEUE_SECONDS = 0.01;

  /** A burst, or a queue that the coordinator empties, is over sooner. */
  private static final long ENGAGING_NANOS = Duration.ofMillis(500).toNanos();

  private static final long RELEASE_NANOS = Duration.ofSeconds(4).toNanos();

  /** The link's queue comes from other probes, which are a little older or newer. */
  private static final double LINK_QUEUE_MARGIN = 1.5;

  /** A node that sends less of an equal share is unlikely to have filled a queue by itself. */
  private static final double MIN_SHARE_FRACTION = 0.3;

  private final TrafficHistory history;
  private final RateController controller;
  private boolean isEngaged;

  /** When the current value of {@link #isEngaged} was last justified. */
  private long confirmedNanos;

  MachineLimit(long nowNanos) {
    history = new TrafficHistory(nowNanos);
    controller = new RateController(history);
    confirmedNanos = nowNanos;
  }

  void recordTraffic(
      long sentBytes, long resentBytes, double demand, long startNanos, long nowNanos) {
    history.recordTraffic(sentBytes, resentBytes, startNanos, nowNanos);
    if (isEngaged) {
      history.recordAllowance(controller.getBytesPerSecond(nowNanos), demand, startNanos, nowNanos);
    }
  }

  void recordQueue(QueueSample own, ShareResponse link, long nowNanos) {
    double excessSeconds =
        Math.max(0, own.queueSeconds() - LINK_QUEUE_MARGIN * link.getQueueSeconds());
    boolean isNeeded;
    if (isEngaged) {
      isNeeded =
          link.getBulkBytesPerSecond() + link.getReadBytesPerSecond()
              > (1 - TrafficHistory.OVERLOAD_FRACTION) * controller.getBytesPerSecond(nowNanos);
    } else {
      double sentRate = history.getSentRate(own.sentNanos() - ENGAGING_NANOS, own.sentNanos());
      controller.resetCapacity(sentRate);
      isNeeded =
          sentRate * link.getSenderCount() > MIN_SHARE_FRACTION * link.getLinkBytesPerSecond()
              && (excessSeconds > ENGAGING_QUEUE_SECONDS
                  || (controller.isLossy() && !link.getIsLossy()));
    }
    if (isNeeded == isEngaged
        || nowNanos - confirmedNanos > (isEngaged ? RELEASE_NANOS : ENGAGING_NANOS)) {
      isEngaged = isNeeded;
      confirmedNanos = nowNanos;
    }
    controller.recordQueue(new QueueSample(own.sentNanos(), excessSeconds), nowNanos);
  }

  double getBytesPerSecond(long nowNanos) {
    return isEngaged ? controller.getBytesPerSecond(nowNanos) : Double.POSITIVE_INFINITY;
  }
}

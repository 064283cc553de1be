package io.homeward.rpc.pacing;

import io.homeward.protocol.rpc.ShareResponse;
import java.time.Duration;

/**
 * Limits a node whose own queue is longer than the link's, as under a cap on its machine. Until
 * that happens, and once it has stopped for a while, the node is not limited.
 */
final class MachineLimit {
  private static final double ENGAGING_QUEUE_SECONDS = 0.01;
  private static final long RELEASE_NANOS = Duration.ofSeconds(4).toNanos();

  /** The link's queue comes from other probes, which are a little older or newer. */
  private static final double LINK_QUEUE_MARGIN = 1.5;

  /** A node that sends less of an equal share is unlikely to have filled a queue by itself. */
  private static final double MIN_SHARE_FRACTION = 0.3;

  private static final long RATE_WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  private final TrafficHistory history;
  private final RateController controller;
  private boolean isEngaged;
  private long congestedNanos;

  MachineLimit(long nowNanos) {
    history = new TrafficHistory(nowNanos);
    controller = new RateController(0, history);
  }

  void recordTraffic(
      long sentBytes, long resentBytes, double demand, long startNanos, long nowNanos) {
    history.recordTraffic(sentBytes, resentBytes, startNanos, nowNanos);
    isEngaged &= nowNanos - congestedNanos < RELEASE_NANOS;
    if (isEngaged) {
      history.recordAllowance(controller.getBytesPerSecond(nowNanos), demand, startNanos, nowNanos);
    }
  }

  void recordQueue(QueueSample own, ShareResponse link, long nowNanos) {
    double excessSeconds =
        Math.max(0, own.queueSeconds() - LINK_QUEUE_MARGIN * link.getQueueSeconds());
    if (!isEngaged) {
      double sentRate = history.getSentRate(own.sentNanos() - RATE_WINDOW_NANOS, own.sentNanos());
      controller.resetCapacity(sentRate);
      isEngaged =
          sentRate * link.getSenderCount() > MIN_SHARE_FRACTION * link.getLinkBytesPerSecond()
              && (excessSeconds > ENGAGING_QUEUE_SECONDS || controller.isLossy());
    }
    controller.recordQueue(new QueueSample(own.sentNanos(), excessSeconds), nowNanos);
    if (controller.isCongested()) {
      congestedNanos = nowNanos;
    }
  }

  double getBytesPerSecond(long nowNanos) {
    return isEngaged ? controller.getBytesPerSecond(nowNanos) : Double.POSITIVE_INFINITY;
  }
}

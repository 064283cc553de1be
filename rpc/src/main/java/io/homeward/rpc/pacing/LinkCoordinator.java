package io.homeward.rpc.pacing;

import static io.homeward.rpc.pacing.TrafficHistory.REPORT_DELAY_NANOS;

import io.homeward.common.Scheduler;
import io.homeward.protocol.rpc.ShareRequest;
import io.homeward.protocol.rpc.ShareResponse;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Divides one link's rate fairly among a region's senders. The rate comes from a {@link
 * RateController}, fed with the queue that the median byte meets, so neither one stalled node nor
 * one machine's own queue can lower it.
 */
final class LinkCoordinator {
  /** Reads go first, but under contention get only this share. */
  static final double READ_SHARE = 1.0 / 6;

  private static final long UPDATE_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** Senders on busy CPUs miss turns. If they use less of their rates, they are given more. */
  private static final double MIN_USED_FRACTION = 0.91;

  private static final double MAX_OVERBOOKING = 1.5;
  private static final double OVERBOOKING_SECONDS = 1;

  private final Scheduler scheduler;
  private final OptionalLong fixedBitsPerSecond;
  private final TrafficHistory history;
  private final RateController controller;
  private final SenderTable senders;
  private final ShareDelay shareDelay = new ShareDelay();
  private double queueSeconds;
  private double bytesPerSecond;
  private double overbooking = 1;
  private long updatedNanos;

  LinkCoordinator(long knownBytesPerSecond, OptionalLong fixedBitsPerSecond, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.fixedBitsPerSecond = fixedBitsPerSecond;
    updatedNanos = scheduler.getNanoTime() - UPDATE_INTERVAL_NANOS;
    history = new TrafficHistory(updatedNanos);
    controller = new RateController((double) knownBytesPerSecond, history);
    senders = new SenderTable(updatedNanos);
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  ShareResponse assignShare(int nodeId, ShareRequest request) {
    long nowNanos = scheduler.getNanoTime();
    long createdNanos = senders.recordReport(nodeId, request, nowNanos);
    history.recordTraffic(
        request.getSentBytes(),
        request.getResentBytes(),
        createdNanos - request.getIntervalNanos(),
        createdNanos);
    // After a stall, the reports that have waited are all recorded first.
    if (createdNanos - updatedNanos >= UPDATE_INTERVAL_NANOS
        && nowNanos - createdNanos < REPORT_DELAY_NANOS) {
      updateRate(nowNanos);
    }
    double budget = bytesPerSecond * overbooking;
    double readBudget =
        Math.max(budget * READ_SHARE, budget - senders.collect(ShareRequest::getBulkDemand).sum());
    double readLevel =
        FairShare.computeLevel(readBudget, senders.collect(ShareRequest::getReadDemand));
    double readRate =
        senders.collect(each -> Math.min(readLevel, (double) each.getReadDemand())).sum();
    double bulkBudget = Math.max(0, budget - readRate);
    double bulkShare =
        FairShare.computeLevel(
            1, senders.collect(each -> each.getBulkDemand() / Math.max(1, bulkBudget)));
    double bulkLevel = bulkBudget * shareDelay.limitShare(bulkShare, nowNanos);
    return ShareResponse.newBuilder()
        .setReadBytesPerSecond(Math.min((long) readLevel, request.getReadDemand()))
        .setBulkBytesPerSecond(Math.min((long) bulkLevel, request.getBulkDemand()))
        .setLinkBytesPerSecond(
            (long) (fixedBitsPerSecond.isPresent() ? bytesPerSecond : controller.getCapacity()))
        .setSenderCount(senders.getSenderCount())
        .setQueueSeconds(queueSeconds)
        .setIsLossy(controller.isLossy())
        .build();
  }

  private void updateRate(long nowNanos) {
    if (fixedBitsPerSecond.isPresent()) {
      bytesPerSecond = fixedBitsPerSecond.getAsLong() / 8.0;
      return;
    }
    double sentRate =
        history.getSentRate(nowNanos - 2 * REPORT_DELAY_NANOS, nowNanos - REPORT_DELAY_NANOS);
    double demand =
        senders.collect(each -> (double) (each.getReadDemand() + each.getBulkDemand())).sum();
    boolean isBacklogged = demand > bytesPerSecond * overbooking && bytesPerSecond > 0;
    double shortfall =
        isBacklogged ? MIN_USED_FRACTION - sentRate / bytesPerSecond : 1 - overbooking;
    double seconds = Math.min(nowNanos - updatedNanos, REPORT_DELAY_NANOS) / 1e9;
    overbooking =
        Math.clamp(overbooking + shortfall * seconds / OVERBOOKING_SECONDS, 1, MAX_OVERBOOKING);
    shareDelay.recordQueues(senders.summarizeQueues(), seconds);
    history.recordAllowance(bytesPerSecond, demand, updatedNanos, nowNanos);
    updatedNanos = nowNanos;
    senders
        .findMedianQueue()
        .ifPresent(
            sample -> {
              queueSeconds = sample.queueSeconds();
              controller.recordQueue(sample, nowNanos);
            });
    bytesPerSecond = controller.getBytesPerSecond(nowNanos);
  }
}

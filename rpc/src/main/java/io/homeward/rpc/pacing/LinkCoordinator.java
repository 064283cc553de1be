package io.homeward.rpc.pacing;

import static io.homeward.rpc.pacing.TrafficHistory.REPORT_DELAY_NANOS;

import io.homeward.common.Scheduler;
import io.homeward.protocol.rpc.ShareRequest;
import io.homeward.protocol.rpc.ShareResponse;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Divides one link's rate fairly among a region's senders. The rate comes from a {@link
 * RateController}, fed with a quantile of the senders' queues, so neither one stalled node nor one
 * machine's own queue can lower it.
 */
final class LinkCoordinator {
  /** Calls go before all transfers, but leave them the rest of this share. */
  private static final double CALL_SHARE = 0.75;

  /**
   * Calls are not limited on a link that has had no queue for this long, whose capacity may be far
   * above the measured one. Probes cause a queue much more often on a full link.
   */
  private static final long CALL_LIMIT_NANOS = Duration.ofSeconds(10).toNanos();

  static final long UNLIMITED_BYTES_PER_SECOND = 1L << 36;

  /** Reads go first, but under contention get only this share. */
  static final double READ_SHARE = 1.0 / 6;

  /** Other regions' copies go last. This share keeps them moving while their own link is cut. */
  static final double FORWARDED_SHARE = 0.05;

  /** The rate of an unknown link, for every five senders. */
  static final long INITIAL_BYTES_PER_SECOND = 6_250_000;

  private static final long UPDATE_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** Senders on busy CPUs miss turns. If they use less of their rates, they are given more. */
  private static final double MAX_OVERBOOKING = 1.5;

  private static final double MIN_OVERBOOKING = 0.9;

  /**
   * A larger shortfall or excess is mostly a pause, or a change of rate, and needs no correction.
   */
  private static final double MAX_SHORTFALL = 0.15;

  /** A link that limits each machine expects it to send this much more than it has. */
  private static final double DEMAND_MARGIN = 1.1;

  /** One queue looks unequal for less time, when it forms or ends between the senders' probes. */
  private static final long MIN_UNEQUAL_QUEUES_NANOS = Duration.ofMillis(200).toNanos();

  private static final long UNEQUAL_QUEUES_RETENTION_NANOS = Duration.ofMinutes(1).toNanos();

  private final Scheduler scheduler;
  private final OptionalLong fixedBitsPerSecond;
  private final TrafficHistory history;
  private final RateController controller;
  private final SenderTable senders;
  private double grantedRate;
  private double queueSeconds;
  private double bytesPerSecond;
  private double overbooking = 1;
  private long updatedNanos;
  private long congestedNanos;
  private long equalQueuesNanos;

  /** When the senders' queues had last been unequal for {@link #MIN_UNEQUAL_QUEUES_NANOS}. */
  private long unequalQueuesNanos;

  LinkCoordinator(long knownBytesPerSecond, OptionalLong fixedBitsPerSecond, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.fixedBitsPerSecond = fixedBitsPerSecond;
    updatedNanos = scheduler.getNanoTime() - UPDATE_INTERVAL_NANOS;
    congestedNanos = updatedNanos - CALL_LIMIT_NANOS;
    equalQueuesNanos = updatedNanos;
    unequalQueuesNanos = updatedNanos - UNEQUAL_QUEUES_RETENTION_NANOS;
    history = new TrafficHistory(updatedNanos);
    controller = new RateController(history);
    if (knownBytesPerSecond != INITIAL_BYTES_PER_SECOND) {
      controller.resetCapacity((double) knownBytesPerSecond);
    }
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
    double callLevel = computeCallLevel(bytesPerSecond * overbooking);
    double callRate =
        senders.collect(each -> Math.min(callLevel, (double) each.getCallDemand())).sum();
    double transferBudget = Math.max(0, bytesPerSecond * overbooking - callRate);
    double forwardedLevel = computeForwardedLevel(transferBudget);
    double forwardedRate =
        senders.collect(each -> Math.min(forwardedLevel, (double) each.getForwardedDemand())).sum();
    double budget = Math.max(0, transferBudget - forwardedRate);
    double readBudget =
        Math.max(budget * READ_SHARE, budget - senders.collect(ShareRequest::getBulkDemand).sum());
    double readLevel =
        FairShare.computeLevel(readBudget, senders.collect(ShareRequest::getReadDemand));
    double readRate =
        senders.collect(each -> Math.min(readLevel, (double) each.getReadDemand())).sum();
    double bulkBudget = Math.max(0, budget - readRate);
    double bulkLevel =
        Math.min(
            FairShare.computeLevel(bulkBudget, senders.collect(ShareRequest::getBulkDemand)),
            hasQueuesPerMachine(nowNanos)
                ? overbooking * getMachineShare()
                : Double.POSITIVE_INFINITY);
    grantedRate =
        callRate
            + forwardedRate
            + readRate
            + senders.collect(each -> Math.min(bulkLevel, (double) each.getBulkDemand())).sum();
    controller.setLacksBackpressure(callRate > grantedRate / 2);
    ShareResponse.Builder response = ShareResponse.newBuilder();
    if (request.hasCallDemand()) {
      boolean isLimited =
          fixedBitsPerSecond.isPresent() || nowNanos - congestedNanos < CALL_LIMIT_NANOS;
      response.setCallBytesPerSecond(isLimited ? (long) callLevel : UNLIMITED_BYTES_PER_SECOND);
    }
    return response
        .setReadBytesPerSecond(Math.min((long) readLevel, request.getReadDemand()))
        .setBulkBytesPerSecond(Math.min((long) bulkLevel, request.getBulkDemand()))
        .setForwardedBytesPerSecond(Math.min((long) forwardedLevel, request.getForwardedDemand()))
        .setLinkBytesPerSecond(
            (long) (fixedBitsPerSecond.isPresent() ? bytesPerSecond : controller.getCapacity()))
        .setSenderCount(senders.getSenderCount())
        .setQueueSeconds(queueSeconds)
        .setIsLossy(controller.isLossy())
        .build();
  }

  private double computeCallLevel(double budget) {
    double transferDemand =
        senders.collect(each -> SenderTable.getTotalDemand(each) - each.getCallDemand()).sum();
    return FairShare.computeLevel(
        Math.max(budget * CALL_SHARE, budget - transferDemand),
        senders.collect(ShareRequest::getCallDemand));
  }

  private double computeForwardedLevel(double budget) {
    double ownDemand =
        senders.collect(each -> (double) (each.getReadDemand() + each.getBulkDemand())).sum();
    return FairShare.computeLevel(
        Math.max(budget * FORWARDED_SHARE, budget - ownDemand),
        senders.collect(ShareRequest::getForwardedDemand));
  }

  /** Behind one queue, limiting the senders would only idle the link whenever one has no bytes. */
  private boolean hasQueuesPerMachine(long nowNanos) {
    return nowNanos - unequalQueuesNanos < UNEQUAL_QUEUES_RETENTION_NANOS;
  }

  /**
   * Returns what a link that limits each machine would allow one sender. Such a link follows the
   * others' mean rates, so it passes a stopped sender's share on late.
   */
  private double getMachineShare() {
    return FairShare.computeLevel(
        Math.max(bytesPerSecond, controller.getCapacity()),
        senders.collectMeanRates().map(rate -> rate * DEMAND_MARGIN));
  }

  private void updateRate(long nowNanos) {
    // No queue corrects a fixed rate, so its measurement also waits for the reports of stalled
    // nodes.
    long endNanos = nowNanos - REPORT_DELAY_NANOS * (fixedBitsPerSecond.isPresent() ? 4 : 1);
    double sentRate = history.getSentRate(endNanos - REPORT_DELAY_NANOS, endNanos);
    double demand = senders.collect(SenderTable::getTotalDemand).sum();
    boolean isBacklogged = demand > bytesPerSecond * overbooking && bytesPerSecond > 0;
    double shortfall =
        isBacklogged ? (grantedRate / overbooking - sentRate) / bytesPerSecond : 1 - overbooking;
    if (fixedBitsPerSecond.isEmpty()) {
      shortfall = Math.clamp(shortfall, -MAX_SHORTFALL, MAX_SHORTFALL);
    }
    double seconds = Math.min(nowNanos - updatedNanos, REPORT_DELAY_NANOS) / 1e9;
    overbooking = Math.clamp(overbooking + shortfall * seconds, MIN_OVERBOOKING, MAX_OVERBOOKING);
    history.recordAllowance(bytesPerSecond, demand, updatedNanos, nowNanos);
    updatedNanos = nowNanos;
    if (fixedBitsPerSecond.isPresent()) {
      bytesPerSecond = fixedBitsPerSecond.getAsLong() / 8.0;
      return;
    }
    if (senders.hasCommonQueue()) {
      // The senders see the start and the end of one long queue at different times.
      unequalQueuesNanos = nowNanos - UNEQUAL_QUEUES_RETENTION_NANOS;
    }
    if (!senders.hasUnequalQueues()) {
      equalQueuesNanos = nowNanos;
    } else if (nowNanos - equalQueuesNanos > MIN_UNEQUAL_QUEUES_NANOS) {
      unequalQueuesNanos = nowNanos;
    }
    senders
        .findTypicalQueue()
        .ifPresent(
            sample -> {
              // Senders compare their own queues with it, so it must have the same noise.
              queueSeconds = sample.queueSeconds();
              controller.recordQueue(senders.findQueueUnderJitter().orElse(sample), nowNanos);
            });
    if (controller.isCongested()) {
      congestedNanos = nowNanos;
    }
    controller.assumeCapacity(
        INITIAL_BYTES_PER_SECOND * Math.max(1, senders.getSenderCount() / 5.0));
    bytesPerSecond = controller.getBytesPerSecond(nowNanos);
  }
}

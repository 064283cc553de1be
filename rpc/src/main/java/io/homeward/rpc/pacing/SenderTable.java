package io.homeward.rpc.pacing;

import io.homeward.protocol.rpc.ShareRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** The latest report of each sender on one link. */
final class SenderTable {
  private static final long TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  /** A longer gap between any two reports is this node's own stall, and expires no sender. */
  private static final long MAX_GAP_NANOS = Duration.ofMillis(30).toNanos();

  /** Exceeds the drift between two clocks. */
  private static final double MAX_CLOCK_RATIO = 1.001;

  /** The time constant of a sender's mean rate. */
  private static final double MEAN_RATE_NANOS = 0.15e9;

  /**
   * Under shares per machine, a queue forms at some senders well before it does at half of them.
   */
  private static final double QUEUE_QUANTILE = 0.7;

  private static final double TAIL_QUANTILE = 0.9;

  private static final double UNEQUAL_QUEUE_SECONDS = 0.003;

  private static final double MIN_COMMON_QUEUE_SECONDS = 0.02;
  private static final double MAX_COMMON_QUEUE_RATIO = 1.2;

  /** With more noise, a quantile of the queues is too late and too unsteady to follow. */
  private static final double MAX_NOISE_SECONDS = 0.008;

  private static final int MIN_POOLED_SENDER_COUNT = 3;

  /** A sender that has joined during a queue takes it for the path, and reports too little. */
  private static final int SENDERS_PER_IGNORED_DELAY = 8;

  /** The noise of the lowest delay is this many times a sender's, divided by the sender count. */
  private static final double POOLED_NOISE_FACTOR = 2;

  private record Report(
      ShareRequest request, long createdNanos, long listeningNanos, double meanRate) {
    /** An idle sender probes too rarely. */
    boolean isActive() {
      return request.getSentBytes() > 0 || getTotalDemand(request) > 0;
    }

    long getProbeNanos() {
      return createdNanos - request.getQueueAgeNanos();
    }
  }

  private final Map<Integer, Report> reportsByNodeId = new HashMap<>();
  private long listeningNanos;
  private long lastReportNanos;

  SenderTable(long nowNanos) {
    lastReportNanos = nowNanos;
  }

  /** Returns when the report was created, on this node's clock, however long it has waited. */
  long recordReport(int nodeId, ShareRequest request, long nowNanos) {
    listeningNanos += Math.min(nowNanos - lastReportNanos, MAX_GAP_NANOS);
    lastReportNanos = nowNanos;
    reportsByNodeId.values().removeIf(each -> listeningNanos - each.listeningNanos > TIMEOUT_NANOS);
    Report previous = reportsByNodeId.get(nodeId);
    long createdNanos = nowNanos;
    if (previous != null && request.getSequence() == previous.request.getSequence() + 1) {
      long maxIntervalNanos = (long) (request.getIntervalNanos() * MAX_CLOCK_RATIO);
      createdNanos = Math.min(nowNanos, previous.createdNanos + maxIntervalNanos);
    }
    long intervalNanos = Math.max(1, request.getIntervalNanos());
    double weight = -Math.expm1(-intervalNanos / MEAN_RATE_NANOS);
    double meanRate =
        weight * request.getSentBytes() * 1e9 / intervalNanos
            + (previous == null ? 0 : (1 - weight) * previous.meanRate);
    reportsByNodeId.put(nodeId, new Report(request, createdNanos, listeningNanos, meanRate));
    return createdNanos;
  }

  static double getTotalDemand(ShareRequest request) {
    return (double)
        (request.getCallDemand()
            + request.getReadDemand()
            + request.getBulkDemand()
            + request.getForwardedDemand());
  }

  int getSenderCount() {
    return reportsByNodeId.size();
  }

  DoubleStream collectMeanRates() {
    return reportsByNodeId.values().stream().mapToDouble(Report::meanRate);
  }

  DoubleStream collect(ToDoubleFunction<ShareRequest> getValue) {
    return reportsByNodeId.values().stream().map(Report::request).mapToDouble(getValue);
  }

  /**
   * Jitter only lengthens a delay, and differs between senders. So while it is strong, their lowest
   * delay measures a common queue much better than each of them can.
   */
  Optional<QueueSample> findQueueUnderJitter() {
    List<Report> ascending =
        reportsByNodeId.values().stream()
            .filter(each -> each.request.hasQueueSeconds() && each.isActive())
            .sorted(Comparator.comparingDouble(each -> each.request.getDelaySeconds()))
            .toList();
    double noiseSeconds =
        ascending.stream().mapToDouble(each -> each.request.getNoiseSeconds()).min().orElse(0);
    if (ascending.size() < MIN_POOLED_SENDER_COUNT || noiseSeconds <= MAX_NOISE_SECONDS) {
      return Optional.empty();
    }
    int index = ascending.size() / SENDERS_PER_IGNORED_DELAY;
    Report lowest = ascending.get(index);
    double pooledNoiseSeconds = noiseSeconds * POOLED_NOISE_FACTOR * (index + 1) / ascending.size();
    return Optional.of(
        new QueueEstimate(
                lowest.getProbeNanos(), lowest.request.getDelaySeconds(), pooledNoiseSeconds)
            .toSample());
  }

  /** Returns a quantile of the queues, with each report weighted by its sender's rate. */
  Optional<QueueSample> findTypicalQueue() {
    List<Report> ascending =
        reportsByNodeId.values().stream()
            .filter(each -> each.request.hasQueueSeconds())
            .sorted(Comparator.comparingDouble(each -> each.request.getQueueSeconds()))
            .toList();
    if (ascending.isEmpty()) {
      return Optional.empty();
    }
    Report typical = findQuantile(ascending, QUEUE_QUANTILE);
    return Optional.of(
        new QueueSample(
            typical.getProbeNanos(),
            typical.request.getQueueSeconds(),
            findQuantile(ascending, TAIL_QUANTILE).request.getQueueSeconds()));
  }

  /** Returns whether one sender meets a much longer queue than another. */
  boolean hasUnequalQueues() {
    DoubleSummaryStatistics queues = summarizeQueues();
    return queues.getMax() - 2 * queues.getMin() > UNEQUAL_QUEUE_SECONDS;
  }

  /** Returns whether several senders all meet the same long queue. */
  boolean hasCommonQueue() {
    DoubleSummaryStatistics queues = summarizeQueues();
    return queues.getCount() > 1
        && queues.getMin() > MIN_COMMON_QUEUE_SECONDS
        && queues.getMax() < MAX_COMMON_QUEUE_RATIO * queues.getMin();
  }

  /** Leaves out idle senders, which probe too rarely. */
  private DoubleSummaryStatistics summarizeQueues() {
    return reportsByNodeId.values().stream()
        .filter(each -> each.request.hasQueueSeconds() && each.request.getSentBytes() > 0)
        .mapToDouble(each -> each.request.getQueueSeconds())
        .summaryStatistics();
  }

  private static Report findQuantile(List<Report> ascending, double quantile) {
    double remainingWeight = ascending.stream().mapToDouble(Report::meanRate).sum() * quantile;
    for (Report report : ascending) {
      remainingWeight -= report.meanRate;
      if (remainingWeight <= 0) {
        return report;
      }
    }
    return ascending.getLast();
  }
}

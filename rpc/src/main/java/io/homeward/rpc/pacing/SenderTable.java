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

  private record Report(ShareRequest request, long createdNanos, long listeningNanos) {
    double getWeight() {
      return (double) request.getSentBytes()
          / Math.max(request.getIntervalNanos(), MAX_GAP_NANOS / 3);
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
      long intervalNanos = (long) (request.getIntervalNanos() * MAX_CLOCK_RATIO);
      createdNanos = Math.min(nowNanos, previous.createdNanos + intervalNanos);
    }
    reportsByNodeId.put(nodeId, new Report(request, createdNanos, listeningNanos));
    return createdNanos;
  }

  int getSenderCount() {
    return reportsByNodeId.size();
  }

  /** Returns the range of the queues that the senders meet. */
  DoubleSummaryStatistics summarizeQueues() {
    return reportsByNodeId.values().stream()
        .map(Report::request)
        .filter(ShareRequest::hasQueueSeconds)
        .mapToDouble(ShareRequest::getQueueSeconds)
        .summaryStatistics();
  }

  DoubleStream collect(ToDoubleFunction<ShareRequest> getValue) {
    return reportsByNodeId.values().stream().map(Report::request).mapToDouble(getValue);
  }

  /** Returns the lower median, with each report weighted by its sender's rate. */
  Optional<QueueSample> findMedianQueue() {
    List<Report> ascending =
        reportsByNodeId.values().stream()
            .filter(each -> each.request.hasQueueSeconds())
            .sorted(Comparator.comparingDouble(each -> each.request.getQueueSeconds()))
            .toList();
    double halfWeight = ascending.stream().mapToDouble(Report::getWeight).sum() / 2;
    for (Report report : ascending) {
      halfWeight -= report.getWeight();
      if (halfWeight <= 0) {
        long sentNanos = report.createdNanos - report.request.getQueueAgeNanos();
        return Optional.of(new QueueSample(sentNanos, report.request.getQueueSeconds()));
      }
    }
    return Optional.empty();
  }
}

package io.homeward.shard.leader.catalog;

import io.homeward.common.Scheduler;
import io.homeward.protocol.extents.OpenExtentReport;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What writers have reported about their growing extents. It is a hint that a new leader learns
 * again within a second: without it, an extent is copied after its seal.
 */
public final class OpenExtentReports {
  private static final Duration RETENTION = Duration.ofSeconds(10);

  /** One extent's reports. */
  public static final class History {
    public final long firstReportMillis;
    OpenExtentReport latest = OpenExtentReport.getDefaultInstance();
    private long latestNanos;

    private History(long firstReportMillis) {
      this.firstReportMillis = firstReportMillis;
    }
  }

  private final Scheduler scheduler;
  private final Map<Long, History> historiesByExtentId = new TreeMap<>();

  OpenExtentReports(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void addReport(OpenExtentReport report) {
    History history =
        historiesByExtentId.computeIfAbsent(
            report.getExtentId(), _ -> new History(scheduler.getEpochMillis()));
    if (report.getLength() >= history.latest.getLength()) {
      history.latest = report;
      history.latestNanos = scheduler.getNanoTime();
    }
  }

  public Optional<History> findHistory(long extentId) {
    return Optional.ofNullable(historiesByExtentId.get(extentId));
  }

  /** Returns the latest report, or one of length 0. */
  public OpenExtentReport getLatestReport(long extentId) {
    return findHistory(extentId)
        .map(history -> history.latest)
        .orElse(OpenExtentReport.getDefaultInstance());
  }

  void removeExpired() {
    long nowNanos = scheduler.getNanoTime();
    historiesByExtentId
        .values()
        .removeIf(history -> nowNanos - history.latestNanos > RETENTION.toNanos());
  }
}

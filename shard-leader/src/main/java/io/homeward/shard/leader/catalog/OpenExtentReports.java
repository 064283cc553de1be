package io.homeward.shard.leader.catalog;

import io.homeward.common.Scheduler;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.OpenExtentReport;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.state.catalog.CatalogReader;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What writers have reported about their growing extents. It is a hint that a new leader learns
 * again within a second: without it, an extent is copied after its seal.
 */
public final class OpenExtentReports {
  private static final Duration RETENTION = Duration.ofSeconds(10);
  private static final int MAX_HISTORY_SIZE = 128;

  /** One extent's reports. */
  public static final class History {
    public final long firstReportMillis;
    private final NavigableMap<Long, Long> reportNanosByLength = new TreeMap<>();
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
      history.reportNanosByLength.put(report.getLength(), history.latestNanos);
      if (history.reportNanosByLength.size() > MAX_HISTORY_SIZE) {
        history.reportNanosByLength.pollFirstEntry();
      }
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

  /** The bytes after a home prefix were written after the last report that it covers. */
  Map<Long, Long> getPendingAgeMillisByExtentId(CatalogReader catalog) {
    Map<Long, Long> ages = new TreeMap<>();
    for (ExtentRow row : catalog.findExtents(List.copyOf(historiesByExtentId.keySet()))) {
      findHistory(ExtentRows.getId(row))
          .map(
              history ->
                  history.reportNanosByLength.floorEntry(
                      Placements.getHomePrefixLength(row.getLocation())))
          .ifPresent(
              covered ->
                  ages.put(
                      ExtentRows.getId(row),
                      Duration.ofNanos(scheduler.getNanoTime() - covered.getValue()).toMillis()));
    }
    return ages;
  }

  void removeExpired() {
    long nowNanos = scheduler.getNanoTime();
    historiesByExtentId
        .values()
        .removeIf(history -> nowNanos - history.latestNanos > RETENTION.toNanos());
  }
}

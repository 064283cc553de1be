package io.homeward.shard.leader.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.protocol.extents.AdvanceStream;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.LeaseRef;
import io.homeward.protocol.extents.OpenExtentReport;
import io.homeward.protocol.extents.ReportOpenExtents;
import io.homeward.protocol.extents.StreamState;
import io.homeward.protocol.extents.TaskKind;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.leader.catalog.CatalogLeader;
import io.homeward.shard.leader.catalog.CatalogLog;
import io.homeward.shard.leader.catalog.OpenExtentReports;
import io.homeward.storage.Placements;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Tells the task scheduler about growing extents, and their workers how far they may copy. */
public final class StreamCoordinator {
  private final CatalogLog log;
  private final TaskScheduler tasks;
  private final OpenExtentReports reports;

  public StreamCoordinator(CatalogLog log, TaskScheduler tasks, OpenExtentReports reports) {
    this.log = log;
    this.tasks = tasks;
    this.reports = reports;
  }

  public CompletableFuture<CatalogResponse> handleReports(ReportOpenExtents request) {
    CatalogResponse.Builder response = CatalogLeader.createResponse(true).toBuilder();
    for (OpenExtentReport report : request.getExtentsList()) {
      if (log.getLocalState()
          .findExtent(report.getExtentId())
          .filter(row -> !row.getSealed())
          .isPresent()) {
        reports.addReport(report);
        tasks.scheduleIfAbsent(report.getExtentId());
        if (tasks.isCopyHomeAwaited(report.getExtentId())) {
          response.addAwaitedExtentIds(report.getExtentId());
        }
      }
    }
    return completedFuture(response.build());
  }

  /** Logs the length only if it extends the home prefix. */
  public CompletableFuture<CatalogResponse> advanceStream(AdvanceStream advance) {
    boolean extendsPrefix =
        findLeasedRow(advance.getLease())
            .filter(row -> advance.getLength() > Placements.getHomePrefixLength(row.getLocation()))
            .isPresent();
    return extendsPrefix
        ? log.propose(CatalogCommand.newBuilder().setAdvanceStream(advance))
            .thenApply(_ -> describeStream(advance.getLease()))
        : completedFuture(describeStream(advance.getLease()));
  }

  private CatalogResponse describeStream(LeaseRef lease) {
    return findLeasedRow(lease)
        .map(
            row ->
                StreamState.newBuilder()
                    .setSealed(row.getSealed())
                    .setEpoch(
                        ExtentRows.getSourceEpoch(
                            row, ExtentRows.findLease(row, lease.getLeaseId()).orElseThrow()))
                    .setLength(
                        row.getSealed()
                            ? row.getLength()
                            : reports.getLatestReport(lease.getExtentId()).getLength()))
        .map(state -> CatalogResponse.newBuilder().setStream(state).build())
        .orElseGet(() -> CatalogLeader.createResponse(false));
  }

  private Optional<ExtentRow> findLeasedRow(LeaseRef lease) {
    return log.getLocalState()
        .findExtent(lease.getExtentId())
        .filter(
            row ->
                ExtentRows.findLease(row, lease.getLeaseId())
                    .filter(held -> held.getKind() == TaskKind.TASK_KIND_STREAM)
                    .isPresent());
  }
}

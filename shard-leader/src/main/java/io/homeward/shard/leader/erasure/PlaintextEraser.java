package io.homeward.shard.leader.erasure;

import io.homeward.common.Futures;
import io.homeward.consensus.ReadSize;
import io.homeward.protocol.erasure.PlaintextErasure;
import io.homeward.protocol.erasure.PlaintextErasureResult;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.leader.catalog.CatalogLog;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.state.catalog.CatalogReader;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Has released plaintext rewritten at once, without its grace period, and reports the progress. */
public record PlaintextEraser(LeaderEnvironment environment, CatalogLog log, String homeRegion) {
  /** Allows for the difference between this clock and the time of an entry. */
  private static final long CLOCK_MARGIN_MILLIS = 1000;

  public CompletableFuture<CatalogResponse> handleRequest(PlaintextErasure request) {
    boolean isCounting = request.getDueMillis() != 0;
    return log.readInBackground(
            ReadSize.MANY_ROWS,
            catalog ->
                ExtentPage.read(
                    catalog,
                    request.getStartAfterExtentId(),
                    row ->
                        !row.getIsEncrypted()
                            && (isCounting
                                ? storesDueBytes(catalog, row, request.getDueMillis())
                                : storesGarbage(row))))
        .thenCompose(page -> isCounting ? CompletableFuture.completedFuture(page) : makeDue(page))
        .thenApply(this::describePage);
  }

  /** A scheduled compaction without a released range removes a discarded tail. */
  private static boolean storesGarbage(ExtentRow row) {
    return row.getLastDropAfterMillis() > 0 || row.getCompactAtMillis() > 0;
  }

  /**
   * The discarded tail of a pending extent is not recorded, since the copy home omits it. Nor is
   * that of an empty extent, whose row is about to be deleted.
   */
  private boolean storesDueBytes(CatalogReader catalog, ExtentRow row, long dueMillis) {
    boolean isPending =
        ExtentRows.hasReadableBytes(row) && !ExtentRows.getRegion(row).equals(homeRegion);
    boolean isEmpty = row.getSealed() && row.getLength() == 0;
    return ((isPending || isEmpty) && row.getSealedAtMillis() <= dueMillis)
        || (row.getCompactAtMillis() > 0 && row.getCompactAtMillis() <= dueMillis)
        || (storesGarbage(row) && catalog.storesRangeDroppableBy(ExtentRows.getId(row), dueMillis));
  }

  private CompletableFuture<ExtentPage> makeDue(ExtentPage page) {
    return Futures.collectAll(
            page.createErasures().stream()
                .map(command -> log.propose(command, Duration.ZERO, Duration.ZERO))
                .toList())
        .thenApply(_ -> page);
  }

  /**
   * No range becomes due by the cutoff of a lease, which a former leader with a faster clock may
   * have put in the future.
   */
  static long computeDueMillis(ExtentPage page, long nowMillis) {
    return CLOCK_MARGIN_MILLIS
        + page.rows().stream()
            .flatMap(row -> Stream.of(row.getLease(), row.getDisplacedLease()))
            .mapToLong(lease -> lease.getCutoffMillis())
            .reduce(nowMillis, Math::max);
  }

  private CatalogResponse describePage(ExtentPage page) {
    return CatalogResponse.newBuilder()
        .setPlaintextErasure(
            PlaintextErasureResult.newBuilder()
                .setLastExtentId(page.lastExtentId())
                .setExtentCount(page.rows().size())
                .setDueMillis(computeDueMillis(page, environment.getScheduler().getEpochMillis()))
                .setHasRunningTask(page.rows().stream().anyMatch(ExtentRow::hasLease)))
        .build();
  }
}

package io.homeward.operations.erase;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.operations.erase.Probe.State;
import io.homeward.protocol.cluster.DeletedBucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.erasure.ErasureBlocker;
import io.homeward.protocol.erasure.ErasureQuery;
import io.homeward.protocol.erasure.ErasureResult;
import io.homeward.protocol.erasure.PlaintextErasure;
import io.homeward.protocol.erasure.PlaintextErasureResult;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.GetStatistics;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.client.routing.IndexRouter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The probes of one erasure for a shard's leader. One call runs at a time. */
final class ShardErasure {
  private final IndexRouter router;
  private final int shardId;
  private final List<Long> deletedBucketIds;
  private ErasureResult backlog = ErasureResult.getDefaultInstance();
  private List<ExtentRow> openExtents = List.of();
  private long dueMillis;
  private long rewrittenExtentCount;

  /** Of the current step: the backlog's end, or where a scan continues. */
  private long cursor;

  ShardErasure(IndexRouter router, ClusterSnapshot snapshot, Shard shard) {
    this.router = router;
    shardId = shard.getId();
    deletedBucketIds =
        snapshot.getMap().getDeletedBucketsList().stream()
            .filter(bucket -> bucket.getHomeRegion().equals(shard.getHomeRegion()))
            .map(DeletedBucket::getId)
            .filter(id -> snapshot.findBucket(id).isEmpty())
            .toList();
  }

  String getName() {
    return "shard " + shardId;
  }

  ErasureResult getBacklog() {
    return backlog;
  }

  long getRewrittenExtentCount() {
    return rewrittenExtentCount;
  }

  /** Returns the plaintext extents that were open at the last call. */
  List<ExtentRow> getOpenExtents() {
    return openExtents;
  }

  void startStep() {
    cursor = 0;
  }

  CompletableFuture<State> pollChanges() {
    return pollBacklog(ErasureResult::getNameBlockersList);
  }

  CompletableFuture<State> pollReleases() {
    return pollBacklog(ErasureResult::getReleaseBlockersList);
  }

  CompletableFuture<State> expireUploads() {
    return runQuery(ErasureQuery.newBuilder().setStartUploadNumber(cursor))
        .thenApply(result -> continueScan(result.getNextNumber()));
  }

  /** Is done once none of {@code extentIds} is open. */
  CompletableFuture<State> pollSeals(Set<Long> extentIds) {
    var request = CatalogRequest.newBuilder().setGetStatistics(GetStatistics.getDefaultInstance());
    return router
        .callCatalog(shardId, request.build())
        .thenApply(
            response -> {
              openExtents =
                  response.getStatistics().getOpenExtentsList().stream()
                      .filter(row -> !row.getIsEncrypted())
                      .toList();
              long count =
                  openExtents.stream().map(ExtentRows::getId).filter(extentIds::contains).count();
              return count == 0
                  ? State.DONE
                  : State.createWaiting(
                      "%d plaintext extents are still open".formatted(count), count);
            });
  }

  CompletableFuture<State> scheduleRewrites() {
    return scanPlaintext(0)
        .thenApply(
            page -> {
              dueMillis = Math.max(dueMillis, page.getDueMillis());
              rewrittenExtentCount += page.getExtentCount();
              return continueScan(page.getLastExtentId());
            });
  }

  CompletableFuture<State> pollRewrites() {
    return scanPlaintext(dueMillis)
        .thenApply(
            page -> {
              if (page.getExtentCount() == 0) {
                return continueScan(page.getLastExtentId());
              }
              String blocker =
                  "%d or more plaintext extents are not rewritten".formatted(page.getExtentCount());
              return page.getHasRunningTask()
                  ? State.createWorking(blocker)
                  : State.createWaiting(
                      blocker, List.of(cursor, page.getLastExtentId(), page.getExtentCount()));
            });
  }

  private State continueScan(long nextCursor) {
    cursor = nextCursor;
    return State.createScanning(nextCursor);
  }

  private CompletableFuture<State> pollBacklog(
      Function<ErasureResult, List<ErasureBlocker>> listBlockers) {
    return runQuery(
            ErasureQuery.newBuilder()
                .setBacklogBeforeNumber(cursor)
                .addAllDeletedBucketIds(deletedBucketIds))
        .thenApply(
            result -> {
              backlog = result;
              cursor = result.getNextNumber();
              List<ErasureBlocker> blockers = listBlockers.apply(result);
              return State.createWaiting(
                  String.join("; ", blockers.stream().map(ErasureBlocker::getDescription).toList()),
                  blockers);
            });
  }

  private CompletableFuture<ErasureResult> runQuery(ErasureQuery.Builder query) {
    return router
        .runQuery(shardId, Query.newBuilder().setErasure(query))
        .thenApply(QueryResult::getErasure);
  }

  private CompletableFuture<PlaintextErasureResult> scanPlaintext(long countedDueMillis) {
    var page =
        PlaintextErasure.newBuilder().setStartAfterExtentId(cursor).setDueMillis(countedDueMillis);
    return router
        .callCatalog(shardId, CatalogRequest.newBuilder().setErasePlaintext(page).build())
        .thenApply(CatalogResponse::getPlaintextErasure);
  }
}

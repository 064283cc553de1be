package io.homeward.shard.client.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.index.CopyState;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.SourceShardState;
import io.homeward.protocol.index.StandbyQuery;
import io.homeward.protocol.index.StandbyQueryResult;
import io.homeward.protocol.index.StandbyShardState;
import io.homeward.shard.api.StandbyPositions;
import io.homeward.shard.client.routing.IndexRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Asks the shards of both homes about a standby. Call it on the router's scheduler. */
public record StandbyInspector(IndexRouter router) {
  /** Of each of the three steps. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /**
   * Never fails. The sources judge positions that were read before them, and their cursors are
   * compared with positions that are read after them, so progress never looks like a loss.
   */
  public CompletableFuture<StandbyReport> inspectStandby(Bucket primary) {
    boolean awaitsComparison =
        Standbys.awaitsComparison(router.getClusterView().getSnapshot().getMap(), primary);
    return readStandbyShards(primary)
        .thenCompose(
            earlier -> {
              long startMillis = router.getScheduler().getEpochMillis();
              return readSourceShards(primary, earlier)
                  .thenCompose(
                      sources ->
                          (earlier.isEmpty()
                                  ? completedFuture(earlier)
                                  : readStandbyShards(primary))
                              .thenApply(
                                  later ->
                                      new StandbyReport(
                                          startMillis, sources, later, awaitsComparison)));
            });
  }

  /** Needs feature version 5. */
  public CompletableFuture<CopyState> inspectCopy(int shardId, long bucketId) {
    return runQuery(shardId, StandbyQuery.newBuilder().setBucketId(bucketId).setCopyState(true))
        .thenApply(StandbyQueryResult::getCopyState);
  }

  /** Needs feature version 5. */
  public CompletableFuture<List<Long>> listIncompleteCopies(int shardId) {
    return runQuery(shardId, StandbyQuery.newBuilder().setIncompleteCopies(true))
        .thenApply(result -> result.getIncompleteCopies().getIdsList());
  }

  private CompletableFuture<List<StandbyShardState>> readStandbyShards(Bucket primary) {
    StandbyBucket standby = primary.getSettings().getStandby();
    var query = StandbyQuery.newBuilder().setBucketId(standby.getId()).setStandbyState(true);
    return Futures.collectAll(
            listShardIds(standby.getHomeRegion()).stream()
                .map(
                    shardId ->
                        runQuery(shardId, query).thenApply(StandbyQueryResult::getStandbyState))
                .toList())
        .exceptionally(_ -> List.of());
  }

  private CompletableFuture<Map<Integer, SourceShardState>> readSourceShards(
      Bucket primary, List<StandbyShardState> standbyShards) {
    Map<Integer, SourceShardState> statesByShardId = new TreeMap<>();
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (int shardId : listShardIds(primary.getHomeRegion())) {
      var query = StandbyQuery.newBuilder().setBucketId(primary.getId());
      query
          .getSourceStateBuilder()
          .setSubscriberId(primary.getSettings().getStandby().getId())
          .addAllPositions(
              standbyShards.stream()
                  .map(shard -> StandbyPositions.getPosition(shard.getRow(), shardId))
                  .distinct()
                  .toList());
      reads.add(
          runQuery(shardId, query)
              .thenAccept(result -> statesByShardId.put(shardId, result.getSourceState())));
    }
    return Futures.collectAll(reads)
        .handle((_, failure) -> failure == null ? statesByShardId : Map.of());
  }

  private List<Integer> listShardIds(String homeRegion) {
    return router.getClusterView().getSnapshot().getShards(homeRegion).stream()
        .map(Shard::getId)
        .toList();
  }

  private CompletableFuture<StandbyQueryResult> runQuery(int shardId, StandbyQuery.Builder query) {
    return router
        .runQuery(
            shardId,
            Query.newBuilder().setStandby(query),
            router.getScheduler().getNanoTime() + TIMEOUT.toNanos())
        .thenApply(QueryResult::getStandby);
  }
}

package io.homeward.shard.leader.read;

import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.rpc.Envelope;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.client.routing.IndexRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Completes the lookups that this node's leaders have answered. Any thread may call it. */
public final class LookupService {
  /** Reads extent rows from this node's replica of their shard, which need not lead. */
  @FunctionalInterface
  public interface LocalCatalog {
    /** Omits the extents that the replica lacks. The future completes on any thread. */
    CompletableFuture<List<ExtentLocation>> findLocations(int shardId, List<Long> extentIds);
  }

  private final int nodeId;
  private final List<ReadLoops.LookupLoop> loops;
  private final LocalCatalog localCatalog;
  private final InlineHistory history;

  public LookupService(int nodeId, List<ReadLoops.LookupLoop> loops, LocalCatalog localCatalog) {
    this.nodeId = nodeId;
    this.loops = List.copyOf(loops);
    this.localCatalog = localCatalog;
    history = new InlineHistory(loops.getFirst().router().getScheduler());
  }

  /** Adds locations and first bytes, unless another node has answered and added them. */
  public CompletableFuture<Envelope<ShardResponse>> enrichResponse(
      ShardRequest request, Envelope<ShardResponse> response) {
    LookupResult result = response.message().getQueryResult().getLookup();
    if (result.getFragmentsCount() == 0 || response.message().getLeader().getNodeId() != nodeId) {
      return CompletableFuture.completedFuture(response);
    }
    LookupRequest lookup = request.getQuery().getLookup();
    ReadLoops.LookupLoop loop = loops.get(Math.floorMod(lookup.getKey().hashCode(), loops.size()));
    String homeRegion =
        loop.router()
            .getClusterView()
            .getSnapshot()
            .findShard(request.getShardId())
            .map(Shard::getHomeRegion)
            .orElse("");
    var enricher = new LookupEnricher(loop, history, homeRegion, lookup, result);
    return Futures.startOn(
            loop.router().getScheduler(),
            () -> enricher.start(extentIds -> locateExtents(loop.router(), extentIds)))
        .thenApply(
            enriched ->
                new Envelope<>(
                    response.message().toBuilder()
                        .setQueryResult(QueryResult.newBuilder().setLookup(enriched.message()))
                        .build(),
                    enriched.payload()));
  }

  private CompletableFuture<List<ExtentLocation>> locateExtents(
      IndexRouter router, List<Long> extentIds) {
    return Futures.collectAll(
            ExtentIds.groupByShard(extentIds).entrySet().stream()
                .map(group -> locateInShard(router, group.getKey(), group.getValue()))
                .toList())
        .thenApply(groups -> groups.stream().flatMap(List::stream).toList());
  }

  /**
   * A follower's rows will do. Replica ids are never reused and their bytes never change (I5), so
   * an outdated location gives the right bytes or a failure, after which the reader asks the
   * leader.
   */
  private CompletableFuture<List<ExtentLocation>> locateInShard(
      IndexRouter router, int shardId, List<Long> extentIds) {
    return Futures.completeOn(router.getScheduler(), localCatalog.findLocations(shardId, extentIds))
        .exceptionally(_ -> List.of())
        .thenCompose(
            locations ->
                locations.size() == extentIds.size()
                    ? CompletableFuture.completedFuture(locations)
                    : router.locateForRead(shardId, extentIds));
  }
}

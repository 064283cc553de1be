package io.homeward.shard.leader.read;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.rpc.Envelope;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.client.routing.IndexRouter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Completes the lookups that this node's leaders have answered. Any thread may call it. */
public final class LookupService {
  /** Reads extent rows from this node's replica of their shard, which need not lead. */
  @FunctionalInterface
  public interface LocalCatalog {
    /** Omits the extents that the replica lacks. The future completes on any thread. */
    CompletableFuture<List<ExtentLocation>> findLocations(int shardId, List<Long> extentIds);
  }

  private record LocalQuery(
      int shardId, List<Long> extentIds, CompletableFuture<List<ExtentLocation>> locations) {
    boolean isComplete() {
      return locations.state() == Future.State.SUCCESS
          && locations.resultNow().size() == extentIds.size();
    }
  }

  private static final int MAX_LOCATION_COUNT = 64;

  private final int nodeId;
  private final List<ReadLoops.LookupLoop> loops;
  private final LocalCatalog localCatalog;
  private final LocationCache locationCache = new LocationCache();
  private final InlineHistory history;
  private final PushCoordinator pushes;

  public LookupService(
      int nodeId,
      List<ReadLoops.LookupLoop> loops,
      ClusterHealth health,
      LocalCatalog localCatalog) {
    pushes = new PushCoordinator(loops.getFirst().router(), health);
    this.nodeId = nodeId;
    this.loops = List.copyOf(loops);
    this.localCatalog = localCatalog;
    history = new InlineHistory(loops.getFirst().router().getScheduler());
  }

  /** Returns the lookup loop on which the caller runs. A reply from there needs no hand-over. */
  public Optional<ReadLoops.LookupLoop> findCurrentLoop() {
    for (ReadLoops.LookupLoop loop : loops) {
      if (loop.router().getScheduler().isCurrentThread()) {
        return Optional.of(loop);
      }
    }
    return Optional.empty();
  }

  /** Adds locations and first bytes, unless another node has answered and added them. */
  public CompletableFuture<Envelope<ShardResponse>> enrichResponse(
      ShardRequest request,
      Envelope<ShardResponse> response,
      Optional<ReadLoops.LookupLoop> arrivalLoop) {
    LookupResult result = response.message().getQueryResult().getLookup();
    if (result.getFragmentsCount() == 0 || response.message().getLeader().getNodeId() != nodeId) {
      return CompletableFuture.completedFuture(response);
    }
    LookupRequest lookup = request.getQuery().getLookup();
    ReadLoops.LookupLoop loop =
        arrivalLoop.orElseGet(
            () -> loops.get(Math.floorMod(lookup.getKey().hashCode(), loops.size())));
    String homeRegion =
        loop.router()
            .getClusterView()
            .getSnapshot()
            .findShard(request.getShardId())
            .map(Shard::getHomeRegion)
            .orElse("");
    var enricher = new LookupEnricher(loop, history, pushes, homeRegion, lookup, result);
    ExtentLocation cached =
        result.getFragmentsCount() == 1
            ? locationCache.findLocation(
                result.getFragments(0), loop.router().getScheduler().getNanoTime())
            : null;
    CompletableFuture<Envelope<LookupResult>> enrichment =
        cached == null
            ? locateAndEnrich(loop, homeRegion, result, enricher)
            : enricher.start(List.of(cached));
    return enrichment.thenApply(
        enriched ->
            new Envelope<>(
                response.message().toBuilder()
                    .setQueryResult(QueryResult.newBuilder().setLookup(enriched.message()))
                    .build(),
                enriched.payload()));
  }

  private CompletableFuture<Envelope<LookupResult>> locateAndEnrich(
      ReadLoops.LookupLoop loop, String homeRegion, LookupResult result, LookupEnricher enricher) {
    long startNanos = loop.router().getScheduler().getNanoTime();
    // Before any hand-over, since the extents' shards usually run on this thread too.
    List<Long> extentIds =
        result.getFragmentsList().stream()
            .map(Fragment::getExtentId)
            .distinct()
            .limit(MAX_LOCATION_COUNT)
            .toList();
    List<LocalQuery> queries =
        ExtentIds.groupByShard(extentIds).entrySet().stream()
            .map(
                group ->
                    new LocalQuery(
                        group.getKey(),
                        group.getValue(),
                        localCatalog.findLocations(group.getKey(), group.getValue())))
            .toList();
    for (LocalQuery query : queries) {
      query
          .locations()
          .thenAccept(
              locations ->
                  locations.stream()
                      .filter(location -> location.getRegion().equals(homeRegion))
                      .forEach(location -> locationCache.addLocation(location, startNanos)));
    }
    return queries.stream().allMatch(LocalQuery::isComplete)
        ? enricher.start(
            queries.stream().flatMap(query -> query.locations().resultNow().stream()).toList())
        : Futures.startOn(
            loop.router().getScheduler(),
            () -> enricher.startAfter(locateExtents(loop.router(), queries)));
  }

  private static CompletableFuture<List<ExtentLocation>> locateExtents(
      IndexRouter router, List<LocalQuery> queries) {
    return Futures.collectAll(queries.stream().map(query -> locateInShard(router, query)).toList())
        .thenApply(groups -> groups.stream().flatMap(List::stream).toList());
  }

  /**
   * A follower's rows will do. Replica ids are never reused and their bytes never change (I5), so
   * an outdated location gives the right bytes or a failure, after which the reader asks the
   * leader.
   */
  private static CompletableFuture<List<ExtentLocation>> locateInShard(
      IndexRouter router, LocalQuery query) {
    return Futures.completeOn(router.getScheduler(), query.locations())
        .exceptionally(_ -> List.of())
        .thenCompose(
            _ ->
                query.isComplete()
                    ? query.locations()
                    : router.locateForRead(query.shardId(), query.extentIds()));
  }
}

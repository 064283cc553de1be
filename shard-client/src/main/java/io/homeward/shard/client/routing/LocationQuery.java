package io.homeward.shard.client.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.IndexMethods;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Locates extents for a read. It asks their shard's leader, and the replicas if that is late or
 * silent, so that a shard without a majority does not fail the reads of other shards' keys. If
 * another home may await the shard's bytes, the storage nodes are asked too.
 */
record LocationQuery(
    PendingExtentSearch search,
    ShardRoute route,
    List<Long> extentIds,
    Supplier<CompletableFuture<List<ExtentLocation>>> askLeader) {
  private static final Duration LEADER_DELAY = Duration.ofSeconds(1);
  private static final CallOptions REPLICA_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(1));

  CompletableFuture<List<ExtentLocation>> start() {
    Scheduler scheduler = search.rpc().getScheduler();
    long silenceNanos = route.getClock().getSilenceNanos(scheduler.getNanoTime());
    if (silenceNanos <= Deadlines.MAX_START_WAIT.toNanos()) {
      CompletableFuture<List<ExtentLocation>> result = askLeaderAndSearch();
      Cancellable timer =
          scheduler.schedule(
              LEADER_DELAY,
              () ->
                  askReplicas()
                      .thenAccept(
                          found -> {
                            if (isComplete(found)) {
                              result.complete(found);
                            }
                          }));
      return result.whenComplete((_, _) -> timer.cancel());
    }
    if (!Standbys.isSourceRegion(search.snapshot(), route.getHomeRegion())) {
      return askReplicas()
          .thenCompose(found -> isComplete(found) ? completedFuture(found) : askLeader.get());
    }
    boolean isHomeReachable = search.health().isRegionReachable(route.getHomeRegion());
    // A route without a sample may only be new.
    boolean mayLeaderAnswer = isHomeReachable && silenceNanos == Long.MAX_VALUE;
    return (isHomeReachable
            ? askInTurn(this::askReplicas, this::askStorageNodes)
            : askInTurn(this::askStorageNodes, this::askReplicas))
        .thenCompose(
            found ->
                isComplete(found) || !mayLeaderAnswer
                    ? requireAny(found)
                    : askLeaderAndSearch().exceptionallyCompose(_ -> requireAny(found)));
  }

  /** A shard that has lost commits lacks extents that another home may still await. */
  private CompletableFuture<List<ExtentLocation>> askLeaderAndSearch() {
    return askInTurn(
        askLeader,
        () ->
            Standbys.isSourceRegion(search.snapshot(), route.getHomeRegion())
                ? askStorageNodes()
                : completedFuture(List.of()));
  }

  private CompletableFuture<List<ExtentLocation>> askInTurn(
      Supplier<CompletableFuture<List<ExtentLocation>>> askFirst,
      Supplier<CompletableFuture<List<ExtentLocation>>> askSecond) {
    return askFirst
        .get()
        .thenCompose(
            first ->
                isComplete(first)
                    ? completedFuture(first)
                    : askSecond.get().thenApply(second -> selectNewest(List.of(first, second))));
  }

  /** An empty list would tell a reader that its object was replaced. */
  private CompletableFuture<List<ExtentLocation>> requireAny(List<ExtentLocation> found) {
    return found.isEmpty() && !extentIds.isEmpty()
        ? CompletableFuture.failedFuture(IndexException.createShardTimeout(route.getShardId()))
        : completedFuture(found);
  }

  private boolean isComplete(List<ExtentLocation> found) {
    return found.size() == Set.copyOf(extentIds).size();
  }

  private CompletableFuture<List<ExtentLocation>> askStorageNodes() {
    return search.locateExtents(extentIds).thenApply(PendingExtentSearch.Result::locations);
  }

  private CompletableFuture<List<ExtentLocation>> askReplicas() {
    ExtentIdList request = ExtentIdList.newBuilder().addAllExtentIds(extentIds).build();
    return Futures.collectAll(
            route.listLiveHostNodeIds().stream()
                .map(
                    nodeId ->
                        search
                            .rpc()
                            .call(nodeId, IndexMethods.FIND_LOCATIONS, request, REPLICA_OPTIONS)
                            .thenApply(CatalogResponse::getLocationsList)
                            .exceptionally(_ -> List.of()))
                .toList())
        .thenApply(LocationQuery::selectNewest);
  }

  private static List<ExtentLocation> selectNewest(List<List<ExtentLocation>> answers) {
    return List.copyOf(
        answers.stream()
            .flatMap(List::stream)
            .collect(
                Collectors.toMap(
                    ExtentLocation::getExtentId,
                    location -> location,
                    BinaryOperator.maxBy(Comparator.comparingLong(ExtentLocation::getEpoch))))
            .values());
  }
}

package io.homeward.shard.client.routing;

import io.homeward.common.Cancellable;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.IndexMethods;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Locates extents for a read. It asks their shard's leader, and the replicas if that is late or
 * silent, so that a shard without a majority does not fail the reads of other shards' keys.
 */
record LocationQuery(
    RpcClient rpcClient,
    ShardRoute route,
    List<Long> extentIds,
    Supplier<CompletableFuture<List<ExtentLocation>>> askLeader) {
  private static final Duration LEADER_DELAY = Duration.ofSeconds(1);
  private static final CallOptions REPLICA_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(1));

  CompletableFuture<List<ExtentLocation>> start() {
    Scheduler scheduler = rpcClient.getScheduler();
    if (route.getClock().getSilenceNanos(scheduler.getNanoTime())
        > Deadlines.MAX_START_WAIT.toNanos()) {
      return askReplicas()
          .thenCompose(found -> found.map(CompletableFuture::completedFuture).orElseGet(askLeader));
    }
    CompletableFuture<List<ExtentLocation>> result = askLeader.get().copy();
    Cancellable timer =
        scheduler.schedule(
            LEADER_DELAY,
            () -> askReplicas().thenAccept(found -> found.ifPresent(result::complete)));
    return result.whenComplete((_, _) -> timer.cancel());
  }

  /** Returns the newest location of each extent, or nothing, since only the leader can omit one. */
  private CompletableFuture<Optional<List<ExtentLocation>>> askReplicas() {
    ExtentIdList request = ExtentIdList.newBuilder().addAllExtentIds(extentIds).build();
    return Futures.collectAll(
            route.listLiveHostNodeIds().stream()
                .map(
                    nodeId ->
                        rpcClient
                            .call(nodeId, IndexMethods.FIND_LOCATIONS, request, REPLICA_OPTIONS)
                            .thenApply(CatalogResponse::getLocationsList)
                            .exceptionally(_ -> List.of()))
                .toList())
        .thenApply(
            answers -> {
              Map<Long, ExtentLocation> locationsById =
                  answers.stream()
                      .flatMap(List::stream)
                      .collect(
                          Collectors.toMap(
                              ExtentLocation::getExtentId,
                              location -> location,
                              BinaryOperator.maxBy(
                                  Comparator.comparingLong(ExtentLocation::getEpoch))));
              return locationsById.keySet().containsAll(extentIds)
                  ? Optional.of(List.copyOf(locationsById.values()))
                  : Optional.empty();
            });
  }
}

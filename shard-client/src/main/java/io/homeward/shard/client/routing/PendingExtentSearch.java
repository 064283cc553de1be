package io.homeward.shard.client.routing;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.ExtentMethods;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * Locates the extents of a home that a forced failover has left behind, by asking every storage
 * node of the other regions. Only extents that were still pending can be found.
 */
record PendingExtentSearch(RpcClient rpc, ClusterSnapshot snapshot, ClusterHealth health) {
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));

  /** Returns whether the shard cannot answer, and a bucket may still await its extents. */
  boolean replacesShard(int shardId) {
    return snapshot
            .findShard(shardId)
            .filter(shard -> health.isRegionReachable(shard.getHomeRegion()))
            .isEmpty()
        && Standbys.isAbandonedShard(snapshot, shardId);
  }

  /** Never fails. An outdated location gives the right bytes or a failure (I5). */
  CompletableFuture<List<ExtentLocation>> locateExtents(List<Long> extentIds) {
    var request = ExtentIdList.newBuilder().addAllExtentIds(extentIds).build();
    return Futures.collectAll(
            snapshot.getNodes().stream()
                .filter(
                    node ->
                        node.getRolesList().contains(Role.ROLE_STORAGE)
                            && health.isRegionReachable(node.getRegion())
                            && !health.isDown(node.getId()))
                .map(
                    node ->
                        rpc.call(
                                node.getId(),
                                ExtentMethods.FIND_PENDING_LOCATIONS,
                                request,
                                OPTIONS)
                            .exceptionally(_ -> CatalogResponse.getDefaultInstance()))
                .toList())
        .thenApply(
            responses -> {
              Map<Long, ExtentLocation> newestById = new TreeMap<>();
              responses.stream()
                  .flatMap(response -> response.getLocationsList().stream())
                  .forEach(
                      location ->
                          newestById.merge(
                              location.getExtentId(),
                              location.toBuilder().clearHomePrefix().build(),
                              BinaryOperator.maxBy(
                                  Comparator.comparingLong(ExtentLocation::getEpoch))));
              return List.copyOf(newestById.values());
            });
  }
}

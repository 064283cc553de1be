package io.homeward.shard.client.routing;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.ExtentMethods;
import io.homeward.shard.api.InterimReplicaIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Locates the extents of a shard that is lost or silent, by asking every storage node. Only extents
 * that were still pending can be found.
 */
public record PendingExtentSearch(RpcClient rpc, ClusterSnapshot snapshot, ClusterHealth health) {
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));

  /** The nodes in {@code silentNodeIds} have not answered, and so may hold any of the extents. */
  public record Result(List<ExtentLocation> locations, Set<Integer> silentNodeIds) {}

  /** Never fails. An outdated location gives the right bytes or a failure (I5). */
  public CompletableFuture<Result> locateExtents(List<Long> extentIds) {
    var request = ExtentIdList.newBuilder().addAllExtentIds(extentIds).build();
    Map<Long, ExtentLocation> locationsById = new TreeMap<>();
    Set<Integer> silentNodeIds = new TreeSet<>();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (Node node : snapshot.getNodes()) {
      if (!node.getRolesList().contains(Role.ROLE_STORAGE)) {
        continue;
      }
      silentNodeIds.add(node.getId());
      if (health.isRegionReachable(node.getRegion()) && !health.isDown(node.getId())) {
        calls.add(
            rpc.call(node.getId(), ExtentMethods.FIND_PENDING_LOCATIONS, request, OPTIONS)
                .thenAccept(
                    response -> {
                      silentNodeIds.remove(node.getId());
                      for (ExtentLocation location : response.getLocationsList()) {
                        locationsById.merge(
                            location.getExtentId(),
                            location.toBuilder().clearHomePrefix().build(),
                            PendingExtentSearch::mergeLocations);
                      }
                    }));
      }
    }
    return Futures.collectAll(calls)
        .handle((_, _) -> new Result(List.copyOf(locationsById.values()), silentNodeIds));
  }

  /** The holders of one placement may know different interim replicas. */
  private static ExtentLocation mergeLocations(ExtentLocation first, ExtentLocation second) {
    if (first.getEpoch() != second.getEpoch() || first.getNonce() != second.getNonce()) {
      return second.getEpoch() > first.getEpoch() ? second : first;
    }
    ExtentLocation.Builder merged = first.toBuilder();
    second.getPlacement().getReplicasList().stream()
        .filter(replica -> InterimReplicaIds.isInterim(replica.getReplicaId()))
        .filter(replica -> !first.getPlacement().getReplicasList().contains(replica))
        .forEach(merged.getPlacementBuilder()::addReplicas);
    return merged.build();
  }
}

package io.homeward.shard.leader.erasure;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.consensus.GroupHost;
import io.homeward.protocol.erasure.EraseIndexFilesRequest;
import io.homeward.protocol.erasure.EraseIndexFilesResponse;
import io.homeward.protocol.erasure.ReplicaErasure;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Starts the erasure of one node's shard replicas, and reports how far it has come.
 *
 * @param requestErasure takes a shard id and a log index
 */
public record IndexFileEraser(
    GroupHost host, BiFunction<Integer, Long, CompletableFuture<ReplicaErasure>> requestErasure) {

  public CompletableFuture<EraseIndexFilesResponse> handleRequest(EraseIndexFilesRequest request) {
    return host.listStoredGroupIds()
        .thenCompose(
            groupIds ->
                Futures.collectAll(
                    groupIds.stream()
                        .filter(groupId -> groupId != ClusterSnapshot.MAP_GROUP_ID)
                        .map(
                            shardId ->
                                eraseReplica(shardId, request.getLogIndexesOrDefault(shardId, 0)))
                        .toList()))
        .thenCombine(
            host.listIndexCopies(Duration.ofMillis(request.getMinCopyAgeMillis())),
            (replicas, copies) -> {
              var response = EraseIndexFilesResponse.newBuilder();
              replicas.forEach(each -> response.putReplicas(each.getKey(), each.getValue()));
              copies.forEach(path -> response.addCopyPaths(path.toString()));
              return response.build();
            });
  }

  private CompletableFuture<Map.Entry<Integer, ReplicaErasure>> eraseReplica(
      int shardId, long logIndex) {
    return requestErasure
        .apply(shardId, logIndex)
        .thenApply(erasure -> Map.entry(shardId, erasure));
  }
}

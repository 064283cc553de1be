package io.homeward.relocation;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.ExtentIds;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Lists the replicas that storage nodes still hold of lost shards' extents. */
record LostShardReplicas(RpcClient rpc) {
  private static final int PAGE_SIZE = 512;
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));

  CompletableFuture<List<ReplicaKey>> listFirstKeys(int nodeId, int shardId) {
    return listKeysAfter(nodeId, Placements.createKey(ExtentIds.create(shardId, 0), 0));
  }

  /** Returns the next keys in the shard of {@code startAfter}, and none at the end. */
  CompletableFuture<List<ReplicaKey>> listKeysAfter(int nodeId, ReplicaKey startAfter) {
    int shardId = ExtentIds.getShardId(startAfter.getExtentId());
    var request = ListReplicasRequest.newBuilder().setStartAfter(startAfter).setLimit(PAGE_SIZE);
    return rpc.call(nodeId, StorageMethods.LIST, request.build(), OPTIONS)
        .thenApply(
            page ->
                page.getReplicasList().stream()
                    .map(ReplicaInfo::getKey)
                    .filter(key -> ExtentIds.getShardId(key.getExtentId()) == shardId)
                    .toList());
  }

  CompletableFuture<Long> countReplicas(ClusterSnapshot snapshot, int nodeId) {
    return Futures.collectAll(
            snapshot.getLostShards().stream()
                .map(
                    shard ->
                        listFirstKeys(nodeId, shard.getId())
                            .thenCompose(keys -> countKeysFrom(nodeId, keys)))
                .toList())
        .thenApply(counts -> counts.stream().mapToLong(Long::longValue).sum());
  }

  private CompletableFuture<Long> countKeysFrom(int nodeId, List<ReplicaKey> keys) {
    return keys.isEmpty()
        ? CompletableFuture.completedFuture(0L)
        : listKeysAfter(nodeId, keys.getLast())
            .thenCompose(laterKeys -> countKeysFrom(nodeId, laterKeys))
            .thenApply(count -> count + keys.size());
  }

  /** Returns those of {@code nodes} that hold such a replica or do not answer. Never fails. */
  CompletableFuture<Set<Node>> findPossibleHolders(ClusterSnapshot snapshot, List<Node> nodes) {
    Set<Node> holders = new HashSet<>();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (Node node : nodes) {
      if (node.getRolesList().contains(Role.ROLE_STORAGE)) {
        for (Shard shard : snapshot.getLostShards()) {
          calls.add(
              listFirstKeys(node.getId(), shard.getId())
                  .handle((keys, failure) -> failure != null || !keys.isEmpty())
                  .thenAccept(
                      mayHold -> {
                        if (mayHold) {
                          holders.add(node);
                        }
                      }));
        }
      }
    }
    return Futures.collectAll(calls).thenApply(_ -> holders);
  }
}

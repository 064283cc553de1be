package io.homeward.relocation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.api.ExtentIds;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes this node's replicas of a lost home's extents, which no shard can retire any more, once
 * all buckets and standbys of that home are deleted. It belongs to the RPC client's scheduler.
 */
final class LostHomeCleanup {
  private static final int PAGE_SIZE = 512;

  private final int nodeId;
  private final Scheduler scheduler;
  private final StorageClient storage;
  private final ClusterView view;
  private CompletableFuture<?> cleanup = completedFuture(null);

  LostHomeCleanup(int nodeId, RpcClient rpc, ClusterView view) {
    this.nodeId = nodeId;
    this.view = view;
    scheduler = rpc.getScheduler();
    storage = new StorageClient(rpc);
  }

  /** Deletes up to one page of replicas for each shard, unless the previous call still runs. */
  void deleteNextReplicas() {
    if (cleanup.isDone()) {
      cleanup =
          Futures.collectAll(
              listObsoleteShardIds(view.getSnapshot()).stream().map(this::deletePage).toList());
    }
  }

  private CompletableFuture<Void> deletePage(int shardId) {
    var request =
        ListReplicasRequest.newBuilder()
            .setStartAfter(Placements.createKey(ExtentIds.create(shardId, 0), 0))
            .setLimit(PAGE_SIZE);
    return storage
        .listReplicas(nodeId, request.build())
        .thenApply(
            page ->
                page.getReplicasList().stream()
                    .map(ReplicaInfo::getKey)
                    .filter(key -> ExtentIds.getShardId(key.getExtentId()) == shardId)
                    .toList())
        .thenCompose(
            keys -> keys.isEmpty() ? completedFuture(null) : deleteIfObsolete(shardId, keys));
  }

  /** Asks the map's leader, because a resume of the map may have abandoned this node's copy. */
  private CompletableFuture<Void> deleteIfObsolete(int shardId, List<ReplicaKey> keys) {
    return Futures.completeOn(scheduler, view.refresh())
        .thenCompose(
            snapshot ->
                listObsoleteShardIds(snapshot).contains(shardId)
                    ? storage.deleteReplicas(nodeId, keys)
                    : completedFuture(null));
  }

  private static List<Integer> listObsoleteShardIds(ClusterSnapshot snapshot) {
    return snapshot.getLostShards().stream()
        .filter(
            shard ->
                Standbys.streamAllCopies(snapshot)
                    .noneMatch(bucket -> bucket.getHomeRegion().equals(shard.getHomeRegion())))
        .map(Shard::getId)
        .toList();
  }
}

package io.homeward.relocation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.client.ShardRouter;
import io.homeward.shard.client.standby.AwaitedQueue;
import io.homeward.storage.StorageClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes this node's replicas of a lost home's extents, which no shard can retire any more, once
 * all buckets and standbys of that home are deleted and no row of another home awaits them. It
 * belongs to the RPC client's scheduler.
 */
final class LostHomeCleanup {
  /** While some replicas are awaited, which each pass determines by a scan. */
  private static final Duration RESCAN_INTERVAL = Duration.ofSeconds(20);

  private final int nodeId;
  private final Scheduler scheduler;
  private final StorageClient storage;
  private final LostShardReplicas replicas;
  private final ShardRouter router;
  private final ClusterView view;
  private CompletableFuture<?> cleanup = completedFuture(null);

  /** As of the last complete scan. */
  private Set<Long> awaitedExtentIds = Set.of();

  LostHomeCleanup(int nodeId, RpcClient rpc, ShardRouter router, ClusterView view) {
    this.nodeId = nodeId;
    this.router = router;
    this.view = view;
    scheduler = rpc.getScheduler();
    storage = new StorageClient(rpc);
    replicas = new LostShardReplicas(rpc);
  }

  /** Starts a pass over this node's replicas, unless the previous one still runs. */
  void deleteNextReplicas() {
    if (cleanup.isDone()) {
      cleanup =
          Futures.collectAll(
                  listObsoleteShardIds(view.getSnapshot()).stream()
                      .map(shardId -> replicas.listFirstKeys(nodeId, shardId))
                      .toList())
              .thenCompose(
                  pages ->
                      pages.stream().allMatch(List::isEmpty) ? completedFuture(null) : runPass());
    }
  }

  /** Counts this node's replicas of all lost shards. */
  CompletableFuture<Long> countReplicas() {
    return replicas.countReplicas(view.getSnapshot(), nodeId);
  }

  /** Returns whether a bucket may need this extent of a lost shard, so that a repair is useful. */
  boolean mayBeAwaited(long extentId) {
    ClusterSnapshot snapshot = view.getSnapshot();
    return awaitedExtentIds.contains(extentId)
        || snapshot.getLostShards().stream()
            .filter(shard -> shard.getId() == ExtentIds.getShardId(extentId))
            .anyMatch(shard -> Standbys.isSourceRegion(snapshot, shard.getHomeRegion()));
  }

  /** Asks the map's leader, because a resume of the map may have abandoned this node's copy. */
  private CompletableFuture<Void> runPass() {
    return Futures.completeOn(scheduler, view.refresh())
        .thenCompose(
            snapshot ->
                AwaitedQueue.collectExtentIds(
                        router, AwaitedQueue.listLostShardQueues(snapshot), snapshot::isShardLost)
                    .thenCompose(
                        extentIds -> {
                          awaitedExtentIds = extentIds;
                          return Futures.collectAll(
                              listObsoleteShardIds(snapshot).stream()
                                  .map(
                                      shardId ->
                                          replicas
                                              .listFirstKeys(nodeId, shardId)
                                              .thenCompose(this::deleteReplicas))
                                  .toList());
                        }))
        .thenCompose(
            _ ->
                awaitedExtentIds.isEmpty()
                    ? completedFuture(null)
                    : Futures.sleep(scheduler, RESCAN_INTERVAL));
  }

  /** Deletes the unawaited ones among {@code keys}, and among their shard's later keys. */
  private CompletableFuture<Void> deleteReplicas(List<ReplicaKey> keys) {
    return keys.isEmpty()
        ? completedFuture(null)
        : storage
            .deleteReplicas(
                nodeId,
                keys.stream().filter(key -> !awaitedExtentIds.contains(key.getExtentId())).toList())
            .thenCompose(_ -> replicas.listKeysAfter(nodeId, keys.getLast()))
            .thenCompose(this::deleteReplicas);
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

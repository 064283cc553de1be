package io.homeward.relocation.inventory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.ShardRouter;
import io.homeward.shard.client.standby.AwaitedQueue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Finds the replicas whose extent a resumed shard has lost, but that a bucket's copy in another
 * home awaits. An instance serves one comparison, and scans the awaited rows at most once.
 */
final class AwaitedReplicas {
  private final ExtentCatalogClient catalog;
  private final Supplier<List<AwaitedQueue>> queues;
  private final Supplier<CompletableFuture<Set<Long>>> awaitedExtentIds;

  AwaitedReplicas(
      ShardRouter router, ExtentCatalogClient catalog, ClusterSnapshot snapshot, int shardId) {
    this.catalog = catalog;
    String homeRegion = snapshot.findShard(shardId).map(Shard::getHomeRegion).orElse("");
    queues = Suppliers.memoize(() -> AwaitedQueue.listQueuesFrom(snapshot, homeRegion));
    awaitedExtentIds =
        Suppliers.memoize(
            () -> AwaitedQueue.collectExtentIds(router, queues.get(), id -> id == shardId));
  }

  /** Returns those of {@code keys} that may be awaited: all, if a shard does not answer. */
  CompletableFuture<Set<ReplicaKey>> selectKeys(List<ReplicaKey> keys) {
    if (keys.isEmpty() || queues.get().isEmpty()) {
      return completedFuture(Set.of());
    }
    Set<ReplicaKey> selected = new HashSet<>(keys);
    return catalog
        .locateExtents(Lists.transform(keys, ReplicaKey::getExtentId))
        .thenCompose(
            locations -> {
              Set<Long> knownIds =
                  Set.copyOf(Lists.transform(locations, ExtentLocation::getExtentId));
              selected.removeIf(key -> knownIds.contains(key.getExtentId()));
              return selected.isEmpty() ? completedFuture(Set.of()) : awaitedExtentIds.get();
            })
        .thenAccept(extentIds -> selected.removeIf(key -> !extentIds.contains(key.getExtentId())))
        .handle((_, _) -> selected);
  }
}

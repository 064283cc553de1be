package io.homeward.operations;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.homeward.cluster.ClusterException;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.encryption.MasterKeyIds;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.shard.client.routing.IndexRouter;
import java.util.concurrent.CompletableFuture;

/** Finds the rows that need a master key which is not loaded. Call it on the router's scheduler. */
public record MasterKeyScan(IndexRouter router) {
  /** Fails if a failover of {@code primary} may make readable versions unreadable. */
  public CompletableFuture<Void> checkStandby(Bucket primary, MasterKeyIds loadedKeys) {
    Bucket standby = Standbys.getStandby(primary);
    Multiset<Long> bucketIds = HashMultiset.create();
    return Futures.collectAll(
            router.getClusterView().getSnapshot().getShards(standby.getHomeRegion()).stream()
                .map(
                    shard ->
                        scanShard(
                            shard,
                            FindKeysRequest.newBuilder().setLoadedMasterKeys(loadedKeys),
                            bucketIds))
                .toList())
        .thenRun(
            () -> {
              if (bucketIds.contains(standby.getId())) {
                throw new ClusterException(
                    ClusterException.Reason.INVALID_ARGUMENT,
                    "%d versions in the standby of bucket=%s need a master key that no gateway has. Restore the key, or remove the standby and add it again"
                        .formatted(bucketIds.count(standby.getId()), primary.getName()));
              }
            });
  }

  /**
   * Scans the versions, and then the parts of uploads. Adds the bucket of each find to {@code
   * bucketIds}.
   */
  CompletableFuture<Void> scanShard(
      Shard shard, FindKeysRequest.Builder request, Multiset<Long> bucketIds) {
    return router
        .findKeys(shard.getId(), request.build())
        .thenCompose(
            found -> {
              found.getKeysList().forEach(key -> bucketIds.add(key.getBucketId()));
              request.setCursor(found.getNextCursor());
              if (!found.getNextCursor().isEmpty()) {
                return scanShard(shard, request, bucketIds);
              }
              return request.getScansUploads()
                  ? completedFuture(null)
                  : scanShard(shard, request.setScansUploads(true), bucketIds);
            });
  }
}

package io.homeward.relocation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.client.ExtentLengths;
import io.homeward.shard.client.ShardRouter;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Compares the replicas of an open extent with its committed ranges. Every replica has synced a
 * range before its commit, so one that is short after the ranges were read is defective.
 */
record OpenExtentInspection(
    ClusterSnapshot snapshot,
    StorageClient storage,
    ShardRouter router,
    Shard shard,
    boolean verifiesBlocks) {

  /**
   * Returns the defective replicas among those that match {@code filter}. The result is empty if
   * the extent has no committed bytes, or if it has moved since {@code row} was read.
   */
  CompletableFuture<Optional<List<ReplicaKey>>> findDefectiveKeys(
      ExtentRow row, Predicate<Replica> filter) {
    return ExtentLengths.fetchEndOffset(router, snapshot, shard, row)
        .thenCompose(
            endOffset ->
                endOffset == 0
                    ? completedFuture(Optional.empty())
                    : inspectReplicas(row, filter, endOffset)
                        .thenCompose(keys -> confirmPlacement(row, keys)));
  }

  private CompletableFuture<List<ReplicaKey>> inspectReplicas(
      ExtentRow row, Predicate<Replica> filter, long endOffset) {
    return Futures.collectAll(
            ExtentRows.getPlacement(row).getReplicasList().stream()
                .filter(filter)
                .map(replica -> inspectReplica(row, replica, endOffset))
                .toList())
        .thenApply(keys -> keys.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<ReplicaKey>> inspectReplica(
      ExtentRow row, Replica replica, long endOffset) {
    Placement placement = ExtentRows.getPlacement(row);
    long requiredLength = Placements.getRequiredLength(placement, replica, endOffset);
    ReplicaKey key = Placements.createKey(ExtentRows.getId(row), replica.getReplicaId());
    return storage
        .inspectReplicas(replica.getNodeId(), List.of(key), verifiesBlocks)
        .thenApply(
            found ->
                requiredLength == 0
                        || found.stream()
                            .anyMatch(
                                info -> !info.getCorrupt() && info.getLength() >= requiredLength)
                    ? Optional.empty()
                    : Optional.of(key));
  }

  /** The replicas of an extent that has moved are rightly absent. */
  private CompletableFuture<Optional<List<ReplicaKey>>> confirmPlacement(
      ExtentRow row, List<ReplicaKey> defectiveKeys) {
    if (defectiveKeys.isEmpty()) {
      return completedFuture(Optional.of(defectiveKeys));
    }
    var extentIds = ExtentIdList.newBuilder().addExtentIds(ExtentRows.getId(row));
    return router
        .callCatalog(shard.getId(), CatalogRequest.newBuilder().setLocateExtents(extentIds).build())
        .thenApply(
            response ->
                response.getLocationsList().stream()
                    .filter(
                        location -> location.getPlacement().equals(ExtentRows.getPlacement(row)))
                    .findAny()
                    .map(_ -> defectiveKeys));
  }
}

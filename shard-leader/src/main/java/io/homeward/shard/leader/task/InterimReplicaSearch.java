package io.homeward.shard.leader.task;

import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.InterimReplicaIds;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import java.util.concurrent.CompletableFuture;

/** Asks the storage nodes of a pending extent's region for its interim replicas. */
final class InterimReplicaSearch {
  private InterimReplicaSearch() {}

  /** Returns whether a node holds one that {@code row} has not adopted, or does not answer. */
  static CompletableFuture<Boolean> mayHaveUnadoptedReplica(
      LeaderEnvironment environment, ExtentRow row) {
    var storage = new StorageClient(environment.rpc());
    ListReplicasRequest request =
        ListReplicasRequest.newBuilder()
            .setStartAfter(
                Placements.createKey(ExtentRows.getId(row), InterimReplicaIds.MIN_ID - 1))
            .setLimit(row.getAdoptedReplicaIdsCount() + 1)
            .build();
    return Futures.collectAll(
            environment.view().getSnapshot().getNodes(ExtentRows.getRegion(row)).stream()
                .filter(node -> node.getRolesList().contains(Role.ROLE_STORAGE))
                .map(node -> storage.listReplicas(node.getId(), request))
                .toList())
        .thenApply(
            pages ->
                pages.stream()
                    .flatMap(page -> page.getReplicasList().stream())
                    .map(ReplicaInfo::getKey)
                    .filter(key -> key.getExtentId() == ExtentRows.getId(row))
                    .anyMatch(key -> !row.getAdoptedReplicaIdsList().contains(key.getReplicaId())))
        .exceptionally(_ -> true);
  }
}

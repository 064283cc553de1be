package io.homeward.shard.leader.catalog;

import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.RetiredReplica;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentRows;
import io.homeward.storage.StorageClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Deletes replicas shortly after a logged command has retired them. It tries once: what a failure
 * or a change of leader leaves is deleted by the node's next inventory.
 */
final class ReplicaDeleter {
  /** Lets a read that has just resolved the old placement finish without resolving again. */
  private static final Duration DELAY = Duration.ofSeconds(2);

  private static final int CAPACITY = 100_000;

  private record Deletion(long dueNanos, RetiredReplica replica) {}

  private final LeaderEnvironment environment;
  private final NodeStates nodes;
  private final StorageClient storage;
  private final Queue<Deletion> deletions = new ArrayDeque<>();

  ReplicaDeleter(LeaderEnvironment environment, CatalogLog log) {
    this.environment = environment;
    this.nodes = new NodeStates(environment.view(), environment.health());
    this.storage = new StorageClient(environment.rpc());
    log.addListener(
        response ->
            response.getRetiredReplicasList().stream()
                .filter(
                    replica ->
                        !mayBeLastCopy(
                            replica.getKey(), response, log.getLocalState().getNextNumber()))
                .forEach(this::add));
  }

  /**
   * The target of a lease from before a resume may have been swapped in by a lost commit. Unless
   * the extent has been copied since, the inventory decides about it.
   */
  private static boolean mayBeLastCopy(ReplicaKey key, CatalogResponse response, long nextNumber) {
    return ExtentIds.predatesResume(key.getReplicaId(), nextNumber)
        && response.getRowsList().stream()
            .filter(row -> ExtentRows.getId(row) == key.getExtentId())
            .anyMatch(
                row ->
                    ExtentRows.getPlacement(row).getReplicasList().stream()
                        .allMatch(
                            each -> ExtentIds.predatesResume(each.getReplicaId(), nextNumber)));
  }

  private void add(RetiredReplica replica) {
    if (deletions.size() < CAPACITY) {
      deletions.add(new Deletion(environment.getNanoTime() + DELAY.toNanos(), replica));
    }
  }

  void tick() {
    long nowNanos = environment.getNanoTime();
    Map<Integer, List<ReplicaKey>> keysByNodeId = new TreeMap<>();
    while (!deletions.isEmpty() && deletions.element().dueNanos() - nowNanos <= 0) {
      RetiredReplica replica = deletions.remove().replica();
      if (!nodes.isGone(replica.getNodeId())) {
        keysByNodeId
            .computeIfAbsent(replica.getNodeId(), _ -> new ArrayList<>())
            .add(replica.getKey());
      }
    }
    keysByNodeId.forEach(storage::deleteReplicas);
  }
}

package io.homeward.replication;

import io.homeward.cluster.ClusterHealth;
import io.homeward.common.Futures;
import io.homeward.extents.ShardRouter;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CatalogStatistics;
import io.homeward.protocol.extents.EvictReplicas;
import io.homeward.protocol.extents.UsageRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Evens out the disks of a home region, in rounds. Each shard spreads its own replicas over the
 * nodes in proportion to their capacity, so shards need no coordination. A round marks replicas in
 * the extent rows, and the next starts when they have moved, so it resumes from any interruption.
 */
final class Rebalancer {
  /** A node within this fraction of its share is left alone. */
  private static final double TOLERANCE = 0.05;

  private final ShardRouter router;
  private final ClusterHealth health;

  Rebalancer(ShardRouter router, ClusterHealth health) {
    this.router = router;
    this.health = health;
  }

  CompletableFuture<RebalanceProgress> runRound(
      List<Node> nodes, Map<Integer, CatalogStatistics> statisticsByShardId) {
    List<Node> liveNodes =
        nodes.stream().filter(node -> health.getHealth(node.getId()).isAlive()).toList();
    return Futures.collectAll(
            statisticsByShardId.entrySet().stream()
                .map(shard -> runRound(liveNodes, shard.getKey(), shard.getValue()))
                .toList())
        .thenApply(
            shards ->
                new RebalanceProgress(
                    shards.stream().mapToLong(RebalanceProgress::surplusBytes).sum(),
                    shards.stream().mapToLong(RebalanceProgress::movingExtentCount).sum()));
  }

  private CompletableFuture<RebalanceProgress> runRound(
      List<Node> nodes, int shardId, CatalogStatistics statistics) {
    double bytesPerCapacity =
        (double) nodes.stream().mapToLong(node -> getBytes(statistics, node)).sum()
            / Math.max(1, nodes.stream().mapToLong(this::getCapacity).sum());
    long movingCount = statistics.getEvictingExtentCount();
    long totalSurplus = 0;
    List<CompletableFuture<CatalogResponse>> evictions = new ArrayList<>();
    for (Node node : nodes) {
      double share = bytesPerCapacity * (double) getCapacity(node);
      long surplus = Math.max(0, getBytes(statistics, node) - (long) share);
      totalSurplus += surplus;
      if (movingCount == 0 && (double) surplus > share * TOLERANCE) {
        var evict = EvictReplicas.newBuilder().setNodeId(node.getId()).setBytes(surplus);
        evictions.add(
            router.callCatalog(
                shardId, CatalogRequest.newBuilder().setEvictReplicas(evict).build()));
      }
    }
    long surplusBytes = totalSurplus;
    return Futures.collectAll(evictions)
        .thenApply(
            responses ->
                new RebalanceProgress(
                    surplusBytes,
                    movingCount
                        + responses.stream().mapToLong(CatalogResponse::getRowsCount).sum()));
  }

  private static long getBytes(CatalogStatistics statistics, Node node) {
    return statistics.getNodesOrDefault(node.getId(), UsageRow.getDefaultInstance()).getBytes();
  }

  private long getCapacity(Node node) {
    return health.getHealth(node.getId()).disk().capacityBytes();
  }
}

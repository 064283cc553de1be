package io.homeward.replication;

import io.homeward.cluster.ClusterHealth;
import io.homeward.cluster.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.extents.ExtentIds;
import io.homeward.extents.ExtentRows;
import io.homeward.protocol.cluster.Region;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.CatalogStatistics;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.replication.ReplicationStatus.Backlog;
import io.homeward.replication.ReplicationStatus.Totals;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Builds one {@link ReplicationStatus}. Shards count the sealed extents; the length of an open
 * extent is known only to its storage nodes, which are asked afterwards.
 */
final class ReplicationStatusCollector {
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterSnapshot snapshot;
  private final ClusterHealth health;
  private final Scheduler scheduler;
  private final StorageClient storage;
  private final Map<Integer, CatalogStatistics> statisticsByShardId;
  private final Map<Long, Long> replicaLengthsByExtentId = new HashMap<>();
  private final Set<Integer> answeredNodeIds = new HashSet<>();

  /** {@code statisticsByShardId} lacks the shards that did not answer. */
  ReplicationStatusCollector(
      ClusterSnapshot snapshot,
      ClusterHealth health,
      Scheduler scheduler,
      StorageClient storage,
      Map<Integer, CatalogStatistics> statisticsByShardId) {
    this.snapshot = snapshot;
    this.health = health;
    this.scheduler = scheduler;
    this.storage = storage;
    this.statisticsByShardId = statisticsByShardId;
  }

  CompletableFuture<ReplicationStatus> collect() {
    Map<Integer, List<ReplicaKey>> keysByNodeId = new TreeMap<>();
    for (ExtentRow row : listOpenExtents()) {
      if (isPending(row) || hasDownReplica(row)) {
        for (Replica replica : ExtentRows.getPlacement(row).getReplicasList()) {
          keysByNodeId
              .computeIfAbsent(replica.getNodeId(), _ -> new ArrayList<>())
              .add(Placements.createKey(ExtentRows.getId(row), replica.getReplicaId()));
        }
      }
    }
    List<CompletableFuture<Void>> inspections =
        keysByNodeId.entrySet().stream()
            .filter(entry -> !health.isDown(entry.getKey()))
            .map(entry -> inspect(entry.getKey(), entry.getValue()))
            .toList();
    return CompletableFuture.anyOf(
            Futures.collectAll(inspections), Futures.sleep(scheduler, INSPECTION_TIMEOUT))
        .thenApply(_ -> new ReplicationStatus(sumBacklogs(), sumTotals()));
  }

  private CompletableFuture<Void> inspect(int nodeId, List<ReplicaKey> keys) {
    return storage
        .inspectReplicas(nodeId, keys, /* verify= */ false)
        .thenAccept(
            replicas -> {
              answeredNodeIds.add(nodeId);
              for (ReplicaInfo replica : replicas) {
                replicaLengthsByExtentId.merge(
                    replica.getKey().getExtentId(), replica.getLength(), Math::max);
              }
            })
        .exceptionally(_ -> null);
  }

  private Map<String, Backlog> sumBacklogs() {
    Map<String, Backlog> backlogs = new TreeMap<>();
    for (Region region : snapshot.getMap().getRegionsList()) {
      findBacklog(region.getName()).ifPresent(backlog -> backlogs.put(region.getName(), backlog));
    }
    return backlogs;
  }

  private Optional<Backlog> findBacklog(String region) {
    Backlog total = Backlog.EMPTY;
    for (Shard shard : snapshot.getShards()) {
      if (shard.getHomeRegion().equals(region)) {
        continue;
      }
      CatalogStatistics statistics = statisticsByShardId.get(shard.getId());
      if (statistics == null) {
        return Optional.empty();
      }
      if (statistics.containsBacklogs(region)) {
        var sealed = statistics.getBacklogsOrThrow(region);
        total =
            total.add(
                new Backlog(
                    sealed.getPendingBytes(),
                    sealed.getPendingExtentCount(),
                    Duration.ofMillis(sealed.getOldestAgeMillis())));
      }
      for (ExtentRow row : statistics.getOpenExtentsList()) {
        if (ExtentRows.getRegion(row).equals(region)) {
          if (listNodeIds(row).stream().noneMatch(answeredNodeIds::contains)) {
            return Optional.empty();
          }
          long liveBytes = getOpenLiveBytes(row);
          total = total.add(new Backlog(liveBytes, liveBytes > 0 ? 1 : 0, Duration.ZERO));
        }
      }
    }
    return Optional.of(total);
  }

  private Optional<Totals> sumTotals() {
    if (statisticsByShardId.size() < snapshot.getShards().size()) {
      return Optional.empty();
    }
    long underReplicatedCount =
        listOpenExtents().stream()
            .filter(row -> hasDownReplica(row) && getOpenLiveBytes(row) > 0)
            .count();
    long lostCount = 0;
    Map<Integer, Long> replicaCounts = new TreeMap<>();
    for (CatalogStatistics statistics : statisticsByShardId.values()) {
      underReplicatedCount += statistics.getUnderReplicatedExtentCount();
      lostCount += statistics.getLostExtentCount();
      statistics
          .getNodesMap()
          .forEach((nodeId, usage) -> replicaCounts.merge(nodeId, usage.getCount(), Long::sum));
    }
    return Optional.of(new Totals(underReplicatedCount, lostCount, replicaCounts));
  }

  /** Never returns 0 for an extent with bytes, because its releases may lie past those bytes. */
  private long getOpenLiveBytes(ExtentRow row) {
    long length =
        replicaLengthsByExtentId.getOrDefault(ExtentRows.getId(row), 0L)
            * Placements.getRequiredReplicaCount(ExtentRows.getPlacement(row).getLayout());
    return length == 0 ? 0 : Math.max(1, length - row.getReleasedBytes());
  }

  private List<ExtentRow> listOpenExtents() {
    return statisticsByShardId.values().stream()
        .flatMap(statistics -> statistics.getOpenExtentsList().stream())
        .toList();
  }

  private boolean isPending(ExtentRow row) {
    Shard shard = snapshot.findShard(ExtentIds.getShardId(ExtentRows.getId(row))).orElseThrow();
    return !shard.getHomeRegion().equals(ExtentRows.getRegion(row));
  }

  private boolean hasDownReplica(ExtentRow row) {
    return listNodeIds(row).stream().anyMatch(health::isDown);
  }

  private static List<Integer> listNodeIds(ExtentRow row) {
    return ExtentRows.getPlacement(row).getReplicasList().stream().map(Replica::getNodeId).toList();
  }
}

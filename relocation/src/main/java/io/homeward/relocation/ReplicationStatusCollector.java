package io.homeward.relocation;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.Region;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.CatalogStatistics;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.storage.AppendAge;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.relocation.ReplicationStatus.Backlog;
import io.homeward.relocation.ReplicationStatus.Totals;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentRows;
import io.homeward.storage.Placements;
import io.homeward.storage.ReplicaInspection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Builds one {@link ReplicationStatus}. Shards count the sealed extents; the length of an open
 * extent is known only to its storage nodes, which are asked afterwards.
 */
final class ReplicationStatusCollector {
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterSnapshot snapshot;
  private final ClusterHealth health;
  private final RpcClient rpc;
  private final Map<Integer, CatalogStatistics> statisticsByShardId;
  private final ReplicaInspection inspection = new ReplicaInspection();
  private final Set<String> incompleteRegions = new TreeSet<>();

  /** {@code statisticsByShardId} lacks the shards that did not answer. */
  ReplicationStatusCollector(
      ClusterSnapshot snapshot,
      ClusterHealth health,
      RpcClient rpc,
      Map<Integer, CatalogStatistics> statisticsByShardId) {
    this.snapshot = snapshot;
    this.health = health;
    this.rpc = rpc;
    this.statisticsByShardId = statisticsByShardId;
  }

  CompletableFuture<ReplicationStatus> collect() {
    listOpenExtents().stream()
        .filter(row -> isPending(row) || hasDownReplica(row))
        .forEach(this::addToInspection);
    statisticsByShardId.values().stream()
        .flatMap(statistics -> statistics.getBacklogsMap().values().stream())
        .flatMap(backlog -> backlog.getOldestExtentsList().stream())
        .forEach(this::addToInspection);
    return inspection
        .run(rpc, INSPECTION_TIMEOUT)
        .thenApply(
            _ ->
                new ReplicationStatus(
                    sumBacklogs(),
                    incompleteRegions,
                    sumTotals(),
                    statisticsByShardId.size() == snapshot.getShards().size()));
  }

  private void addToInspection(ExtentRow row) {
    listReplicas(row).stream()
        .filter(replica -> !health.isDown(replica.getNodeId()))
        .forEach(replica -> inspection.addReplica(ExtentRows.getId(row), replica));
  }

  private Map<String, Backlog> sumBacklogs() {
    Map<String, Backlog> backlogs = new TreeMap<>();
    for (Region region : snapshot.getMap().getRegionsList()) {
      findBacklog(region.getName()).ifPresent(backlog -> backlogs.put(region.getName(), backlog));
    }
    return backlogs;
  }

  /** Adds {@code region} to {@code incompleteRegions} if the result is only a lower bound. */
  private Optional<Backlog> findBacklog(String region) {
    Backlog total = Backlog.EMPTY;
    boolean hasAnswer = false;
    for (Shard shard : snapshot.getShards()) {
      if (shard.getHomeRegion().equals(region)) {
        continue;
      }
      CatalogStatistics statistics = statisticsByShardId.get(shard.getId());
      if (statistics == null) {
        incompleteRegions.add(region);
        continue;
      }
      hasAnswer = true;
      if (statistics.containsBacklogs(region)) {
        var sealed = statistics.getBacklogsOrThrow(region);
        total =
            total.add(
                new Backlog(
                    sealed.getPendingBytes(),
                    sealed.getPendingExtentCount(),
                    Duration.ofMillis(
                        sealed.getOldestExtentsList().stream()
                            .mapToLong(this::getAgeMillis)
                            .reduce(sealed.getOldestAgeMillis(), Math::max))));
      }
      for (ExtentRow row : statistics.getOpenExtentsList()) {
        if (ExtentRows.getRegion(row).equals(region)) {
          if (listReplicas(row).stream()
              .noneMatch(replica -> inspection.isAnswered(ExtentRows.getId(row), replica))) {
            incompleteRegions.add(region);
          }
          long liveBytes = getOpenLiveBytes(row);
          if (liveBytes > 0) {
            total = total.add(new Backlog(liveBytes, 1, Duration.ofMillis(getAgeMillis(row))));
          }
        }
      }
    }
    return hasAnswer || !incompleteRegions.contains(region) ? Optional.of(total) : Optional.empty();
  }

  private Totals sumTotals() {
    long underReplicatedCount =
        listOpenExtents().stream()
            .filter(row -> hasDownReplica(row) && getOpenLiveBytes(row) > 0)
            .count();
    long lostCount = 0;
    long unreadableCount = 0;
    long concentratedCount = 0;
    long unavailableCount = 0;
    Map<Integer, Long> replicaCounts = new TreeMap<>();
    for (CatalogStatistics statistics : statisticsByShardId.values()) {
      underReplicatedCount += statistics.getUnderReplicatedExtentCount();
      lostCount += statistics.getLostExtentCount() - statistics.getUnreadableExtentCount();
      unreadableCount += statistics.getUnreadableExtentCount();
      concentratedCount += statistics.getConcentratedExtentCount();
      unavailableCount += statistics.getUnavailableExtentCount();
      statistics
          .getNodesMap()
          .forEach((nodeId, usage) -> replicaCounts.merge(nodeId, usage.getCount(), Long::sum));
    }
    return new Totals(
        underReplicatedCount,
        unavailableCount,
        statisticsByShardId.values().stream().anyMatch(CatalogStatistics::getIsSampled),
        lostCount,
        unreadableCount,
        concentratedCount,
        replicaCounts);
  }

  /** Never returns 0 for an extent with bytes, because its releases may lie past those bytes. */
  private long getOpenLiveBytes(ExtentRow row) {
    long length =
        listFoundReplicas(row).mapToLong(ReplicaInfo::getLength).max().orElse(0)
            * Placements.getRequiredReplicaCount(ExtentRows.getPlacement(row).getLayout());
    return length == 0 ? 0 : ExtentRows.getPendingBytes(row, length);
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
    return listReplicas(row).stream().map(Replica::getNodeId).anyMatch(health::isDown);
  }

  /** Returns the age of the extent's first byte that is live and not home. */
  private long getAgeMillis(ExtentRow row) {
    long extentId = ExtentRows.getId(row);
    long offset =
        statisticsByShardId
            .getOrDefault(ExtentIds.getShardId(extentId), CatalogStatistics.getDefaultInstance())
            .getFirstPendingOffsetsOrDefault(extentId, 0);
    long replicaOffset =
        offset / Placements.getRequiredReplicaCount(ExtentRows.getPlacement(row).getLayout());
    return listFoundReplicas(row)
        .mapToLong(
            replica ->
                replica.getAppendAgesList().stream()
                    .filter(append -> append.getOffset() <= replicaOffset)
                    .mapToLong(AppendAge::getAgeMillis)
                    .reduce(replica.getAgeMillis(), Math::min))
        .max()
        .orElse(0);
  }

  private Stream<ReplicaInfo> listFoundReplicas(ExtentRow row) {
    return listReplicas(row).stream()
        .flatMap(replica -> inspection.findReplica(ExtentRows.getId(row), replica).stream());
  }

  private static List<Replica> listReplicas(ExtentRow row) {
    return ExtentRows.getPlacement(row).getReplicasList();
  }
}

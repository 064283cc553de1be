package io.homeward.shard.leader.catalog;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CatalogStatistics;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ListExtents;
import io.homeward.protocol.extents.ListReferences;
import io.homeward.protocol.extents.RegionBacklog;
import io.homeward.protocol.extents.ReplicaReference;
import io.homeward.protocol.extents.UsageRow;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.state.catalog.CatalogReader;
import io.homeward.shard.state.catalog.ExtentFlag;
import io.homeward.storage.Placements;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The read-only requests, each answered from one state of the catalog, on any thread. */
final class CatalogQueries {
  private static final int MAX_PAGE_SIZE = 512;

  /** Beyond this many replicas of one node, an extent that lost two is counted twice. */
  private static final int MAX_EXAMINED_REPLICAS = 1024;

  /** The extent that was written first need not be the one that was sealed first. */
  private static final int OLDEST_EXTENT_COUNT = 32;

  private final LeaderEnvironment environment;
  private final NodeStates nodes;
  private final String homeRegion;

  CatalogQueries(LeaderEnvironment environment, String homeRegion) {
    this.homeRegion = homeRegion;
    this.environment = environment;
    this.nodes = new NodeStates(environment.view(), environment.health());
  }

  static CatalogResponse locateExtents(CatalogReader catalog, List<Long> extentIds) {
    List<ExtentRow> rows = catalog.findExtents(extentIds);
    CatalogResponse.Builder response = CatalogResponse.newBuilder();
    rows.forEach(row -> response.addLocations(row.getLocation()));
    return response.putAllLostOffsets(findLostOffsets(extentIds, rows)).build();
  }

  /** Those of {@code extentIds} that have no row among {@code rows} are lost from offset 0. */
  static Map<Long, Long> findLostOffsets(List<Long> extentIds, List<ExtentRow> rows) {
    Map<Long, Long> offsets = new TreeMap<>();
    extentIds.forEach(extentId -> offsets.put(extentId, 0L));
    for (ExtentRow row : rows) {
      offsets.remove(ExtentRows.getId(row));
      ExtentRows.findLostOffset(row)
          .ifPresent(offset -> offsets.put(ExtentRows.getId(row), offset));
    }
    return offsets;
  }

  /** Returns whether the storage nodes of {@code region} must know this shard's placements. */
  boolean allowsInterimReplicas(String region) {
    return !region.equals(homeRegion);
  }

  CatalogResponse listReferences(CatalogReader catalog, ListReferences request) {
    int limit = Math.clamp(request.getLimit(), 1, MAX_PAGE_SIZE);
    List<ReplicaKey> keys =
        catalog.listReferences(request.getNodeId(), request.getStartAfter(), limit);
    CatalogResponse.Builder response =
        CatalogResponse.newBuilder()
            .setNextNumber(catalog.getNextNumber())
            .setHasMore(keys.size() == limit);
    for (ReplicaKey key : keys) {
      ExtentRow row = catalog.findExtent(key.getExtentId()).orElseThrow();
      boolean isPlaced =
          ExtentRows.getPlacement(row).getReplicasList().stream()
              .anyMatch(replica -> replica.getReplicaId() == key.getReplicaId());
      boolean isRequired = isPlaced && ExtentRows.hasLiveBytes(row);
      ReplicaReference.Builder reference =
          response
              .addReferencesBuilder()
              .setKey(key)
              .setRequiredLength(isRequired ? ExtentRows.getReplicaLength(row) : 0)
              .setIsDamaged(row.getDamagedReplicaIdsList().contains(key.getReplicaId()));
      if (ExtentRows.hasLiveBytes(row) && ExtentRows.isInHomePrefix(row, key.getReplicaId())) {
        reference
            .setIsInHomePrefix(true)
            .setRequiredLength(ExtentRows.getReplicaLength(ExtentRows.createHomePrefixRow(row)))
            .setIsDamaged(row.getDamagedPrefixReplicaIdsList().contains(key.getReplicaId()));
      }
      reference.setNeedsTailReport(
          isPlaced
              && ExtentRows.getRegion(row).equals(homeRegion)
              && ExtentRows.mayHaveUnscheduledTail(row));
      if (isPlaced && allowsInterimReplicas(ExtentRows.getRegion(row))) {
        reference
            .getPendingPlacementBuilder()
            .setLocation(row.getLocation().toBuilder().clearHomePrefix())
            .setReplicaLength(ExtentRows.getReplicaLength(row))
            .addAllAdoptedReplicaIds(row.getAdoptedReplicaIdsList());
      }
    }
    return response.build();
  }

  static CatalogResponse listExtents(CatalogReader catalog, ListExtents request) {
    int limit = Math.clamp(request.getLimit(), 1, MAX_PAGE_SIZE);
    long startAfter = request.getStartAfterExtentId();
    if (request.getNodeId() != 0) {
      List<ReplicaKey> keys =
          catalog.listReferences(
              request.getNodeId(), Placements.createKey(startAfter + 1, 0), limit);
      return CatalogResponse.newBuilder()
          .addAllRows(
              catalog.findExtents(keys.stream().map(ReplicaKey::getExtentId).distinct().toList()))
          .setHasMore(keys.size() == limit)
          .build();
    }
    List<ExtentRow> rows =
        request.getFilter() == ListExtents.Filter.FILTER_LOST
            ? catalog.findExtents(catalog.listFlaggedExtentIds(ExtentFlag.LOST, startAfter, limit))
            : catalog.listExtents(startAfter, limit);
    return CatalogResponse.newBuilder().addAllRows(rows).setHasMore(rows.size() == limit).build();
  }

  CatalogStatistics.Builder getStatistics(CatalogReader catalog) {
    Map<Integer, UsageRow> usageByNodeId = catalog.getUsageByNodeId();
    CatalogStatistics.Builder statistics =
        CatalogStatistics.newBuilder()
            .putAllNodes(usageByNodeId)
            .setLostExtentCount(catalog.countFlaggedExtents(ExtentFlag.LOST))
            .addAllOpenExtents(catalog.listFlaggedExtents(ExtentFlag.OPEN));
    List<ExtentRow> lostRows =
        catalog.listFlaggedExtents(ExtentFlag.LOST).stream().filter(ExtentRows::isLost).toList();
    countDegradedExtents(catalog, lostRows, statistics);
    statistics.setUnreadableExtentCount(lostRows.stream().filter(ExtentRows::mayRecover).count());
    lostRows.stream().filter(ExtentRow::getLost).forEach(row -> subtractReplicas(statistics, row));
    long nowMillis = environment.getScheduler().getEpochMillis();
    catalog
        .getPendingUsageByRegion()
        .forEach(
            (region, usage) -> {
              List<ExtentRow> oldest =
                  catalog.listOldestPendingExtents(region, OLDEST_EXTENT_COUNT);
              long oldestMillis = oldest.getFirst().getSealedAtMillis();
              statistics.putBacklogs(
                  region,
                  RegionBacklog.newBuilder()
                      .addAllOldestExtents(oldest)
                      .setPendingBytes(usage.getBytes())
                      .setPendingExtentCount(usage.getCount())
                      .setOldestAgeMillis(Math.max(0, nowMillis - oldestMillis))
                      .build());
            });
    lostRows.stream()
        .filter(this::isUnreadablePending)
        .forEach(row -> addToBacklog(statistics, row, nowMillis));
    Stream.concat(
            statistics.getOpenExtentsList().stream(),
            statistics.getBacklogsMap().values().stream()
                .flatMap(backlog -> backlog.getOldestExtentsList().stream()))
        .forEach(
            row -> {
              long extentId = ExtentRows.getId(row);
              long offset = Placements.getHomePrefixLength(row.getLocation());
              if (row.getReleasedBytes() > 0) {
                offset = catalog.findFirstLiveOffset(extentId, offset);
              }
              if (offset > 0) {
                statistics.putFirstPendingOffsets(extentId, offset);
              }
            });
    return statistics;
  }

  /** No task moves the replicas of a lost extent, so no evacuation may wait for them. */
  private static void subtractReplicas(CatalogStatistics.Builder statistics, ExtentRow row) {
    for (Replica replica : ExtentRows.listReferencedReplicas(row)) {
      UsageRow usage = statistics.getNodesOrThrow(replica.getNodeId());
      if (usage.getCount() == 1) {
        statistics.removeNodes(replica.getNodeId());
      } else {
        statistics.putNodes(
            replica.getNodeId(),
            usage.toBuilder()
                .setCount(usage.getCount() - 1)
                .setBytes(usage.getBytes() - ExtentRows.getReplicaLength(row))
                .build());
      }
    }
  }

  /** The stored counters omit such an extent, but it still goes home if a disk returns. */
  private boolean isUnreadablePending(ExtentRow row) {
    return row.getUnreadable() && !row.getLost() && !ExtentRows.getRegion(row).equals(homeRegion);
  }

  private static void addToBacklog(
      CatalogStatistics.Builder statistics, ExtentRow row, long nowMillis) {
    String region = ExtentRows.getRegion(row);
    RegionBacklog backlog =
        statistics.getBacklogsOrDefault(region, RegionBacklog.getDefaultInstance());
    statistics.putBacklogs(
        region,
        backlog.toBuilder()
            .setPendingBytes(
                backlog.getPendingBytes() + ExtentRows.getPendingBytes(row, row.getLength()))
            .setPendingExtentCount(backlog.getPendingExtentCount() + 1)
            .setOldestAgeMillis(
                Math.max(backlog.getOldestAgeMillis(), nowMillis - row.getSealedAtMillis()))
            .build());
  }

  /** Counts sealed extents with live bytes that have a damaged replica, or one on a failed node. */
  private void countDegradedExtents(
      CatalogReader catalog, List<ExtentRow> lostRows, CatalogStatistics.Builder statistics) {
    Multiset<Integer> lostReplicaNodeIds = HashMultiset.create();
    lostRows.stream()
        .flatMap(row -> ExtentRows.listReferencedReplicas(row).stream())
        .forEach(replica -> lostReplicaNodeIds.add(replica.getNodeId()));
    Set<Long> lostExtentIds = lostRows.stream().map(ExtentRows::getId).collect(toSet());
    Map<Long, ExtentRow> rowsById = new HashMap<>();
    List<ExtentRow> prefixCandidates = new ArrayList<>(lostRows);
    long unexaminedCount = 0;
    for (Map.Entry<Integer, UsageRow> node : statistics.getNodesMap().entrySet()) {
      if (nodes.isGone(node.getKey())) {
        int lostCount = lostReplicaNodeIds.count(node.getKey());
        List<ReplicaKey> keys =
            catalog
                .listReferences(
                    node.getKey(),
                    ReplicaKey.getDefaultInstance(),
                    MAX_EXAMINED_REPLICAS + lostCount)
                .stream()
                .filter(key -> !lostExtentIds.contains(key.getExtentId()))
                .toList();
        List<ExtentRow> rows =
            catalog.findExtents(keys.stream().map(ReplicaKey::getExtentId).toList());
        prefixCandidates.addAll(rows);
        rows.stream()
            .filter(row -> ExtentRows.hasReadableBytes(row) && hasReplicaOn(row, node.getKey()))
            .forEach(row -> rowsById.put(ExtentRows.getId(row), row));
        unexaminedCount += node.getValue().getCount() - lostCount - keys.size();
      }
    }
    long undamagedCount =
        rowsById.values().stream().filter(row -> row.getDamagedReplicaIdsCount() == 0).count();
    // No index has damaged prefixes, but only the extents that precede a backlog are streamed.
    catalog
        .getPendingUsageByRegion()
        .keySet()
        .forEach(
            region ->
                prefixCandidates.addAll(
                    catalog.listOldestPendingExtents(region, OLDEST_EXTENT_COUNT)));
    long prefixCount =
        prefixCandidates.stream()
            .filter(row -> !rowsById.containsKey(ExtentRows.getId(row)))
            .filter(row -> ExtentRows.isLost(row) || row.getDamagedReplicaIdsCount() == 0)
            .filter(this::hasDegradedPrefix)
            .map(ExtentRows::getId)
            .distinct()
            .count();
    statistics
        .setUnderReplicatedExtentCount(
            prefixCount
                + undamagedCount
                + unexaminedCount
                + catalog.countFlaggedExtents(ExtentFlag.DAMAGED))
        .setIsSampled(unexaminedCount > 0)
        .setUnavailableExtentCount(
            rowsById.values().stream().filter(row -> nodes.countSpareReplicas(row) < 0).count());
  }

  /** Returns whether the extent's first bytes are home, and need a repair that is possible. */
  private boolean hasDegradedPrefix(ExtentRow row) {
    if (!ExtentRows.hasLiveBytes(row) || !row.getLocation().hasHomePrefix()) {
      return false;
    }
    ExtentRow prefix = ExtentRows.createHomePrefixRow(row);
    return nodes.countSpareReplicas(prefix) >= 0
        && !ExtentRows.getPlacement(prefix).getReplicasList().stream()
            .allMatch(replica -> nodes.isIntact(prefix, replica));
  }

  private static boolean hasReplicaOn(ExtentRow row, int nodeId) {
    return ExtentRows.getPlacement(row).getReplicasList().stream()
        .anyMatch(replica -> replica.getNodeId() == nodeId);
  }
}

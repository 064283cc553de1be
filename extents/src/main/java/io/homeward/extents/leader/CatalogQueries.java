package io.homeward.extents.leader;

import io.homeward.extents.ExtentRows;
import io.homeward.extents.catalog.CatalogReader;
import io.homeward.extents.catalog.ExtentFlag;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CatalogStatistics;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ListExtents;
import io.homeward.protocol.extents.ListReferences;
import io.homeward.protocol.extents.RegionBacklog;
import io.homeward.protocol.extents.ReplicaReference;
import io.homeward.protocol.extents.UsageRow;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.ReplicaKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The read-only requests, each answered from one state of the catalog. */
final class CatalogQueries {
  private static final int MAX_PAGE_SIZE = 512;

  /** Beyond this many replicas of one node, an extent that lost two is counted twice. */
  private static final int MAX_EXAMINED_REPLICAS = 1024;

  private final LeaderEnvironment environment;
  private final NodeStates nodes;

  CatalogQueries(LeaderEnvironment environment) {
    this.environment = environment;
    this.nodes = new NodeStates(environment.view(), environment.health());
  }

  static CatalogResponse locateExtents(CatalogReader catalog, List<Long> extentIds) {
    CatalogResponse.Builder response = CatalogResponse.newBuilder();
    catalog.findExtents(extentIds).forEach(row -> response.addLocations(row.getLocation()));
    return response.build();
  }

  /** Returns the extents in which a fragment would not survive two more losses. */
  List<Long> listFragileExtentIds(CatalogReader catalog, List<Fragment> fragments) {
    return fragments.stream()
        .map(Fragment::getExtentId)
        .distinct()
        .filter(extentId -> catalog.findExtent(extentId).filter(this::isRedundant).isEmpty())
        .toList();
  }

  private boolean isRedundant(ExtentRow row) {
    return ExtentRows.countSpareReplicas(
            ExtentRows.getPlacement(row),
            replica -> !replica.hasPrefixLength() && nodes.isIntact(row, replica))
        >= ExtentRows.TOLERATED_FAILURE_COUNT;
  }

  static CatalogResponse listReferences(CatalogReader catalog, ListReferences request) {
    int limit = Math.clamp(request.getLimit(), 1, MAX_PAGE_SIZE);
    List<ReplicaKey> keys =
        catalog.listReferences(request.getNodeId(), request.getStartAfter(), limit);
    CatalogResponse.Builder response =
        CatalogResponse.newBuilder()
            .setNextNumber(catalog.getNextNumber())
            .setHasMore(keys.size() == limit);
    for (ReplicaKey key : keys) {
      ExtentRow row = catalog.findExtent(key.getExtentId()).orElseThrow();
      boolean isRequired =
          ExtentRows.hasLiveBytes(row)
              && ExtentRows.getPlacement(row).getReplicasList().stream()
                  .anyMatch(replica -> replica.getReplicaId() == key.getReplicaId());
      response.addReferences(
          ReplicaReference.newBuilder()
              .setKey(key)
              .setRequiredLength(isRequired ? ExtentRows.getReplicaLength(row) : 0)
              .setIsDamaged(row.getDamagedReplicaIdsList().contains(key.getReplicaId())));
    }
    return response.build();
  }

  static CatalogResponse listExtents(CatalogReader catalog, ListExtents request) {
    int limit = Math.clamp(request.getLimit(), 1, MAX_PAGE_SIZE);
    long startAfter = request.getStartAfterExtentId();
    List<ExtentRow> rows =
        request.getFilter() == ListExtents.Filter.FILTER_LOST
            ? catalog.findExtents(catalog.listFlaggedExtentIds(ExtentFlag.LOST, startAfter, limit))
            : catalog.listExtents(startAfter, limit);
    return CatalogResponse.newBuilder().addAllRows(rows).setHasMore(rows.size() == limit).build();
  }

  CatalogResponse getStatistics(CatalogReader catalog) {
    Map<Integer, UsageRow> usageByNodeId = catalog.getUsageByNodeId();
    CatalogStatistics.Builder statistics =
        CatalogStatistics.newBuilder()
            .putAllNodes(usageByNodeId)
            .setUnderReplicatedExtentCount(countUnderReplicatedExtents(catalog, usageByNodeId))
            .setLostExtentCount(catalog.countFlaggedExtents(ExtentFlag.LOST))
            .addAllOpenExtents(catalog.listFlaggedExtents(ExtentFlag.OPEN));
    long nowMillis = environment.getScheduler().getEpochMillis();
    catalog
        .getPendingUsageByRegion()
        .forEach(
            (region, usage) -> {
              long oldestMillis =
                  catalog.findOldestPendingExtent(region).orElseThrow().getSealedAtMillis();
              statistics.putBacklogs(
                  region,
                  RegionBacklog.newBuilder()
                      .setPendingBytes(usage.getBytes())
                      .setPendingExtentCount(usage.getCount())
                      .setOldestAgeMillis(Math.max(0, nowMillis - oldestMillis))
                      .build());
            });
    return CatalogResponse.newBuilder().setStatistics(statistics).build();
  }

  /** Counts sealed extents with live bytes that have a damaged replica, or one on a failed node. */
  private long countUnderReplicatedExtents(
      CatalogReader catalog, Map<Integer, UsageRow> usageByNodeId) {
    Set<Long> extentIds = new HashSet<>();
    long unexaminedCount = 0;
    for (Map.Entry<Integer, UsageRow> node : usageByNodeId.entrySet()) {
      if (nodes.isGone(node.getKey())) {
        List<ReplicaKey> keys =
            catalog.listReferences(
                node.getKey(), ReplicaKey.getDefaultInstance(), MAX_EXAMINED_REPLICAS);
        catalog.findExtents(keys.stream().map(ReplicaKey::getExtentId).toList()).stream()
            .filter(row -> ExtentRows.hasLiveBytes(row) && row.getDamagedReplicaIdsCount() == 0)
            .filter(row -> hasReplicaOn(row, node.getKey()))
            .forEach(row -> extentIds.add(ExtentRows.getId(row)));
        unexaminedCount += node.getValue().getCount() - keys.size();
      }
    }
    return extentIds.size() + unexaminedCount + catalog.countFlaggedExtents(ExtentFlag.DAMAGED);
  }

  private static boolean hasReplicaOn(ExtentRow row, int nodeId) {
    return ExtentRows.getPlacement(row).getReplicasList().stream()
        .anyMatch(replica -> replica.getNodeId() == nodeId);
  }
}

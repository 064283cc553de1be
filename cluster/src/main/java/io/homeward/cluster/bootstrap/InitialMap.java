package io.homeward.cluster.bootstrap;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cluster.topology.GroupPlacements;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Region;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.Shard;
import io.homeward.rpc.HistoryGuard;
import java.util.Comparator;
import java.util.List;

/** Builds version 1 of a cluster's map. Equal arguments give equal maps on every node. */
public final class InitialMap {
  public static final int MAX_SHARDS_PER_REGION = 64;

  private InitialMap() {}

  /**
   * Gives every region with index nodes {@code shardCount} shards, and places the map group in
   * {@code defaultHomeRegion}. Buckets may be added to the result; their ids must be positive.
   */
  public static ClusterMap create(
      String clusterId,
      List<Node> nodes,
      String defaultHomeRegion,
      int shardCount,
      List<AccessKey> accessKeys) {
    checkArgument(
        shardCount >= 1 && shardCount <= MAX_SHARDS_PER_REGION,
        "shardCount=%s must be from 1 to %s",
        shardCount,
        MAX_SHARDS_PER_REGION);
    List<Node> sortedNodes = nodes.stream().sorted(Comparator.comparingInt(Node::getId)).toList();
    ClusterMap.Builder map =
        FeatureVersion.setLatest(ClusterMap.newBuilder())
            .setClusterId(clusterId)
            .setVersion(1)
            .setDefaultHomeRegion(defaultHomeRegion)
            .addAllNodes(sortedNodes)
            .addAllAccessKeys(accessKeys);
    for (String region : sortedNodes.stream().map(Node::getRegion).distinct().toList()) {
      map.addRegions(Region.newBuilder().setName(region));
      List<Node> indexNodes = getIndexNodes(map, region);
      if (!indexNodes.isEmpty()) {
        addShards(map, region, shardCount, indexNodes);
      }
    }
    List<Node> mapCandidates = getIndexNodes(map, defaultHomeRegion);
    checkArgument(
        !mapCandidates.isEmpty(), "defaultHomeRegion=%s has no index nodes", defaultHomeRegion);
    return map.setMapPlacement(GroupPlacements.choosePlacement(map, mapCandidates)).build();
  }

  /** Returns whether {@code map} belongs to a history, which an initial map does not. */
  public static boolean isFounded(ClusterMap map) {
    return map.getVersion() > 1 || map.getHistoryId() != HistoryGuard.LEGACY_HISTORY;
  }

  /**
   * Returns the first map of a history. Nodes learn of it only from the map group's log, so it
   * already marks that group as established.
   */
  public static ClusterMap createBootstrapMap(
      ClusterMap initialMap, long historyId, AccessKey adminKey) {
    return FeatureVersion.setLatest(initialMap.toBuilder())
        .setVersion(2)
        .setHistoryId(historyId)
        .setMapPlacement(initialMap.getMapPlacement().toBuilder().setIsEstablished(true))
        .clearAccessKeys()
        .addAccessKeys(adminKey)
        .build();
  }

  /** Makes {@code region} a home region, whose voters are among {@code candidates}. */
  public static void addShards(
      ClusterMap.Builder map, String region, int shardCount, List<Node> candidates) {
    int lastShardId = map.getShardsList().stream().mapToInt(Shard::getId).max().orElse(0);
    for (int index = 0; index < shardCount; index++) {
      map.addShards(
          Shard.newBuilder()
              .setId(lastShardId + index + 1)
              .setHomeRegion(region)
              .setFirstHash((int) (((long) index << Integer.SIZE) / shardCount))
              .setLastHash((int) (((index + 1L) << Integer.SIZE) / shardCount - 1))
              .setPlacement(GroupPlacements.choosePlacement(map, candidates)));
    }
  }

  public static List<Node> getIndexNodes(ClusterMap.Builder map, String region) {
    return new ClusterSnapshot(map.build()).getActiveNodes(region, Role.ROLE_INDEX);
  }
}

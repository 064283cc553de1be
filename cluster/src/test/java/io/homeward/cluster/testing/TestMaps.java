package io.homeward.cluster.testing;

import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.List;

/** Cluster maps for tests. */
public final class TestMaps {
  public static final String BUCKET_NAME = "clips";
  public static final long BUCKET_ID = 1;
  private static final long HISTORY_ID = 1;
  public static final AccessKey ADMIN_KEY =
      AccessKey.newBuilder().setId("ADMIN").setSecret("admin-secret").setIsAdmin(true).build();

  private TestMaps() {}

  /**
   * Returns a founded map with one bucket, whose home is the first of {@code regions}. Node ids
   * count from 1, region by region. Every node is a gateway and stores extents; home nodes also
   * hold the index. Shard ids count from 1.
   */
  public static ClusterMap createMap(int nodesPerRegion, int shardCount, String... regions) {
    List<Node> nodes = new ArrayList<>();
    for (String region : regions) {
      for (int number = 1; number <= nodesPerRegion; number++) {
        nodes.add(createNode(nodes.size() + 1, region, number, region.equals(regions[0])));
      }
    }
    return InitialMap.create("test", nodes, regions[0], shardCount, List.of(ADMIN_KEY)).toBuilder()
        .setHistoryId(HISTORY_ID)
        .addBuckets(
            Bucket.newBuilder().setId(BUCKET_ID).setName(BUCKET_NAME).setHomeRegion(regions[0]))
        .build();
  }

  /**
   * Like {@link #createMap}, but every region is a home. Each after the first has a bucket named
   * like {@code clips-usw}, and bucket ids count from 1.
   */
  public static ClusterMap createMapOfHomes(int nodesPerRegion, int shardCount, String... regions) {
    ClusterMap.Builder map = createMap(nodesPerRegion, shardCount, regions).toBuilder();
    for (String region : List.of(regions).subList(1, regions.length)) {
      map.getNodesBuilderList().stream()
          .filter(node -> node.getRegion().equals(region))
          .forEach(node -> node.addRoles(Role.ROLE_INDEX));
      InitialMap.addShards(map, region, shardCount, InitialMap.getIndexNodes(map, region));
      map.addBuckets(
          Bucket.newBuilder()
              .setId(map.getBucketsCount() + 1)
              .setName(BUCKET_NAME + "-" + region)
              .setHomeRegion(region));
    }
    return map.build();
  }

  /** Returns a node named like {@code usw-1}. */
  public static Node createNode(int nodeId, String region, int number, boolean hasIndexRole) {
    Node.Builder node =
        Node.newBuilder()
            .setId(nodeId)
            .setName(region + "-" + number)
            .setRegion(region)
            .setHost("127.0.0.1")
            .setPort(nodeId)
            .addRoles(Role.ROLE_GATEWAY)
            .addRoles(Role.ROLE_STORAGE);
    return (hasIndexRole ? node.addRoles(Role.ROLE_INDEX) : node).build();
  }
}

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

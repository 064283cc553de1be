package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.cluster.bucket.BucketClient;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.Shard;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 5 are the first home, sin. Nodes 6 to 10 are the home fra, which is cut off. */
class LostHomeTest {
  private static final int SHARD_ID = 2;
  private static final AccessKey SECOND_ADMIN_KEY =
      TestMaps.ADMIN_KEY.toBuilder().setId("SECOND").build();

  @Test
  void confirmsRevocationsOnlyAfterTheRemoval() {
    SimulatedCluster cluster = startCluster();
    assertThat(cluster.awaitFailure(cluster.getAccessKeys(1).revokeKey(SECOND_ADMIN_KEY.getId())))
        .isEqualTo(Reason.UNAVAILABLE);

    cluster.scheduler.await(
        cluster.getNode(1).getTopology().setRegionState("fra", RegionState.REGION_STATE_LOST));

    cluster.waitUntil(() -> cluster.getSnapshot(1).isAccessEnforced(), 10);
    assertThat(cluster.getSnapshot(1).getGroupIds()).containsExactly(0, 1);
  }

  @Test
  void reservesABucketNameUntilTheBucketIsDeleted() {
    SimulatedCluster cluster = startClusterAndRemoveHome();
    BucketClient buckets = cluster.getBuckets(1);

    assertThat(cluster.awaitFailure(buckets.createBucket("lost", "sin")))
        .isEqualTo(Reason.ALREADY_EXISTS);
    assertThat(cluster.awaitFailure(buckets.setPolicy("lost", ""))).isEqualTo(Reason.UNAVAILABLE);
    cluster.scheduler.await(buckets.deleteBucket("lost"));

    assertThat(cluster.awaitFailure(buckets.createBucket("lost", "fra")))
        .isEqualTo(Reason.INVALID_ARGUMENT);
    assertThat(cluster.awaitFailure(buckets.createBucket("lost", "sin"))).isNull();
  }

  /** The shards answer, as they would if only the map's gossip failed to reach their nodes. */
  @Test
  void deletesABucketOnlyOnceItsHomeHasSavedTheAttempt() {
    SimulatedCluster cluster = startCluster();
    cluster.shards.unreachableShardIds.clear();
    assertThat(cluster.awaitFailure(cluster.getBuckets(1).deleteBucket("lost")))
        .isEqualTo(Reason.UNAVAILABLE);

    cluster.network.heal();
    cluster.killNode(9);
    cluster.pauseNode(10, Duration.ofMinutes(1));
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(cluster.awaitFailure(cluster.getBuckets(1).deleteBucket("lost"))).isNull();
  }

  @Test
  void neverReusesAShardId() {
    SimulatedCluster cluster = startClusterAndRemoveHome();
    for (int number = 1; number <= 5; number++) {
      cluster.scheduler.await(
          cluster.startNode(TestMaps.createNode(10 + number, "syd", number, true)).join(List.of()));
    }
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    cluster.scheduler.await(cluster.getNode(1).getTopology().addHomeRegion("syd", 1));

    assertThat(cluster.getSnapshot(1).getShards("syd"))
        .extracting(Shard::getId)
        .containsExactly(SHARD_ID + 1);
  }

  @Test
  void refusesToRemoveTheFirstHomeOrToDrainAHome() {
    SimulatedCluster cluster = startCluster();

    assertThat(
            cluster.awaitFailure(
                cluster
                    .getNode(1)
                    .getTopology()
                    .setRegionState("sin", RegionState.REGION_STATE_LOST)))
        .isEqualTo(Reason.INVALID_ARGUMENT);
    assertThat(
            cluster.awaitFailure(
                cluster
                    .getNode(1)
                    .getTopology()
                    .setRegionState("fra", RegionState.REGION_STATE_DRAINING)))
        .isEqualTo(Reason.INVALID_ARGUMENT);
  }

  @Test
  void erasesTheKeysOfAHomeThatReturns() {
    SimulatedCluster cluster = startClusterAndRemoveHome();

    cluster.network.heal();

    cluster.waitUntil(
        () -> IntStream.rangeClosed(6, 10).allMatch(id -> cluster.getSnapshot(id).isRemoved(id)),
        10);
    for (int nodeId = 6; nodeId <= 10; nodeId++) {
      assertThat(cluster.getSnapshot(nodeId).getMap().getAccessKeysList()).isEmpty();
      assertThat(cluster.getSnapshot(nodeId).getHostedGroupIds(nodeId))
          .as("index replicas that stay on disk")
          .containsExactly(SHARD_ID);
    }
  }

  @Test
  void removesOneOfTwoDestroyedHomesDuringAnUpgrade() {
    ClusterMap.Builder map =
        TestMaps.createMap(5, 1, "sin", "fra", "syd").toBuilder()
            .setFeatureVersion(FeatureVersion.V4)
            .setFormatVersion(FeatureVersion.V4);
    map.getNodesBuilderList().subList(5, 15).forEach(node -> node.addRoles(Role.ROLE_INDEX));
    for (String region : List.of("fra", "syd")) {
      InitialMap.addShards(map, region, 1, InitialMap.getIndexNodes(map, region));
    }
    var cluster = new SimulatedCluster(map.build(), 1, node -> node.getRegion().equals("sin"));

    assertThat(
            cluster.awaitFailure(
                cluster
                    .getNode(1)
                    .getTopology()
                    .setRegionState("fra", RegionState.REGION_STATE_LOST)))
        .as("refusal to remove one of two destroyed homes")
        .isNull();
  }

  private static SimulatedCluster startClusterAndRemoveHome() {
    SimulatedCluster cluster = startCluster();
    cluster.scheduler.await(
        cluster.getNode(1).getTopology().setRegionState("fra", RegionState.REGION_STATE_LOST));
    return cluster;
  }

  private static SimulatedCluster startCluster() {
    ClusterMap.Builder map =
        TestMaps.createMap(5, 1, "sin", "fra").toBuilder()
            .addAccessKeys(SECOND_ADMIN_KEY)
            .addBuckets(Bucket.newBuilder().setId(2).setName("lost").setHomeRegion("fra"));
    map.getNodesBuilderList().subList(5, 10).forEach(node -> node.addRoles(Role.ROLE_INDEX));
    InitialMap.addShards(map, "fra", 1, InitialMap.getIndexNodes(map, "fra"));
    var cluster = new SimulatedCluster(map.build(), 1);
    cluster.isolateRegion("fra");
    cluster.shards.unreachableShardIds.add(SHARD_ID);
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    return cluster;
  }
}

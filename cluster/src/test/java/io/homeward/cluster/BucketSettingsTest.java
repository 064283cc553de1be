package io.homeward.cluster;

import static io.homeward.cluster.testing.TestMaps.BUCKET_ID;
import static io.homeward.cluster.testing.TestMaps.BUCKET_NAME;
import static io.homeward.protocol.cluster.VersioningState.VERSIONING_STATE_ENABLED;
import static io.homeward.protocol.cluster.VersioningState.VERSIONING_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.object.Tag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nodes 1 to 5 are in the home region sin, and 6 to 10 in usw. */
class BucketSettingsTest {
  private static final int SHARD_COUNT = 4;

  @Test
  void succeedsOnceEveryShardHasTheSettings() {
    SimulatedCluster cluster = createCluster(1);

    cluster.scheduler.await(setVersioning(cluster, 6, VERSIONING_STATE_ENABLED));

    assertThat(listShardSettings(cluster)).containsOnly(getSettings(cluster, 6));
    assertThat(getSettings(cluster, 6).getVersioning()).isEqualTo(VERSIONING_STATE_ENABLED);
  }

  @Test
  void neitherSucceedsNorIsReadWhileAShardLacksThemAndOutlivesItsCoordinator() {
    SimulatedCluster cluster = createCluster(1);
    cluster.shards.unreachableShardIds.add(2);

    assertThat(cluster.awaitFailure(setVersioning(cluster, 6, VERSIONING_STATE_ENABLED)))
        .isEqualTo(Reason.UNAVAILABLE);
    assertThat(cluster.awaitFailure(cluster.getBuckets(7).confirmDocuments(BUCKET_NAME)))
        .isEqualTo(Reason.UNAVAILABLE);
    cluster.killNode(6);
    cluster.shards.unreachableShardIds.clear();
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(listShardSettings(cluster))
        .allMatch(settings -> settings.getVersioning() == VERSIONING_STATE_ENABLED);
  }

  @Test
  void limitsTheDocumentsOfOneBucketAndOfAll() {
    SimulatedCluster cluster = createCluster(1);
    assertThat(cluster.awaitFailure(setDocument(cluster, BUCKET_NAME, 129 << 10)))
        .isEqualTo(Reason.LIMIT_EXCEEDED);
    for (int index = 0; index < 16; index++) {
      cluster.scheduler.await(cluster.getBuckets(1).createBucket("bucket-" + index, ""));
      cluster.scheduler.await(setDocument(cluster, "bucket-" + index, (128 << 10) - 20));
    }

    assertThat(cluster.awaitFailure(setDocument(cluster, BUCKET_NAME, 1000)))
        .isEqualTo(Reason.LIMIT_EXCEEDED);
    cluster.scheduler.await(setVersioning(cluster, 1, VERSIONING_STATE_ENABLED));
    cluster.scheduler.await(setDocument(cluster, "bucket-0", 100));
    cluster.scheduler.await(setDocument(cluster, BUCKET_NAME, 1000));
  }

  @Test
  void createsABucketWithItsTagsOrNotAtAll() {
    SimulatedCluster cluster = createCluster(1);
    var buckets = cluster.getBuckets(1);
    List<Tag> excessiveTags = List.of(Tag.newBuilder().setKey("k".repeat(129 << 10)).build());
    List<Tag> tags = List.of(Tag.newBuilder().setKey("team").build());

    assertThat(cluster.awaitFailure(buckets.createBucket("tagged", "", excessiveTags)))
        .isEqualTo(Reason.LIMIT_EXCEEDED);
    cluster.scheduler.await(buckets.createBucket("tagged", "", tags));

    assertThat(
            cluster.scheduler.await(buckets.confirmDocuments("tagged")).getSettings().getTagsList())
        .isEqualTo(tags);
  }

  private static CompletableFuture<Void> setDocument(
      SimulatedCluster cluster, String bucketName, int size) {
    return cluster
        .getBuckets(1)
        .changeSettings(
            bucketName, settings -> settings.clearTags().addTagsBuilder().setKey("k".repeat(size)));
  }

  @Test
  void succeedsWithTwoIndexNodesDown() {
    SimulatedCluster cluster = createCluster(1);
    cluster.killNode(4);
    cluster.killNode(5);

    cluster.scheduler.await(setVersioning(cluster, 6, VERSIONING_STATE_SUSPENDED));

    assertThat(listShardSettings(cluster)).containsOnly(getSettings(cluster, 6));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void showsOnlySettingsThatEveryShardHasUnderFaults(long seed) {
    SimulatedCluster cluster = createCluster(seed);
    var random = new SplittableRandom(seed);
    List<BucketSettings> prematureReads = new ArrayList<>();
    cluster.network.setFaults(0.05, 0.05, Duration.ofMillis(100));
    cluster.shards.timeoutProbability = 0.05;

    for (int step = 0; step < 40; step++) {
      int nodeId = random.nextInt(1, 11);
      switch (random.nextInt(8)) {
        case 0 -> cluster.restartNode(nodeId);
        case 1 -> cluster.consensus.electLeader(0, random.nextInt(1, 6));
        case 2 -> setVersioning(cluster, nodeId, VERSIONING_STATE_ENABLED);
        case 3 -> setVersioning(cluster, nodeId, VERSIONING_STATE_SUSPENDED);
        default ->
            cluster
                .getBuckets(nodeId)
                .confirmDocuments(BUCKET_NAME)
                .thenApply(Bucket::getSettings)
                .thenAccept(
                    read -> {
                      if (listShardSettings(cluster).stream()
                          .anyMatch(logged -> logged.getGeneration() < read.getGeneration())) {
                        prematureReads.add(read);
                      }
                    });
      }
      cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(200)));
    }
    cluster.network.setFaults(0, 0, Duration.ZERO);
    cluster.shards.timeoutProbability = 0;
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(prematureReads).isEmpty();
    assertThat(listShardSettings(cluster)).containsOnly(getSettings(cluster, 1));
  }

  static LongStream getSeeds() {
    return LongStream.range(0, 30);
  }

  private static CompletableFuture<Void> setVersioning(
      SimulatedCluster cluster, int nodeId, VersioningState state) {
    return cluster
        .getBuckets(nodeId)
        .changeSettings(BUCKET_NAME, settings -> settings.setVersioning(state));
  }

  private static BucketSettings getSettings(SimulatedCluster cluster, int nodeId) {
    return cluster.getSnapshot(nodeId).findBucket(BUCKET_ID).orElseThrow().getSettings();
  }

  private static List<BucketSettings> listShardSettings(SimulatedCluster cluster) {
    return IntStream.rangeClosed(1, SHARD_COUNT)
        .mapToObj(shardId -> cluster.shards.getSettings(shardId, BUCKET_ID))
        .toList();
  }

  private static SimulatedCluster createCluster(long seed) {
    return new SimulatedCluster(createMap(FeatureVersion.V4), seed);
  }

  private static ClusterMap createMap(int featureVersion) {
    return TestMaps.createMap(5, SHARD_COUNT, "sin", "usw").toBuilder()
        .setFeatureVersion(featureVersion)
        .build();
  }
}

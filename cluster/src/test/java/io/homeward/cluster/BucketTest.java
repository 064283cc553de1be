package io.homeward.cluster;

import static io.homeward.cluster.testing.TestMaps.BUCKET_ID;
import static io.homeward.cluster.testing.TestMaps.BUCKET_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.bucket.BucketClient;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.DeletedBucket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 to 5 are in the home region sin, and 6 to 10 in usw. */
class BucketTest {
  private static final int SHARD_COUNT = 4;

  static LongStream getSeeds() {
    return LongStream.range(0, 100);
  }

  @Test
  void createsEachNameOnceFromManyNodes() {
    SimulatedCluster cluster = createCluster(1);
    cluster.network.setFaults(0, 0.2, Duration.ofMillis(20));

    List<Optional<Bucket>> created =
        cluster.scheduler.await(
            Futures.collectAll(
                IntStream.range(0, 70)
                    .mapToObj(
                        index ->
                            cluster
                                .getBuckets(index % 10 + 1)
                                .createBucket("bucket-" + index % 7, "")
                                .handle((bucket, _) -> Optional.ofNullable(bucket)))
                    .toList()));

    ClusterSnapshot latest = cluster.scheduler.await(cluster.getNode(8).getView().refresh());
    assertThat(created.stream().flatMap(Optional::stream))
        .hasSize(7)
        .containsExactlyInAnyOrderElementsOf(latest.getBuckets().subList(1, 8));
  }

  @Test
  void refusesARegionWithoutShards() {
    SimulatedCluster cluster = createCluster(1);

    assertThat(cluster.awaitFailure(cluster.getBuckets(6).createBucket("new", "usw")))
        .isEqualTo(Reason.INVALID_ARGUMENT);
  }

  @Test
  void failsWithinFourSecondsWhenTheMapGroupIsUnreachable() {
    SimulatedCluster cluster = createCluster(1);
    cluster.isolateRegion("usw");
    long startNanos = cluster.scheduler.getNanoTime();

    assertThat(cluster.awaitFailure(cluster.getBuckets(6).createBucket("new", "")))
        .isEqualTo(Reason.UNAVAILABLE);
    assertThat(Duration.ofNanos(cluster.scheduler.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void startsFromItsStoredMapInAPartition() {
    SimulatedCluster cluster = createCluster(1);
    cluster.scheduler.await(cluster.getBuckets(1).createBucket("new", ""));
    cluster.waitUntil(() -> cluster.getSnapshot(10).findBucket("new").isPresent(), 3);

    cluster.isolateRegion("usw");
    cluster.restartNode(10);

    assertThat(cluster.getNode(10).join(List.of())).isCompleted();
    assertThat(cluster.getSnapshot(10).findBucket("new")).isPresent();
  }

  @Test
  void neverClosesABucketThatHasObjects() {
    SimulatedCluster cluster = createCluster(1);
    cluster.shards.putObject(3, BUCKET_ID);
    long expectedVersion = cluster.getSnapshot(1).getVersion();

    assertThat(cluster.awaitFailure(cluster.getBuckets(6).deleteBucket(BUCKET_NAME)))
        .isEqualTo(Reason.BUCKET_NOT_EMPTY);
    assertThat(cluster.getSnapshot(1).getVersion()).isEqualTo(expectedVersion);
  }

  @Test
  void recordsTheLatestDeletionsInTheMap() {
    var map = TestMaps.createMap(5, SHARD_COUNT, "sin", "usw").toBuilder();
    LongStream.range(100, 1124).forEach(id -> map.addDeletedBucketsBuilder().setId(id));
    var cluster = new SimulatedCluster(map.build(), 1);
    cluster.waitUntil(() -> cluster.getSnapshot(6).featureVersion() == FeatureVersion.LATEST, 20);

    cluster.scheduler.await(cluster.getBuckets(6).deleteBucket(BUCKET_NAME));

    List<DeletedBucket> deleted = cluster.getSnapshot(6).getMap().getDeletedBucketsList();
    assertThat(deleted)
        .map(DeletedBucket::getId)
        .hasSize(1024)
        .startsWith(101L)
        .endsWith(BUCKET_ID);
    assertThat(deleted.getLast().getHomeRegion()).isEqualTo("sin");
    assertThat(deleted.getLast().getAttempt()).isPositive();
  }

  @Test
  void recreatesABucketOnlyOneSecondAfterEachDeletion() {
    SimulatedCluster cluster = createCluster(1);
    cluster.waitUntil(() -> cluster.getSnapshot(1).featureVersion() == FeatureVersion.LATEST, 20);

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.scheduler.await(cluster.getBuckets(1).deleteBucket(BUCKET_NAME));
      long deletedMillis = cluster.scheduler.getEpochMillis();
      BucketClient buckets = cluster.getBuckets(nodeId);
      Bucket other = cluster.scheduler.await(buckets.createBucket("other-" + nodeId, ""));
      Bucket recreated = cluster.scheduler.await(buckets.createBucket(BUCKET_NAME, ""));

      assertThat(other.getCreatedAtMillis() - deletedMillis).isLessThan(1000);
      assertThat(recreated.getCreatedAtMillis() - deletedMillis).isGreaterThanOrEqualTo(1000);
    }
  }

  @Test
  void passesTheLatestDateOfAllShardsToEachSuccessor() {
    SimulatedCluster cluster = createCluster(1);
    cluster.waitUntil(() -> cluster.getSnapshot(1).featureVersion() == FeatureVersion.LATEST, 20);
    cluster.shards.setDeletedDate(1, BUCKET_ID, 2000);
    cluster.shards.setDeletedDate(2, BUCKET_ID, 3000);
    cluster.shards.setDeletedDate(3, BUCKET_ID, 1000);
    BucketClient buckets = cluster.getBuckets(6);

    for (int count = 0; count < 2; count++) {
      cluster.scheduler.await(buckets.deleteBucket(BUCKET_NAME));
      Bucket recreated = cluster.scheduler.await(buckets.createBucket(BUCKET_NAME, ""));

      assertThat(recreated.getMinimumDateMillis()).as("minimum date").isEqualTo(3000);
    }
    assertThat(cluster.scheduler.await(buckets.createBucket("other", "")).getMinimumDateMillis())
        .isZero();
  }

  @Test
  void passesOnADateThatIsSecondsAhead() {
    assertThat(recreateAfterFutureDate(Duration.ofSeconds(5)).getMinimumDateMillis()).isPositive();
  }

  @Test
  void doesNotPassOnTheDateOfAWrongClock() {
    assertThat(recreateAfterFutureDate(Duration.ofDays(30)).getMinimumDateMillis()).isZero();
    assertThat(recreateAfterFutureDate(Duration.ofMinutes(10)).getMinimumDateMillis()).isZero();
  }

  @Test
  void recordsThePredecessorsDateThatIsMinutesAhead() {
    Bucket successor = recreateAfterFutureDate(Duration.ofMinutes(3));

    assertThat(successor.getPredecessorDateMillis() - successor.getCreatedAtMillis())
        .isBetween(Duration.ofMinutes(2).toMillis(), Duration.ofMinutes(3).toMillis());
  }

  /** Returns a bucket whose predecessor had a date {@code offset} from now. */
  private static Bucket recreateAfterFutureDate(Duration offset) {
    SimulatedCluster cluster = createCluster(1);
    cluster.waitUntil(() -> cluster.getSnapshot(1).featureVersion() == FeatureVersion.LATEST, 20);
    cluster.shards.setDeletedDate(
        1, BUCKET_ID, cluster.scheduler.getEpochMillis() + offset.toMillis());
    BucketClient buckets = cluster.getBuckets(6);
    cluster.scheduler.await(buckets.deleteBucket(BUCKET_NAME));
    return cluster.scheduler.await(buckets.createBucket(BUCKET_NAME, ""));
  }

  @Test
  void keepsTheDateOfAnEvictedDeletionRecord() {
    ClusterMap.Builder map = TestMaps.createMap(5, SHARD_COUNT, "sin", "usw").toBuilder();
    map.addDeletedBucketsBuilder().setNameHash("evicted".hashCode()).setLatestDateMillis(3000);
    IntStream.range(1, 1024).forEach(id -> map.addDeletedBucketsBuilder().setId(id));
    var cluster = new SimulatedCluster(map.build(), 1);
    cluster.waitUntil(() -> cluster.getSnapshot(1).featureVersion() == FeatureVersion.LATEST, 20);
    BucketClient buckets = cluster.getBuckets(6);

    cluster.scheduler.await(buckets.deleteBucket(BUCKET_NAME));
    Bucket recreated = cluster.scheduler.await(buckets.createBucket("evicted", ""));

    assertThat(cluster.getSnapshot(6).getMap().getDeletedBuckets(0).getId()).isOne();
    assertThat(recreated.getMinimumDateMillis()).isEqualTo(3000);
  }

  @Test
  void givesARecreatedBucketANewId() {
    SimulatedCluster cluster = createCluster(1);

    cluster.scheduler.await(cluster.getBuckets(6).deleteBucket(BUCKET_NAME));

    assertThat(cluster.awaitFailure(cluster.getBuckets(7).deleteBucket(BUCKET_NAME)))
        .isEqualTo(Reason.NOT_FOUND);
    assertThat(cluster.scheduler.await(cluster.getBuckets(8).createBucket(BUCKET_NAME, "")).getId())
        .isNotEqualTo(BUCKET_ID);
  }

  @Test
  void reopensABucketWhoseDeletionCoordinatorDied() {
    SimulatedCluster cluster = createCluster(1);
    cluster.getBuckets(6).deleteBucket(BUCKET_NAME);
    cluster.waitUntil(() -> cluster.shards.isClosedAnywhere(BUCKET_ID), 5);

    cluster.killNode(6);

    cluster.waitUntil(() -> !cluster.shards.isClosedAnywhere(BUCKET_ID), 10);
    assertThat(cluster.getSnapshot(1).findBucket(BUCKET_ID)).isPresent();
    cluster.scheduler.await(cluster.getBuckets(7).deleteBucket(BUCKET_NAME));
  }

  /** A late proposal applies only below feature version 5, and a late response at any. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsABucketWhoseDeletionBeginsAfterItsRefusal(boolean isProposalLate) {
    var map = TestMaps.createMap(5, SHARD_COUNT, "sin", "usw").toBuilder();
    // Node 10 never starts, and so holds the feature version back.
    SimulatedCluster cluster =
        isProposalLate
            ? new SimulatedCluster(
                FeatureVersion.setVersion(map, FeatureVersion.V4).build(),
                1,
                node -> node.getId() != 10)
            : createCluster(1);
    var proposalCount = new AtomicInteger();
    BucketClient buckets =
        cluster
            .getBuckets(6)
            .withPrecondition(
                _ -> {
                  proposalCount.incrementAndGet();
                  cluster.network.setExtraDelay(
                      message ->
                          Duration.ofSeconds(
                              (isProposalLate ? message.sourceNodeId() : message.targetNodeId())
                                      == 6
                                  ? 5
                                  : 0));
                });

    assertThat(cluster.awaitFailure(buckets.deleteBucket(BUCKET_NAME)))
        .isEqualTo(Reason.UNAVAILABLE);
    assertThat(proposalCount).hasValue(1);
    assertThat(cluster.shards.isClosedAnywhere(BUCKET_ID)).isFalse();
    cluster.waitUntil(
        () -> cluster.getSnapshot(1).findBucket(BUCKET_ID).orElseThrow().hasDeletion(), 5);
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getSnapshot(1).findBucket(BUCKET_ID).map(Bucket::hasDeletion))
        .contains(false);
  }

  @Test
  void checksThePreconditionAgainAfterAConcurrentChange() {
    SimulatedCluster cluster = createCluster(1);
    var checkCount = new AtomicInteger();
    BucketClient buckets =
        cluster
            .getBuckets(6)
            .withPrecondition(
                _ -> {
                  if (checkCount.incrementAndGet() > 1) {
                    throw new ClusterException(Reason.INVALID_ARGUMENT, "The client disconnected");
                  }
                  // Node 1 is nearer to the leader, so its change is ordered first.
                  cluster.getBuckets(1).setCors(BUCKET_NAME, "new");
                });

    assertThat(cluster.awaitFailure(buckets.setCors(BUCKET_NAME, "old")))
        .isEqualTo(Reason.INVALID_ARGUMENT);
    assertThat(cluster.awaitFailure(buckets.deleteBucket(BUCKET_NAME)))
        .isEqualTo(Reason.INVALID_ARGUMENT);
    assertThat(cluster.getSnapshot(1).findBucket(BUCKET_ID).map(Bucket::getCorsXml))
        .contains("new");
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void neverDeletesABucketWithAnObjectAndNeverLeavesOneClosed(long seed) {
    SimulatedCluster cluster = createCluster(seed);
    var random = new SplittableRandom(seed);
    cluster.network.setFaults(0.05, 0.05, Duration.ofMillis(100));
    cluster.shards.timeoutProbability = 0.05;

    for (int step = 0; step < 40; step++) {
      int nodeId = random.nextInt(1, 11);
      switch (random.nextInt(12)) {
        case 0 -> cluster.restartNode(nodeId);
        case 1 -> cluster.pauseNode(nodeId, Duration.ofSeconds(random.nextInt(6)));
        case 2 -> cluster.consensus.electLeader(0, random.nextInt(1, 6));
        case 3 -> cluster.shards.putObject(random.nextInt(SHARD_COUNT) + 1, BUCKET_ID);
        case 4, 5, 6 -> cluster.getBuckets(nodeId).deleteBucket(BUCKET_NAME);
        default -> {}
      }
      cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(200)));
    }
    cluster.network.setFaults(0, 0, Duration.ZERO);
    cluster.shards.timeoutProbability = 0;
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    Optional<Bucket> bucket = cluster.getSnapshot(1).findBucket(BUCKET_ID);
    if (bucket.isPresent()) {
      assertThat(bucket.get().hasDeletion()).isFalse();
      assertThat(cluster.shards.isClosedAnywhere(BUCKET_ID)).isFalse();
    } else {
      IntStream.rangeClosed(1, SHARD_COUNT).forEach(id -> cluster.shards.putObject(id, BUCKET_ID));
      assertThat(cluster.shards.hasObject(BUCKET_ID)).isFalse();
    }
  }

  private static SimulatedCluster createCluster(long seed) {
    return new SimulatedCluster(TestMaps.createMap(5, SHARD_COUNT, "sin", "usw"), seed);
  }
}

package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.bucket.BucketClient;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Abandonment;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.BucketSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeMapTest {
  private static final int EDGE_NODE_ID = 10;

  private final SimulatedCluster cluster =
      new SimulatedCluster(TestMaps.createMap(5, 2, "sin", "usw"), 1);
  private final BucketClient buckets = cluster.getBuckets(1);
  private final AccessKeys keys = cluster.getAccessKeys(1);

  @Test
  void transfersOneCopyForManyRefreshes() {
    int mapBytes = 1 << 20;
    var receivedBytes = new AtomicLong();
    cluster.network.setDropFilter(
        message ->
            message.targetNodeId() == EDGE_NODE_ID
                && receivedBytes.addAndGet(message.body().getSerializedSize()) < 0);
    cluster.scheduler.await(buckets.setCors(TestMaps.BUCKET_NAME, "x".repeat(mapBytes)));
    long expectedVersion = cluster.getSnapshot(1).getVersion();

    List<CompletableFuture<ClusterSnapshot>> refreshes = new ArrayList<>();
    for (int count = 0; count < 200; count++) {
      refreshes.add(cluster.getNode(EDGE_NODE_ID).getView().refresh());
      cluster.scheduler.runFor(Duration.ofMillis(10));
    }

    assertThat(cluster.scheduler.await(Futures.collectAll(refreshes)))
        .map(ClusterSnapshot::getVersion)
        .containsOnly(expectedVersion);
    assertThat(receivedBytes.get() / mapBytes).isEqualTo(1);
  }

  @Test
  void fullMapPermitsARotationButNoNewKeyExceptForAdmins() {
    fillMap();

    assertThat(
            cluster.awaitFailure(
                keys.createKey(AccessKey.newBuilder().setIsMonitoring(true).build())))
        .isEqualTo(Reason.LIMIT_EXCEEDED);
    assertThat(cluster.awaitFailure(keys.createKey(TestMaps.ADMIN_KEY))).isNull();
    assertThat(
            cluster.awaitFailure(keys.rotateKey(TestMaps.ADMIN_KEY.getId(), Duration.ofHours(1))))
        .isNull();
  }

  @Test
  void fullMapPermitsTheSettingsOfAFailover() {
    cluster.scheduler.await(
        buckets.changeSettings(TestMaps.BUCKET_NAME, BucketSettings.Builder::getStandbyBuilder));
    fillMap();

    var abandonment = Abandonment.newBuilder();
    IntStream.range(0, 16).forEach(id -> abandonment.putSequencesBySourceShardId(id, 1L << 51));
    assertThat(
            cluster.awaitFailure(
                buckets.changeSettings(
                    TestMaps.BUCKET_NAME,
                    settings ->
                        settings
                            .setMinimumNumber(1L << 52)
                            .getStandbyBuilder()
                            .setAbandonment(abandonment))))
        .isNull();
  }

  @Test
  void refusesAdminKeysBeyondTheRotationMargin() {
    fillMap();
    AccessKey template =
        TestMaps.ADMIN_KEY.toBuilder().setDescription("x".repeat(200 << 10)).build();

    assertThat(cluster.awaitFailure(keys.createKey(template))).isNull();
    assertThat(cluster.awaitFailure(keys.createKey(template))).isEqualTo(Reason.LIMIT_EXCEEDED);
  }

  @Test
  void limitCountsBytesInsteadOfCharacters() {
    int characterCount = fillMap();

    assertThat(
            cluster.awaitFailure(buckets.setCors(TestMaps.BUCKET_NAME, "é".repeat(characterCount))))
        .isEqualTo(Reason.LIMIT_EXCEEDED);
  }

  /** Leaves less room than an {@link AccessKey} needs. Returns the length of the CORS document. */
  private int fillMap() {
    int length = (4 << 20) - cluster.getSnapshot(1).getMap().getSerializedSize() - 50;
    cluster.scheduler.await(buckets.setCors(TestMaps.BUCKET_NAME, "x".repeat(length)));
    return length;
  }
}

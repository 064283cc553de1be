package io.homeward.cluster;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.bucket.BucketClient;
import io.homeward.cluster.map.MapVersionCollector;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Revocations;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.MapRequest;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A withdrawal of access holds when it returns, or is reported as failed. */
class RevocationTest {
  private static final int EDGE_NODE_ID = 10;
  private static final AccessKey ADMIN_TEMPLATE = AccessKey.newBuilder().setIsAdmin(true).build();

  private final SimulatedCluster cluster =
      new SimulatedCluster(TestMaps.createMap(5, 2, "sin", "usw"), 1);
  private final AccessKeys keys = cluster.getAccessKeys(1);

  /** The revocation happens at each step of the distant node's requests. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150, 200, 250, 300, 400})
  void commitsNoChangeAfterTheRevocationOfItsCaller(int delayMillis) {
    String keyId = createKey(ADMIN_TEMPLATE).getId();
    ClusterServices caller =
        cluster
            .getServices(EDGE_NODE_ID)
            .withPrecondition(AccessKeys.requireValidKey(keyId, cluster.scheduler));
    var policyChange = caller.buckets().setPolicy(TestMaps.BUCKET_NAME, "public");
    cluster.scheduler.runFor(Duration.ofMillis(delayMillis));

    cluster.scheduler.await(keys.revokeKey(keyId));
    String expectedPolicy = getPolicy();
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(getPolicy()).isEqualTo(expectedPolicy);
    assertThat(cluster.awaitFailure(policyChange))
        .isEqualTo(expectedPolicy.isEmpty() ? Reason.ACCESS_DENIED : null);
  }

  @Test
  void refusesAChangeThatFollowsItsCallersRevocationInOneProposal() {
    String keyId = createKey(ADMIN_TEMPLATE).getId();
    AccessKeys callerKeys =
        cluster
            .getServices(1)
            .withPrecondition(AccessKeys.requireValidKey(keyId, cluster.scheduler))
            .accessKeys();
    var earlierChange = cluster.getBuckets(1).setShipHomeFirst(TestMaps.BUCKET_NAME, true);

    var revocation = callerKeys.revokeKey(keyId);
    var creation = callerKeys.createKey(ADMIN_TEMPLATE);

    assertThat(cluster.awaitFailure(earlierChange)).isNull();
    assertThat(cluster.awaitFailure(revocation)).isNull();
    assertThat(cluster.awaitFailure(creation)).isEqualTo(Reason.ACCESS_DENIED);
  }

  @Test
  void neverAppliesAProposalThatArrivesAfterItsRefusal() {
    cluster.waitUntil(
        () -> cluster.getSnapshot(EDGE_NODE_ID).featureVersion() == FeatureVersion.LATEST, 20);
    cluster.scheduler.runFor(Duration.ofSeconds(30));
    cluster.network.setExtraDelay(
        message ->
            Duration.ofSeconds(
                message.body() instanceof MapRequest request && request.hasReplacement() ? 4 : 0));

    assertThat(
            cluster.awaitFailure(
                cluster.getBuckets(EDGE_NODE_ID).setPolicy(TestMaps.BUCKET_NAME, "public")))
        .isEqualTo(Reason.UNAVAILABLE);
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(getPolicy()).isEmpty();
  }

  /** The client's next upload commits in a shard, and so can precede the change. */
  @Test
  @KnownBug(failureMessage = "policy after the close")
  void neverAppliesAProposalAfterItsClientHasLeft() {
    var isConnected = new AtomicBoolean(true);
    cluster.network.setExtraDelay(
        message -> {
          if (message.body() instanceof MapRequest request
              && request.hasReplacement()
              && message.sourceNodeId() == EDGE_NODE_ID) {
            isConnected.set(false);
          }
          return Duration.ZERO;
        });

    cluster.awaitFailure(
        cluster
            .getBuckets(EDGE_NODE_ID)
            .withPrecondition(_ -> checkState(isConnected.get(), "The client has disconnected"))
            .setPolicy(TestMaps.BUCKET_NAME, "public"));
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(getPolicy()).as("policy after the close").isEmpty();
  }

  @Test
  void failsAPolicyChangeUntilTheShardsOfTheBucketHaveIt() {
    cluster.shards.unreachableShardIds.add(2);
    assertThat(cluster.awaitFailure(cluster.getBuckets(1).setPolicy(TestMaps.BUCKET_NAME, "")))
        .isEqualTo(Reason.UNAVAILABLE);

    cluster.shards.unreachableShardIds.clear();
    assertThat(cluster.awaitFailure(cluster.getBuckets(1).setPolicy(TestMaps.BUCKET_NAME, "")))
        .isNull();
    assertThat(cluster.shards.minimumVersions)
        .containsEntry(2, cluster.getSnapshot(1).getMap().getRequiredVersion());
  }

  @Test
  void neitherAcknowledgesNorReturnsCorsDocumentBeforeOlderMapsAreFenced() {
    BucketClient buckets = cluster.getBuckets(1);
    long oldVersion = cluster.getSnapshot(1).getVersion();
    cluster.shards.unreachableShardIds.add(2);

    assertThat(cluster.awaitFailure(buckets.setCors(TestMaps.BUCKET_NAME, "new")))
        .isEqualTo(Reason.UNAVAILABLE);
    assertThat(cluster.awaitFailure(buckets.confirmDocuments(TestMaps.BUCKET_NAME)))
        .isEqualTo(Reason.UNAVAILABLE);

    cluster.consensus.setAvailable(0, false);
    cluster.shards.unreachableShardIds.clear();
    assertThat(cluster.scheduler.await(buckets.confirmDocuments(TestMaps.BUCKET_NAME)).getCorsXml())
        .isEqualTo("new");
    assertThat(cluster.shards.minimumVersions.get(2)).isGreaterThan(oldVersion);
  }

  @Test
  void createsABucketWithoutWaitingForAnUnreachableShard() {
    cluster.waitUntil(() -> cluster.getSnapshot(1).featureVersion() == FeatureVersion.LATEST, 20);
    cluster.shards.unreachableShardIds.add(2);

    var creation = cluster.getBuckets(1).createBucket("media", "");
    cluster.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(creation).isCompleted();
  }

  @Test
  void waitsForAShardThatElectsALeader() {
    AccessKey key = createKey(ADMIN_TEMPLATE);
    cluster.shards.unreachableShardIds.add(2);
    cluster.scheduler.schedule(Duration.ofSeconds(5), cluster.shards.unreachableShardIds::clear);

    assertThat(cluster.awaitFailure(keys.revokeKey(key.getId()))).isNull();
    assertThat(cluster.shards.minimumVersions).containsOnlyKeys(1, 2);
  }

  @Test
  void failsARepeatedRevocationInTheSameWay() {
    AccessKey key = createKey(ADMIN_TEMPLATE);
    cluster.shards.unreachableShardIds.add(2);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(cluster.awaitFailure(keys.revokeKey(key.getId()))).isEqualTo(Reason.UNAVAILABLE);
    }

    cluster.shards.unreachableShardIds.clear();
    assertThat(cluster.awaitFailure(keys.revokeKey(key.getId()))).isEqualTo(Reason.NOT_FOUND);
  }

  @Test
  void fencesMapsThatLackAnExpiry() {
    AccessKey key = createKey(ADMIN_TEMPLATE);
    long versionWithoutExpiry = cluster.getSnapshot(1).getVersion();
    cluster.shards.unreachableShardIds.add(2);

    var rotation = cluster.scheduler.await(keys.rotateKey(key.getId(), Duration.ofHours(1)));

    assertThat(rotation.unconfirmedNames()).containsExactly("shard 2");
    assertThat(cluster.shards.minimumVersions.get(1)).isGreaterThan(versionWithoutExpiry);
  }

  @Test
  void confirmsAnAdminKeyWithAnyIndexNodeButNotWithoutOne() {
    AccessKey key = createKey(ADMIN_TEMPLATE);
    cluster.isolateRegion("usw");
    assertThat(cluster.awaitFailure(keys.revokeKey(key.getId()))).isNull();
    assertThat(cluster.getSnapshot(EDGE_NODE_ID).findAccessKey(key.getId())).isPresent();
    MapVersionCollector survey = cluster.getNode(EDGE_NODE_ID).getVersionCollector();
    assertThat(cluster.awaitFailure(survey.confirmSnapshot())).isEqualTo(Reason.UNAVAILABLE);

    cluster.consensus.setAvailable(0, false);
    List.of(1, 2, 3, 4).forEach(cluster::killNode);
    cluster.network.heal();

    assertThat(cluster.scheduler.await(survey.confirmSnapshot()).findAccessKey(key.getId()))
        .isEmpty();
  }

  @Test
  void failsWhileANodeThatCouldAcceptTheKeyIsUnreachable() {
    AccessKey adminKey = createKey(ADMIN_TEMPLATE);
    AccessKey monitoringKey = createKey(AccessKey.newBuilder().setIsMonitoring(true).build());

    cluster.killNode(EDGE_NODE_ID);
    assertThat(cluster.awaitFailure(keys.revokeKey(monitoringKey.getId())))
        .isEqualTo(Reason.UNAVAILABLE);
    cluster.killNode(5);
    assertThat(cluster.awaitFailure(keys.revokeKey(adminKey.getId())))
        .isEqualTo(Reason.UNAVAILABLE);
  }

  @Test
  void failsARevocationUntilEveryIndexNodeHasSavedIt() {
    AccessKey key = createKey(ADMIN_TEMPLATE);
    cluster.stores.get(5).setWritable(false);
    assertThat(cluster.awaitFailure(keys.revokeKey(key.getId()))).isEqualTo(Reason.UNAVAILABLE);

    cluster.stores.get(5).setWritable(true);
    assertThat(cluster.awaitFailure(keys.revokeKey(key.getId()))).isEqualTo(Reason.NOT_FOUND);
    cluster.restartNode(5);
    assertThat(cluster.getSnapshot(5).findAccessKey(key.getId())).isEmpty();
  }

  @Test
  void failsARepeatedRevocationWhileANodeCouldAcceptTheKey() {
    AccessKey key = createKey(AccessKey.newBuilder().setIsMonitoring(true).build());
    cluster.isolateRegion("usw");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(cluster.awaitFailure(keys.revokeKey(key.getId()))).isEqualTo(Reason.UNAVAILABLE);
    }

    cluster.network.heal();
    assertThat(cluster.awaitFailure(keys.revokeKey(key.getId()))).isEqualTo(Reason.NOT_FOUND);
  }

  @Test
  void sparesOtherPrincipalsUntilARegionIsFenced() {
    AccessKey key = createKey(ADMIN_TEMPLATE);
    long oldVersion = cluster.getSnapshot(1).getVersion();
    long otherPrincipalId = Revocations.getPrincipalId(TestMaps.ADMIN_KEY);
    LongPredicate isAccepted =
        principalId ->
            Revocations.isUnaffected(
                cluster.shards.recentRevocations.get(1), principalId, oldVersion);

    cluster.scheduler.await(keys.revokeKey(key.getId()));
    assertThat(isAccepted).accepts(otherPrincipalId, TestMaps.BUCKET_ID);
    cluster.scheduler.await(cluster.getBuckets(EDGE_NODE_ID).setPolicy(TestMaps.BUCKET_NAME, ""));
    assertThat(isAccepted)
        .accepts(otherPrincipalId)
        .rejects(Revocations.getPrincipalId(key), TestMaps.BUCKET_ID);

    cluster.scheduler.await(
        cluster.getNode(1).getTopology().setRegionState("usw", RegionState.REGION_STATE_DRAINING));
    cluster.scheduler.await(cluster.getBuckets(1).setPolicy(TestMaps.BUCKET_NAME, ""));
    assertThat(isAccepted).rejects(otherPrincipalId);
  }

  @Test
  void refusesAMapFromBeforeAnEvictedWithdrawal() {
    var map = cluster.getSnapshot(1).getMap().toBuilder();
    for (long version = 100; version < 1000; version++) {
      Revocations.revokePrincipal(map.setVersion(version), version);
    }

    assertThat(map.getRecentRevocations().getEntriesList()).hasSize(256);
    assertThat(Revocations.isUnaffected(map.getRecentRevocations(), 100, 99)).isFalse();
    assertThat(Revocations.isUnaffected(map.getRecentRevocations(), 1, 900)).isTrue();
  }

  private String getPolicy() {
    ClusterSnapshot snapshot = cluster.scheduler.await(cluster.getNode(1).getView().refresh());
    return snapshot.findBucket(TestMaps.BUCKET_NAME).orElseThrow().getPolicyJson();
  }

  private AccessKey createKey(AccessKey template) {
    AccessKey key = cluster.scheduler.await(keys.createKey(template));
    cluster.waitUntil(
        () -> cluster.getSnapshot(EDGE_NODE_ID).findAccessKey(key.getId()).isPresent(), 10);
    return key;
  }
}

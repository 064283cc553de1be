package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ShardControl;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.SharedSettings;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.index.FoundKey;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.PurgeObjects;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.IndexMethods;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.leader.SimulatedIndex.Client;
import io.homeward.testkit.KnownBug;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards that resume without their latest commits. */
class LostCommitsTest {
  private static final int GATEWAY_NODE_ID = 6;
  private static final long OTHER_BUCKET_ID = 2;
  private static final List<Integer> SHARD_IDS = List.of(1, 2, 3, 4);

  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedScheduler scheduler = cluster.scheduler;

  @ParameterizedTest(name = "isForced={0}")
  @ValueSource(booleans = {true, false})
  void everyShardFencesASessionWhoseRegistrationIsLost(boolean isForced) {
    Map<Integer, Integer> commitCounts = countCommits(List.of(getSessionShardId()));
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    SHARD_IDS.forEach(shardId -> client.put(findKey(shardId), "before"));

    resumeShards(commitCounts, isForced);

    assertFencedEverywhere(client);
    Client successor = cluster.new Client(GATEWAY_NODE_ID);
    SHARD_IDS.forEach(shardId -> successor.put(findKey(shardId), "after"));
  }

  @ParameterizedTest(name = "isForced={0}")
  @ValueSource(booleans = {true, false})
  void repeatedResumesFromOneStateReuseNoIdAndAcceptNoOldSession(boolean isForced) {
    Map<Integer, Integer> commitCounts = countCommits(SHARD_IDS);
    List<Long> extentIds = new ArrayList<>();
    List<Long> replicaIds = new ArrayList<>();
    List<Long> versions = new ArrayList<>();
    for (int round = 0; round < 8; round++) {
      Client client = cluster.new Client(GATEWAY_NODE_ID);
      extentIds.add(client.extentId);
      locateExtent(client)
          .getPlacement()
          .getReplicasList()
          .forEach(replica -> replicaIds.add(replica.getReplicaId()));
      versions.add(client.put("key", "round " + round).getVersion());

      resumeShards(commitCounts, isForced);

      assertFencedEverywhere(client);
    }
    assertThat(extentIds).doesNotHaveDuplicates();
    assertThat(replicaIds).doesNotHaveDuplicates();
    assertThat(versions).doesNotHaveDuplicates();
  }

  @Test
  void resumedShardServesReadsButAdmitsNoUploadUntilEveryShardHasTheFence() {
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    client.put(findKey(1), "before");
    cluster.consensus.setAvailable(2, false);

    cluster.consensus.resumeGroup(1, cluster.consensus.getCommitCount(1), false);
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(client.getMd5(findKey(1))).isEqualTo(SimulatedIndex.hash("before"));
    cluster.assertStatus(
        client.startPut(client.createPut(findKey(1), "after")).answer(),
        IndexStatus.INDEX_STATUS_UNAVAILABLE);

    // The next leader finishes the recovery.
    cluster.consensus.electLeader(1, 5);
    cluster.consensus.setAvailable(2, true);
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(client.index.isReachable("sin")).isTrue();
    assertFencedEverywhere(client);
  }

  @Test
  void findsObjectsWhoseExtentIsLost() {
    int sessionShardId = getSessionShardId();
    int otherShardId = sessionShardId % SHARD_IDS.size() + 1;
    Map<Integer, Integer> commitCounts = countCommits(List.of(sessionShardId));
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    client.put(findKey(otherShardId), "lost");
    assertThat(listDanglingKeys(client, otherShardId)).isEmpty();

    resumeShards(commitCounts, true);

    assertThat(listDanglingKeys(client, otherShardId)).containsExactly(findKey(otherShardId));
  }

  @Test
  void findsObjectsWhoseDeleteIsLost() {
    int otherShardId = getSessionShardId() % SHARD_IDS.size() + 1;
    String key = findKey(otherShardId);
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    client.put(key, "overwritten");
    client.put(findKey(getSessionShardId()), "keeps the extent");
    Map<Integer, Integer> commitCounts = countCommits(List.of(otherShardId));
    client.put(key, "lost");
    assertThat(client.awaitReleasedBytes()).isPositive();

    resumeShards(commitCounts, true);

    assertThat(listDanglingKeys(client, otherShardId)).containsExactly(key);
    assertThat(listDanglingKeys(client, getSessionShardId())).isEmpty();
  }

  @Test
  void reopensABucketWhoseReopeningIsLost() {
    ShardControl control = cluster.new Client(GATEWAY_NODE_ID).router.getShardControl();
    scheduler.await(control.closeBucket(1, TestMaps.BUCKET_ID, 1));
    Map<Integer, Integer> commitCounts = countCommits(List.of(1));
    scheduler.await(control.reopenBucket(1, TestMaps.BUCKET_ID, 1));

    resumeShards(commitCounts, true);

    assertThat(cluster.new Client(GATEWAY_NODE_ID).put(findKey(1), "after").getVersion())
        .isPositive();
  }

  @Test
  void refusesMapsWithADeletedBucketAlthoughTheLeadersCopyIsStale() {
    assertResumeFencesADeletedBucket();
  }

  @ParameterizedTest(name = "isMapReachable={0}")
  @ValueSource(booleans = {true, false})
  void servesNoReadOfADeletedBucketDuringTheRecovery(boolean isMapReachable) {
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    client.put(findKey(1), "deleted");
    cluster.view.update(ClusterMap.Builder::clearBuckets);
    cluster.view.setMapAvailable(isMapReachable);
    cluster.consensus.setAvailable(2, false);

    cluster.consensus.resumeGroup(1, cluster.consensus.getCommitCount(1), true);

    cluster.assertStatus(client.startLookup(findKey(1)), IndexStatus.INDEX_STATUS_STALE_MAP);
  }

  @Test
  void theMapsRegionAcceptsNoWriteUntilTheMapHasALeader() {
    cluster.view.setMapAvailable(false);
    resumeWithoutBucketDeletion();

    assertThatThrownBy(() -> cluster.new Client(GATEWAY_NODE_ID).put(findKey(1), "orphan"))
        .hasRootCauseInstanceOf(IndexException.class);

    cluster.view.setMapAvailable(true);
    scheduler.runFor(Duration.ofSeconds(1));
    assertOldMapIsRefused();
  }

  /**
   * The nodes have lost the attempt from their maps too, so the input is that of {@link
   * #anotherHomeAcceptsWritesWithoutTheMap}.
   */
  @Test
  @KnownBug(failureMessage = "INDEX_STATUS_NO_SUCH_KEY")
  void refusesMapsWithADeletedBucketAlthoughTheMapHasNoLeader() {
    isolateFromTheMap();
    resumeWithoutBucketDeletion();

    // Without the map, a fix may refuse the lookup with any status.
    assertThatThrownBy(
            () -> scheduler.await(cluster.new Client(GATEWAY_NODE_ID).startLookup(findKey(1))))
        .rootCause()
        .isInstanceOfSatisfying(
            IndexException.class,
            refusal ->
                assertThat(refusal.getStatus()).isNotEqualTo(IndexStatus.INDEX_STATUS_NO_SUCH_KEY));
    cluster.view.setMapAvailable(true);
    scheduler.runFor(Duration.ofSeconds(1));
    assertOldMapIsRefused();
  }

  @ParameterizedTest(name = "isForced={0}")
  @ValueSource(booleans = {true, false})
  void anotherHomeAcceptsWritesWithoutTheMap(boolean isForced) {
    isolateFromTheMap();

    resumeShards(countCommits(List.of(1)), isForced);

    assertThat(cluster.new Client(GATEWAY_NODE_ID).put(findKey(1), "after").getVersion())
        .isPositive();
  }

  @Test
  void anotherHomeClosesADeletedBucketOnceItLearnsOfTheDeletion() {
    isolateFromTheMap();
    resumeShards(countCommits(List.of(1)), true);
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    client.put(findKey(1), "orphan");
    cluster.consensus.electLeader(1, 5);

    cluster.view.setMapAvailable(true);
    cluster.view.update(LostCommitsTest::deleteBucket);
    scheduler.runFor(Duration.ofSeconds(5));

    cluster.assertStatus(
        client.startPut(client.createPut(findKey(1), "late")).answer(),
        IndexStatus.INDEX_STATUS_BUCKET_CLOSED);
    assertThat(client.countOwnedBytes()).isZero();
  }

  @ParameterizedTest(name = "isForced={0}")
  @ValueSource(booleans = {true, false})
  void anotherHomeKeepsABucketOpenWhoseDeletionDiedWithTheMap(boolean isForced) {
    assertResumeKeepsTheObject(
        () -> {
          isolateFromTheMap();
          cluster.view.update(map -> map.getBucketsBuilder(0).getDeletionBuilder().setAttempt(2));
          resumeShards(countCommits(SHARD_IDS), isForced);
        });
  }

  @Test
  void anotherHomeRefusesWritesOnceItsOwnMapShowsTheDeletion() {
    isolateFromTheMap();
    resumeShards(countCommits(List.of(1)), true);
    Client client = cluster.new Client(GATEWAY_NODE_ID);

    cluster.view.update(LostCommitsTest::deleteBucket);
    scheduler.runFor(Duration.ofSeconds(1));

    cluster.assertStatus(
        client.startPut(client.createPut(findKey(1), "late")).answer(),
        IndexStatus.INDEX_STATUS_BUCKET_CLOSED);
  }

  @Test
  void closesABucketWhoseDeletionIsStillRunning() {
    assertResumeClosesABucketDuringItsDeletion();
  }

  @Test
  void closesABucketWhoseDeletionIsStillRunningAlthoughTheMapHasNoLeader() {
    isolateFromTheMap();
    assertResumeClosesABucketDuringItsDeletion();
  }

  private void assertResumeClosesABucketDuringItsDeletion() {
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    Map<Integer, Integer> commitCounts = countCommits(List.of(1));
    cluster.view.update(map -> map.getBucketsBuilder(0).getDeletionBuilder().setAttempt(2));
    scheduler.await(client.router.getShardControl().closeBucket(1, TestMaps.BUCKET_ID, 2));

    resumeShards(commitCounts, true);

    cluster.assertStatus(
        putWithCurrentMap(TestMaps.BUCKET_ID), IndexStatus.INDEX_STATUS_BUCKET_CLOSED);
    scheduler.await(putWithCurrentMap(OTHER_BUCKET_ID));

    // The attempt has failed, and its reopening was lost too.
    cluster.view.setMapAvailable(true);
    cluster.view.update(map -> map.getBucketsBuilder(0).clearDeletion());
    scheduler.await(putWithCurrentMap(TestMaps.BUCKET_ID));
  }

  @Test
  void removesTheRestoredRowsOfADeletedBucket() {
    Client client = restoreDeletedBucket(LostCommitsTest::deleteBucket);

    assertNoRows(client);
  }

  @Test
  void releasesTheRestoredPartsOfADeletedBucketWithinAShortEraseDeadline() {
    Duration eraseDeadline = Duration.ofSeconds(20);
    SharedSettings.Builder settings =
        SharedSettings.newBuilder()
            .setGracePeriodMillis(5_000)
            .setEraseDeadlineMillis(eraseDeadline.toMillis())
            .setRepairDelayMillis(30_000)
            .setSessionTimeoutMillis(30_000)
            .setMultipartExpiryMillis(SimulatedIndex.MULTIPART_EXPIRY.toMillis());
    cluster.view.update(map -> map.setSharedSettings(settings));
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    var upload = UploadInfo.newBuilder().setKey("key").build();
    String uploadId =
        scheduler
            .await(client.index.createUpload(client.sessionId, SimulatedIndex.BUCKET, upload))
            .getUploadId();
    var part =
        PartInfo.newBuilder().setPartNumber(1).setSize(10).setMd5(SimulatedIndex.hash("part"));
    var put =
        PutPart.newBuilder()
            .setKey("key")
            .setUploadId(uploadId)
            .setPart(part)
            .addFragments(client.allocateFragment(10))
            .build();
    scheduler.await(client.index.putPart(client.sessionId, SimulatedIndex.BUCKET, put).answer());
    cluster.view.update(LostCommitsTest::deleteBucket);

    resumeShards(countCommits(SHARD_IDS), true);
    scheduler.runFor(eraseDeadline);
    long byteCountAtDeadline = client.countOwnedBytes();
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(client.countOwnedBytes()).isZero();
    assertThat(byteCountAtDeadline).as("bytes of parts at the erase deadline").isZero();
  }

  @Test
  void releasesEveryPageOfADeletedBucketAndNothingOfItsSuccessor() {
    resumeShards(countCommits(SHARD_IDS), true);
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    int objectCount = 4400;
    IntStream.range(0, objectCount).forEach(index -> client.put("key-" + index, "x"));
    var successor = new BucketRef(OTHER_BUCKET_ID, "sin", 1);
    scheduler.await(
        client
            .index
            .putObject(client.sessionId, successor, client.createPut("key-0", "kept").build())
            .answer());

    cluster.view.update(
        map -> {
          var recreated = map.getBuckets(0).toBuilder().setId(OTHER_BUCKET_ID);
          deleteBucket(map);
          map.addBuckets(recreated);
        });

    assertThat(client.awaitReleasedBytes()).isEqualTo(objectCount);
    assertThat(client.countOwnedBytes()).isEqualTo("kept".length());
  }

  @Test
  void keepsTheRowsOfABucketWhoseCreationTheMapHasLost() {
    assertResumeKeepsTheObject(() -> cluster.view.update(ClusterMap.Builder::clearBuckets));
  }

  @Test
  void keepsABucketThatOnlyAnAbandonedMapHasDeleted() {
    ClusterMap restored = cluster.view.getSnapshot().getMap();
    assertResumeKeepsTheObject(
        () -> {
          isolateFromTheMap();
          cluster.view.update(LostCommitsTest::deleteBucket);
        });

    cluster.view.updateOnRefresh(
        map -> map.clearDeletedBuckets().addAllBuckets(restored.getBucketsList()));
    cluster.view.setMapAvailable(true);

    assertObjectIsKept();
  }

  @Test
  void aPurgeHasNoEffectOnAnOpenBucket() {
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    client.put(findKey(1), "kept");
    var purge = PurgeObjects.newBuilder().setBucketId(TestMaps.BUCKET_ID).addKeys(findKey(1));
    var request =
        ShardRequest.newBuilder()
            .setShardId(1)
            .setCommand(Command.newBuilder().setPurgeObjects(purge));
    var options = new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(1));

    var response =
        client.router.getRpcClient().call(1, IndexMethods.CALL_SHARD, request.build(), options);

    assertThat(scheduler.await(response).hasCommandResult()).isTrue();
    assertObjectIsKept();
  }

  private void assertResumeKeepsTheObject(Runnable changeMap) {
    cluster.new Client(GATEWAY_NODE_ID).put(findKey(1), "kept");
    changeMap.run();
    resumeShards(countCommits(SHARD_IDS), true);
    assertObjectIsKept();
  }

  private void assertObjectIsKept() {
    scheduler.runFor(SimulatedIndex.MULTIPART_EXPIRY);
    var request = LookupRequest.newBuilder().setKey(findKey(1)).build();
    var lookup =
        cluster.new Client(GATEWAY_NODE_ID)
            .index.lookUpObject(createCurrentRef(TestMaps.BUCKET_ID), request);
    assertThat(scheduler.await(lookup).message().getInfo().getMd5())
        .isEqualTo(SimulatedIndex.hash("kept"));
  }

  private Client restoreDeletedBucket(Consumer<ClusterMap.Builder> changeMap) {
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    client.put(findKey(1), "deleted");
    Map<Integer, Integer> commitCounts = countCommits(SHARD_IDS);
    var delete = DeleteObject.newBuilder().setKey(findKey(1)).build();
    scheduler.await(
        client.index.deleteObjects(client.sessionId, SimulatedIndex.BUCKET, List.of(delete)));
    cluster.view.update(changeMap);

    resumeShards(commitCounts, true);
    scheduler.runFor(SimulatedIndex.MULTIPART_EXPIRY);
    return client;
  }

  private void assertNoRows(Client client) {
    var request = FindKeysRequest.newBuilder().addExtentIds(client.extentId).build();
    assertThat(scheduler.await(client.router.findKeys(1, request)).getKeysList())
        .as("rows of a deleted bucket")
        .isEmpty();
  }

  private static void deleteBucket(ClusterMap.Builder map) {
    map.clearBuckets()
        .addDeletedBucketsBuilder()
        .setId(TestMaps.BUCKET_ID)
        .setHomeRegion("sin")
        .setAttempt(map.getVersion());
  }

  /** Makes the shards those of a second home, which cannot reach the map's leader. */
  private void isolateFromTheMap() {
    cluster.view.update(
        map ->
            map.setVersion(SimulatedIndex.BUCKET.mapVersion())
                .getMapPlacementBuilder()
                .clearVoterNodeIds()
                .addAllVoterNodeIds(SimulatedIndex.STORAGE_NODE_IDS));
    cluster.view.setMapAvailable(false);
  }

  private CompletableFuture<?> putWithCurrentMap(long bucketId) {
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    var put = client.createPut(findKey(1), "content").build();
    return client.index.putObject(client.sessionId, createCurrentRef(bucketId), put).answer();
  }

  private BucketRef createCurrentRef(long bucketId) {
    return new BucketRef(bucketId, "sin", cluster.view.getSnapshot().getVersion());
  }

  private void assertResumeFencesADeletedBucket() {
    resumeWithoutBucketDeletion();
    assertOldMapIsRefused();
  }

  private void resumeWithoutBucketDeletion() {
    scheduler.runFor(Duration.ofSeconds(1));
    Map<Integer, Integer> commitCounts = countCommits(List.of(1));
    cluster.view.updateOnRefresh(map -> map.clearBuckets());

    resumeShards(commitCounts, true);
  }

  private void assertOldMapIsRefused() {
    cluster.assertStatus(
        cluster.new Client(GATEWAY_NODE_ID).startLookup(findKey(1)),
        IndexStatus.INDEX_STATUS_STALE_MAP);
  }

  @Test
  void releaseOfAnotherExtentWithTheSameIdHasNoEffect() {
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    long nonce = locateExtent(client).getNonce();
    Fragment.Builder fragment = client.allocateFragment(10).toBuilder();

    scheduler.await(
        client.catalog.releaseRanges(List.of(fragment.setExtentNonce(nonce + 2).build())));
    assertThat(client.awaitReleasedBytes()).isZero();

    scheduler.await(client.catalog.releaseRanges(List.of(fragment.setExtentNonce(nonce).build())));
    assertThat(client.awaitReleasedBytes()).isEqualTo(10);
  }

  private void assertFencedEverywhere(Client client) {
    for (int shardId : SHARD_IDS) {
      cluster.assertStatus(
          client.startPut(client.createPut(findKey(shardId), "late")).answer(),
          IndexStatus.INDEX_STATUS_SESSION_FENCED);
    }
  }

  private Map<Integer, Integer> countCommits(List<Integer> shardIds) {
    return Maps.toMap(shardIds, cluster.consensus::getCommitCount);
  }

  private void resumeShards(Map<Integer, Integer> commitCounts, boolean isForced) {
    SimulatedIndex.HOME_NODE_IDS.forEach(cluster::killIndexNode);
    commitCounts.forEach(
        (shardId, count) -> cluster.consensus.resumeGroup(shardId, count, isForced));
    SimulatedIndex.HOME_NODE_IDS.forEach(cluster::startIndexNode);
    scheduler.runFor(Duration.ofSeconds(5));
  }

  private int getSessionShardId() {
    return SessionIds.getShardId(
        cluster.view.getSnapshot(), "sin", SessionIds.createSlot(GATEWAY_NODE_ID, 0));
  }

  private String findKey(int shardId) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "key-" + index)
        .filter(key -> cluster.getShardId(key) == shardId)
        .findFirst()
        .orElseThrow();
  }

  private ExtentLocation locateExtent(Client client) {
    return scheduler.await(client.catalog.locateExtents(List.of(client.extentId))).getFirst();
  }

  private List<String> listDanglingKeys(Client client, int shardId) {
    return scheduler
        .await(client.router.findDanglingKeys(shardId, ByteString.EMPTY))
        .getKeysList()
        .stream()
        .map(FoundKey::getKey)
        .toList();
  }
}

package io.homeward.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.homeward.cluster.ShardControl;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.extents.SessionIds;
import io.homeward.index.SimulatedIndex.Client;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.index.FoundKey;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.testkit.KnownBug;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards that resume without their latest commits. */
class LostCommitsTest {
  private static final int GATEWAY_NODE_ID = 6;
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

  @Test
  @KnownBug(failureMessage = "INDEX_STATUS_NO_SUCH_KEY")
  void refusesMapsWithADeletedBucketAlthoughTheMapHasNoLeader() {
    cluster.view.update(
        map ->
            map.setVersion(SimulatedIndex.BUCKET.mapVersion())
                .getMapPlacementBuilder()
                .clearVoterNodeIds()
                .addAllVoterNodeIds(SimulatedIndex.STORAGE_NODE_IDS));
    cluster.view.setMapAvailable(false);
    assertResumeFencesADeletedBucket();
  }

  @Test
  @KnownBug(failureMessage = "rows of a deleted bucket")
  void removesTheRestoredRowsOfADeletedBucket() {
    Client client = cluster.new Client(GATEWAY_NODE_ID);
    client.put(findKey(1), "deleted");
    Map<Integer, Integer> commitCounts = countCommits(SHARD_IDS);
    var delete = DeleteObject.newBuilder().setKey(findKey(1)).build();
    scheduler.await(
        client.index.deleteObjects(client.sessionId, SimulatedIndex.BUCKET, List.of(delete)));
    cluster.view.update(map -> map.clearBuckets());

    resumeShards(commitCounts, true);
    scheduler.runFor(SimulatedIndex.MULTIPART_EXPIRY);

    var request = FindKeysRequest.newBuilder().addExtentIds(client.extentId).build();
    assertThat(scheduler.await(client.router.findKeys(1, request)).getKeysList())
        .as("rows of a deleted bucket")
        .isEmpty();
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

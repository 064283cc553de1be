package io.homeward.cluster;

import static io.homeward.cluster.view.ClusterSnapshot.MAP_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.map.MapGroupClient;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.testing.InMemoryMapStore;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.DeletedBucket;
import io.homeward.protocol.cluster.VersioningState;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The map group resumes from old disks, while the other region has a copy with the lost changes.
 */
class MapResumeTest {
  private static final List<Integer> HOME_NODE_IDS = List.of(1, 2, 3, 4, 5);
  private static final int EDGE_NODE_ID = 10;
  private static final List<Integer> EDGE_NODE_IDS = List.of(6, 7, 8, 9, EDGE_NODE_ID);

  private record Backup(int commitCount, ClusterMap map) {}

  private final SimulatedCluster cluster =
      new SimulatedCluster(TestMaps.createMap(5, 2, "sin", "usw"), 1);

  @ParameterizedTest(name = "isForced={0}")
  @ValueSource(booleans = {true, false})
  void aReturningCopyUndoesNoChangeFromAfterTheResume(boolean isForced) {
    String keyId = createKey();
    Backup backup = createBackup();
    // The lost commits include a resume from the same state.
    resumeFrom(backup, isForced);
    for (int count = 0; count < 30; count++) {
      createKey();
    }
    isolateEdge();
    resumeFrom(backup, isForced);
    cluster.scheduler.await(cluster.getBuckets(1).createBucket("after", ""));
    revokeKey(keyId);

    healNetwork();

    for (int nodeId : List.of(1, EDGE_NODE_ID)) {
      assertThat(cluster.getSnapshot(nodeId).findBucket("after")).isPresent();
      assertThat(cluster.getSnapshot(nodeId).findAccessKey(keyId)).isEmpty();
    }
  }

  @ParameterizedTest(name = "isPartitioned={0}")
  @ValueSource(booleans = {true, false})
  void theMapGroupNeedsAWitnessInAnotherRegion(boolean isPartitioned) {
    if (isPartitioned) {
      isolateEdge();
    }

    var report = cluster.scheduler.await(cluster.witnessCollectorsByNodeId.get(1).get());

    assertThat(report.isSufficient()).isEqualTo(!isPartitioned);
  }

  @ParameterizedTest(name = "isForced={0}")
  @ValueSource(booleans = {true, false})
  void shardsAgreeWithTheMapThatLostASettingAndWithTheCopyThatReturnsIt(boolean isForced) {
    runGossip();
    setVersioning(VersioningState.VERSIONING_STATE_SUSPENDED);
    Backup backup = createBackup();
    setVersioning(VersioningState.VERSIONING_STATE_ENABLED);
    isolateEdge();

    resumeFrom(backup, isForced);
    assertVersioning(VersioningState.VERSIONING_STATE_SUSPENDED);

    healNetwork();
    assertVersioning(VersioningState.VERSIONING_STATE_ENABLED);
  }

  @Test
  void shardsRefuseMapsFromBeforeAForcedResume() {
    Backup backup = createBackup();
    createKey();
    isolateEdge();

    resumeFrom(backup, true);

    assertThat(cluster.shards.minimumVersions.values())
        .hasSize(2)
        .allMatch(version -> version > cluster.getSnapshot(EDGE_NODE_ID).getVersion());
  }

  @Test
  void aKeyThatOnlyAGatewayKnowsAsRevokedIsNotConfirmed() {
    String keyId = createKey();
    Backup backup = createBackup();
    revokeKey(keyId);
    isolateEdge();
    cluster.consensus.setAvailable(MAP_GROUP_ID, false);
    resumeFrom(backup, true);
    cluster.network.heal();
    // Node 5 is no hub, so gossip does not bring it the other region's copy.
    for (int hubNodeId : List.of(1, 2, 6, 7)) {
      for (int nodeId = 1; nodeId <= EDGE_NODE_ID; nodeId++) {
        if (HOME_NODE_IDS.contains(hubNodeId) != HOME_NODE_IDS.contains(nodeId)) {
          cluster.network.block(hubNodeId, nodeId);
        }
      }
    }

    var confirmed = cluster.getNode(5).getVersionCollector().confirmSnapshot();

    assertThat(cluster.scheduler.await(confirmed).findAccessKey(keyId)).isEmpty();
  }

  @ParameterizedTest(name = "isEdgeIsolated={0}")
  @ValueSource(booleans = {false, true})
  void recordsTheDeletionOfARestoredBucketWhoseRecordWasEvicted(boolean isEdgeIsolated) {
    long bucketId = cluster.scheduler.await(cluster.getBuckets(1).createBucket("old", "")).getId();
    Backup backup = createBackup();
    cluster.scheduler.await(cluster.getBuckets(1).deleteBucket("old"));
    cluster.scheduler.await(
        Futures.startOn(
            cluster.getEndpoint(1).getScheduler(),
            () -> createUpdater(1).updateMap(ClusterMap.Builder::clearDeletedBuckets)));
    runGossip();
    if (isEdgeIsolated) {
      isolateEdge();
    }

    resumeFrom(backup, true);

    // Without the other region's copy, the bucket is back.
    assertThat(cluster.getSnapshot(1).findBucket(bucketId).isPresent()).isEqualTo(isEdgeIsolated);
    assertThat(cluster.getSnapshot(1).getMap().getDeletedBucketsList())
        .map(DeletedBucket::getId)
        .isEqualTo(isEdgeIsolated ? List.of() : List.of(bucketId));
  }

  @Test
  void recordsNoDeletionOfABucketWhoseCreationIsLost() {
    Backup backup = createBackup();
    isolateEdge();
    cluster.scheduler.await(cluster.getBuckets(1).createBucket("lost", ""));
    ClusterMap abandoned = cluster.getSnapshot(1).getMap();
    resumeFrom(backup, true);

    cluster.restartNodeWithMap(2, abandoned);
    runGossip();

    assertThat(cluster.getSnapshot(2).findBucket("lost")).isEmpty();
    assertThat(cluster.getSnapshot(2).getMap().getDeletedBucketsList()).isEmpty();
  }

  private MapUpdater createUpdater(int nodeId) {
    return new MapUpdater(
        (MapGroupClient) cluster.getNode(nodeId).getView(),
        cluster.getEndpoint(nodeId).getScheduler(),
        new Random(1));
  }

  @Test
  void continuesFromTheNewestReachableCopy() {
    Backup backup = createBackup();
    cluster.scheduler.await(cluster.getBuckets(1).createBucket("before", ""));
    runGossip();

    resumeFrom(backup, true);

    assertThat(cluster.getSnapshot(1).findBucket("before")).isPresent();
  }

  @ParameterizedTest(name = "setsPolicyAfterResume={0}")
  @ValueSource(booleans = {true, false})
  void aReturningCopyRepeatsLostWithdrawals(boolean setsPolicyAfterResume) {
    String revokedKeyId = createKey();
    String rotatedKeyId = createKey();
    setPolicy("public");
    Backup backup = createBackup();
    revokeKey(revokedKeyId);
    cluster.scheduler.await(cluster.getAccessKeys(1).rotateKey(rotatedKeyId, Duration.ofHours(1)));
    setPolicy("");
    isolateEdge();
    resumeFrom(backup, true);
    String laterKeyId = createKey();
    if (setsPolicyAfterResume) {
      setPolicy("public");
    }
    resumeFrom(createBackup(), false);

    healNetwork();

    ClusterSnapshot snapshot = cluster.getSnapshot(1);
    assertThat(snapshot.findAccessKey(revokedKeyId)).isEmpty();
    assertThat(snapshot.findAccessKey(rotatedKeyId).orElseThrow().getRevokeAtMillis()).isPositive();
    assertThat(snapshot.findAccessKey(laterKeyId)).isPresent();
    assertThat(snapshot.findBucket(TestMaps.BUCKET_NAME).orElseThrow().getPolicyJson())
        .isEqualTo(setsPolicyAfterResume ? "public" : "");
  }

  private String createKey() {
    var template = AccessKey.newBuilder().setIsAdmin(true).build();
    return cluster.scheduler.await(cluster.getAccessKeys(1).createKey(template)).getId();
  }

  /** Like a wiped node after gossip, the edge node has only the restored map. */
  @Test
  void aWipedNodeDoesNotReplaceTheMapsAbsentWitnesses() {
    Backup backup = createBackup();
    cluster.scheduler.await(cluster.getBuckets(1).createBucket("later", ""));
    runGossip();
    EDGE_NODE_IDS.forEach(cluster::killNode);
    cluster.consensus.setAvailable(MAP_GROUP_ID, false);
    resumeFrom(backup, false);
    cluster.stores.put(EDGE_NODE_ID, new InMemoryMapStore());
    cluster.restartNodeWithMap(EDGE_NODE_ID, backup.map());
    runGossip();

    var report = cluster.scheduler.await(cluster.witnessCollectorsByNodeId.get(1).get());

    assertThat(report.isSufficient()).as("the map resumes with a wiped witness").isFalse();
  }

  @Test
  void oneIntactNodeSufficesAfterAPowerCut() {
    Backup backup = createBackup();
    EDGE_NODE_IDS.forEach(cluster::killNode);
    cluster.consensus.setAvailable(MAP_GROUP_ID, false);
    resumeFrom(backup, false);
    cluster.restartNode(EDGE_NODE_ID);
    runGossip();

    var report = cluster.scheduler.await(cluster.witnessCollectorsByNodeId.get(1).get());

    assertThat(report.isSufficient()).isTrue();
  }

  @ParameterizedTest(name = "lostResumeCount={0}")
  @ValueSource(ints = {0, 1, 2})
  void everyLateWitnessReportsALostBucket(int lostResumeCount) {
    Backup backup = createBackup();
    for (int count = 0; count < lostResumeCount; count++) {
      resumeFrom(createBackup(), /* isForced= */ count == 1);
    }
    createBucketAndStopEdge();
    resumeFrom(backup, false);
    resumeFrom(createBackup(), false);
    assertThat(listLossWitnessIds()).isEmpty();

    // The first copy raises the resume's base_version, which must not hide the loss from the rest.
    restartNodes(List.of(EDGE_NODE_ID));
    restartNodes(EDGE_NODE_IDS);

    assertThat(cluster.getSnapshot(EDGE_NODE_ID).findBucket("later")).isEmpty();
    assertThat(listLossWitnessIds()).as("nodes that report the loss").isEqualTo(EDGE_NODE_IDS);
  }

  @Test
  void aReportOutlastsRestartsUntilTheLossIsAccepted() {
    Backup backup = createBackup();
    createBucketAndStopEdge();
    resumeFrom(backup, false);
    restartNodes(EDGE_NODE_IDS);

    createKey();
    restartNodes(EDGE_NODE_IDS);
    assertThat(listLossWitnessIds()).isEqualTo(EDGE_NODE_IDS);

    EDGE_NODE_IDS.forEach(nodeId -> cluster.getNode(nodeId).getMapCopy().acceptLoss());
    createKey();
    restartNodes(EDGE_NODE_IDS);
    assertThat(listLossWitnessIds()).isEmpty();
  }

  @Test
  void powerCutsRaiseNoReport() {
    createBucketAndStopEdge();
    resumeFrom(createBackup(), false);
    createKey();
    restartNodes(List.of(EDGE_NODE_ID));
    cluster.killNode(EDGE_NODE_ID);
    resumeFrom(createBackup(), false);
    cluster.stores.put(6, new InMemoryMapStore());

    restartNodes(EDGE_NODE_IDS);

    assertThat(cluster.getSnapshot(EDGE_NODE_ID).getMap().getResumesCount()).isEqualTo(2);
    assertThat(listLossWitnessIds()).isEmpty();
  }

  @Test
  void aRollbackThatAWitnessRepairsRaisesNoReport() {
    Backup backup = createBackup();
    createBucketAndStopEdge();
    restartNodes(List.of(EDGE_NODE_ID));
    resumeFrom(backup, false);

    restartNodes(EDGE_NODE_IDS);

    assertThat(cluster.getSnapshot(6).findBucket("later")).isPresent();
    assertThat(listLossWitnessIds()).isEmpty();
  }

  @ParameterizedTest(name = "isFirstResumeForced={0}")
  @ValueSource(booleans = {true, false})
  void aForcedResumeAfterTheLostCommitsRaisesNoReport(boolean isFirstResumeForced) {
    Backup backup = createBackup();
    resumeFrom(backup, true);
    createBucketAndStopEdge();
    resumeFrom(backup, isFirstResumeForced);
    resumeFrom(createBackup(), !isFirstResumeForced);

    restartNodes(EDGE_NODE_IDS);

    assertThat(cluster.getSnapshot(EDGE_NODE_ID).findBucket("later")).isEmpty();
    assertThat(listLossWitnessIds()).isEmpty();
  }

  @Test
  void anEarlierForcedResumeAcceptsNoLaterLoss() {
    resumeFrom(createBackup(), true);
    Backup backup = createBackup();
    createBucketAndStopEdge();
    resumeFrom(backup, false);

    restartNodes(EDGE_NODE_IDS);

    assertThat(listLossWitnessIds()).isEqualTo(EDGE_NODE_IDS);
  }

  private void createBucketAndStopEdge() {
    cluster.scheduler.await(cluster.getBuckets(1).createBucket("later", ""));
    runGossip();
    EDGE_NODE_IDS.forEach(cluster::killNode);
  }

  private void restartNodes(List<Integer> nodeIds) {
    nodeIds.forEach(cluster::restartNode);
    runGossip();
  }

  private List<Integer> listLossWitnessIds() {
    return IntStream.rangeClosed(1, EDGE_NODE_ID)
        .filter(nodeId -> cluster.getNode(nodeId).getMapCopy().hasLostCommits())
        .boxed()
        .toList();
  }

  private void revokeKey(String keyId) {
    cluster.scheduler.await(cluster.getAccessKeys(1).revokeKey(keyId));
  }

  private void setVersioning(VersioningState state) {
    cluster.scheduler.await(
        cluster
            .getBuckets(1)
            .changeSettings(TestMaps.BUCKET_NAME, settings -> settings.setVersioning(state)));
  }

  private void assertVersioning(VersioningState expected) {
    var settings =
        cluster.getSnapshot(1).findBucket(TestMaps.BUCKET_ID).orElseThrow().getSettings();
    assertThat(settings.getVersioning()).isEqualTo(expected);
    assertThat(cluster.shards.getSettings(2, TestMaps.BUCKET_ID)).isEqualTo(settings);
  }

  private void setPolicy(String policyJson) {
    cluster.scheduler.await(cluster.getBuckets(1).setPolicy(TestMaps.BUCKET_NAME, policyJson));
  }

  private Backup createBackup() {
    runGossip();
    return new Backup(
        cluster.consensus.getCommitCount(MAP_GROUP_ID), cluster.getSnapshot(1).getMap());
  }

  private void resumeFrom(Backup backup, boolean isForced) {
    HOME_NODE_IDS.forEach(cluster::killNode);
    cluster.consensus.resumeGroup(MAP_GROUP_ID, backup.commitCount(), isForced);
    HOME_NODE_IDS.forEach(nodeId -> cluster.restartNodeWithMap(nodeId, backup.map()));
    runGossip();
  }

  private void isolateEdge() {
    runGossip();
    cluster.isolateRegion("usw");
  }

  private void healNetwork() {
    cluster.network.heal();
    runGossip();
  }

  private void runGossip() {
    cluster.scheduler.runFor(Duration.ofSeconds(10));
  }
}

package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.shard.state.StoredVersion;
import io.homeward.storage.StorageMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Homes are restored from before a bucket changed its home, while the cluster map survives. */
class RestoredCopiesSimulationTest {
  private static final List<String> KEYS = IntStream.range(0, 6).mapToObj(i -> "key" + i).toList();

  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);
  private final Map<String, Map<Integer, Integer>> commitCountsByRegion = new HashMap<>();

  @BeforeEach
  void putObjects() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    cluster.invariants.isBucketMoving = true;
    cluster.invariants.keystreams.mayMoveUploads = true;
    KEYS.forEach(key -> await(operator.putObject("sin", key)));
  }

  @Test
  void returnsAMovedBucketToTheHomeThatHasItsObjects() {
    takeBackup();
    moveBucket("fra");

    restoreBackup("sin", "fra");

    assertServedBy("sin");
    assertThat(Standbys.hasStandby(operator.getPrimary())).isFalse();
  }

  @Test
  void returnsABucketThatHasMovedBackToItsFirstCopy() {
    takeBackup();
    moveBucket("fra");
    moveBucket("sin");

    restoreBackup("sin", "fra");

    assertServedBy("sin");
  }

  @Test
  void undoesAFailoverAndSeedsTheStandbyAgain() {
    takeBackup();
    addStandby("fra");
    failOver("fra");

    restoreBackup("sin", "fra");

    assertServedBy("sin");
    operator.waitForEqualCopy();
  }

  @Test
  void undoesAFailoverToAStandbyThatLaggedAtTheBackup() {
    addStandby("fra");
    dropBatches("sin");
    await(operator.putObject("sin", "lagging"));
    takeBackup();
    cluster.dropRules.clear();
    operator.waitForCatchUp();
    failOver("fra");

    restoreBackup("sin", "fra");

    assertServedBy("sin");
    await(operator.readObject("usw", "lagging"));
    operator.waitForEqualCopy();
  }

  @Test
  void seedsTheStandbyOfABucketThatHasFailedBack() {
    takeBackup();
    addStandby("fra");
    failOver("fra");
    failOver("sin");

    restoreBackup("sin", "fra");

    operator.waitForEqualCopy();
    failOver("fra");
    assertServedBy("fra");
  }

  @Test
  void seedsAFormerPrimaryThatIsRestoredBeforeItsFirstBatch() {
    takeBackup();
    await(operator.putObject("sin", "later"));
    addStandby("fra");
    dropBatches("fra");
    await(operator.failOver("fra"));

    cluster.dropRules.clear();
    restoreBackup("sin");

    operator.waitForEqualCopy();
    assertThat(operator.getPrimary().getHomeRegion()).isEqualTo("fra");
  }

  @Test
  void promotesTheIntactStandbyOfARestoredHomeThatLacksTheBucket() {
    takeBackup();
    addStandby("fra");
    failOver("fra");
    await(operator.putObject("fra", "later"));
    operator.waitForCatchUp();

    restoreBackup("fra");

    assertThat(operator.getPrimary().getHomeRegion()).isEqualTo("sin");
    assertThat(cluster.invariants.listVersions(TestMaps.BUCKET_ID)).hasSize(KEYS.size() + 1);
    operator.waitForEqualCopy();
  }

  @Test
  void purgesTheRestoredFormerCopyOfAnIntactPrimary() {
    takeBackup();
    moveBucket("fra");

    restoreBackup("sin");

    assertThat(operator.getPrimary().getHomeRegion()).isEqualTo("fra");
    cluster.waitUntil(
        "the purge", () -> cluster.invariants.listVersions(TestMaps.BUCKET_ID).isEmpty());
    assertThat(listNumbers()).hasSameSizeAs(KEYS);
  }

  @Test
  void keepsTheBucketClosedUntilItsFormerHomeAnswers() {
    takeBackup();
    moveBucket("fra");
    Set<Integer> formerShardIds = commitCountsByRegion.get("sin").keySet();
    formerShardIds.forEach(shardId -> cluster.consensus.setAvailable(shardId, false));
    restoreBackup("fra");

    assertThatThrownBy(() -> await(operator.putObject("fra", "refused")))
        .matches(
            failure -> CheckedClient.hasReason(failure, ObjectStoreException.Reason.UNAVAILABLE));
    assertThatThrownBy(
            () -> await(operator.getProcess("fra").buckets().deleteBucket(TestMaps.BUCKET_NAME)))
        .hasMessageContaining("is not empty");

    formerShardIds.forEach(shardId -> cluster.consensus.setAvailable(shardId, true));
    restoreBackup("sin");
    assertServedBy("sin");
  }

  @Test
  void returnsAMovedBucketWhoseNewHomeIsLost() {
    takeBackup();
    moveBucket("fra");
    loseHome("fra");

    restoreBackup("sin");

    assertServedBy("sin");
  }

  @Test
  void keepsTheRestoredStandbyOfABucketWhoseHomeIsLost() {
    addStandby("fra");
    takeBackup();
    await(operator.removeStandby());
    cluster.invariants.isBucketMoving = true;
    cluster.timeline.runFor(Duration.ofSeconds(10));
    loseHome("sin");

    restoreBackup("fra");

    operator.forceFailover();
    assertThat(listNumbers()).hasSameSizeAs(KEYS);
  }

  @Test
  void finishesAMoveWhoseBytesWereAwaitedAtTheBackup() {
    cluster.dropRules.add(
        message ->
            message.isRequest()
                && message.methodName().equals(StorageMethods.READ.name())
                && cluster.getRegion(message.sourceNodeId()).equals("fra"));
    startMove("fra");
    takeBackup();
    cluster.dropRules.clear();
    waitForRemoval();

    restoreBackup("sin", "fra");

    waitForRemoval();
    cluster.timeline.runFor(Duration.ofSeconds(30));
    assertThat(cluster.invariants.listVersions(operator.getPrimary().getId()))
        .hasSize(KEYS.size())
        .noneMatch(version -> version.fragments().isEmpty());
    assertThat(cluster.invariants.listVersions(TestMaps.BUCKET_ID)).isEmpty();
  }

  @Test
  void freezesTheStandbyOfAPrimaryThatIsOnlyPartlyRolledBack() {
    takeBackup();
    addStandby("fra");
    dropBatches("fra");
    await(operator.failOver("fra"));
    Map<Integer, Integer> commitCounts = commitCountsByRegion.get("fra");
    assertThat(commitCounts).hasSizeGreaterThan(1);

    operator.resumeHome(
        "fra",
        SimulatedNode.DiskState.CURRENT,
        Map.ofEntries(commitCounts.entrySet().iterator().next()));
    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofSeconds(30));

    assertThat(await(operator.inspectStandby()).getState()).isEqualTo(StandbyState.FROZEN);
    assertThat(await(operator.readLostWrites(operator.getProcess("fra"), /* recovers= */ true)))
        .isNotEmpty()
        .allMatch(line -> line.endsWith("RECOVERED"));
    assertThat(listNumbers()).hasSameSizeAs(KEYS);
  }

  @Test
  void recoversNothingFromACopyThatIsOlderThanThePrimary() {
    addStandby("fra");
    takeBackup();
    failOver("fra");
    await(operator.connect("fra").deleteObject(KEYS.getFirst()));
    operator.waitForCatchUp();

    restoreBackup("fra");

    assertThat(await(operator.readLostWrites(operator.getProcess("sin"), /* recovers= */ true)))
        .containsExactly(KEYS.getFirst() + " UNKNOWN");
    assertThat(listNumbers()).hasSize(KEYS.size() - 1);
  }

  @Test
  void undoesAFailoverToAStandbyThatWasFrozenAtTheBackup() {
    addStandby("fra");
    takeBackup();
    failOver("fra");
    restoreBackup("fra");
    await(operator.putObject("sin", "later"));
    takeBackup();
    await(operator.getProcess("sin").standbys().resyncStandby(TestMaps.BUCKET_NAME, true));
    operator.waitForCatchUp();
    failOver("fra");

    restoreBackup("sin", "fra");

    assertServedBy("sin");
    await(operator.readObject("usw", "later"));
  }

  @Test
  void givesNoNumberOfALostWriteToAnother() {
    takeBackup();
    addStandby("fra");
    // A resume leaves the counters of fra far above those that sin has after its restore.
    IntStream.range(0, 8).forEach(_ -> operator.cutPower("fra"));
    failOver("fra");
    failOver("sin");
    KEYS.forEach(key -> await(operator.putObject("sin", key)));
    long highestLostNumber = listNumbers().stream().reduce(0L, Math::max);

    restoreBackup("sin", "fra");
    KEYS.forEach(key -> await(operator.putObject("sin", key)));

    assertThat(listNumbers()).allMatch(number -> number > highestLostNumber);
  }

  private List<Long> listNumbers() {
    return cluster.invariants.listVersions(operator.getPrimary().getId()).stream()
        .map(StoredVersion::number)
        .toList();
  }

  private void takeBackup() {
    cluster.timeline.runFor(Duration.ofSeconds(8));
    for (String region : List.of("sin", "fra")) {
      cluster.listNodes(region).forEach(SimulatedNode::takeBackup);
      commitCountsByRegion.put(region, operator.countCommits(region));
    }
  }

  private void restoreBackup(String... regions) {
    for (String region : regions) {
      cluster.listNodes(region).forEach(SimulatedNode::crash);
      cluster.listNodes(region).forEach(node -> cluster.damagedNodeIds.add(node.self.getId()));
    }
    for (String region : regions) {
      operator.resumeHome(region, SimulatedNode.DiskState.OLD, commitCountsByRegion.get(region));
    }
    cluster.timeline.runFor(Duration.ofSeconds(40));
  }

  private void loseHome(String region) {
    cluster.invariants.recordRegionLoss(region);
    cluster.listNodes(region).forEach(SimulatedNode::destroy);
    cluster.timeline.runFor(Duration.ofSeconds(20));
    await(
        operator
            .getProcess("usw")
            .member()
            .getTopology()
            .setRegionState(region, RegionState.REGION_STATE_LOST));
    cluster.timeline.runFor(Duration.ofSeconds(30));
  }

  private void addStandby(String region) {
    await(operator.addStandby(region));
    cluster.invariants.standbys.forgetStandbys();
    operator.waitForCatchUp();
  }

  private void failOver(String region) {
    assertThat(await(operator.failOver(region)).getHomeRegion()).isEqualTo(region);
    operator.waitForCatchUp();
  }

  private void startMove(String region) {
    await(operator.addStandby(region));
    cluster.invariants.standbys.forgetStandbys();
    cluster.waitUntil(
        "the rows", () -> await(operator.inspectStandby()).getState() == StandbyState.FOLLOWING);
    await(operator.moveBucket(region));
  }

  private void moveBucket(String region) {
    long formerId = operator.getPrimary().getId();
    startMove(region);
    waitForRemoval();
    cluster.waitUntil("the purge", () -> cluster.invariants.listVersions(formerId).isEmpty());
  }

  private void waitForRemoval() {
    cluster.waitUntil("the end of the move", () -> !Standbys.hasStandby(operator.getPrimary()));
  }

  private void dropBatches(String sourceRegion) {
    cluster.dropRules.add(
        message ->
            message.body() instanceof ShardRequest request
                && request.getCommand().getStandby().hasBatch()
                && !cluster.getHomeRegion(request.getShardId()).equals(sourceRegion));
  }

  private void assertServedBy(String region) {
    Bucket bucket = operator.getPrimary();
    assertThat(bucket.getHomeRegion()).isEqualTo(region);
    KEYS.forEach(key -> await(operator.readObject("usw", key)));
    await(operator.putObject("usw", "after the restore"));
  }

  private <T> T await(CompletableFuture<T> future) {
    return cluster.await(future);
  }
}

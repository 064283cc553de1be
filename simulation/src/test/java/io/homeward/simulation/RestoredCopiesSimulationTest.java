package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.storage.StorageMethods;
import io.homeward.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Homes are restored from before a bucket changed its home, while the cluster map survives. */
class RestoredCopiesSimulationTest extends RestoreScenario {
  RestoredCopiesSimulationTest() {
    super(SimulatedCluster.createThreeHomes(FeatureVersion.LATEST));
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
  void undoesAFailoverWhoseAttemptRanAtTheBackup() {
    restoreBackupFromDuringFailover();

    assertThat(listNumbers()).hasSize(KEYS.size() + 1);
    operator.adoptVersionsOfPrimary();
    await(operator.readObject("usw", "lagging"));
    assertServedBy("sin");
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
  void freezesASurvivingStandbyThatFollowedALaterPrimary() {
    takeBackup();
    moveBucket("fra");
    addStandby("usw");
    await(operator.putObject("fra", "later"));
    operator.waitForCatchUp();

    restoreBackup("sin", "fra");

    assertThat(await(operator.inspectStandby()).getState()).isEqualTo(StandbyState.FROZEN);
    assertThat(await(operator.readLostWrites(operator.getProcess("sin"), /* recovers= */ true)))
        .containsExactly("later RECOVERED");
    waitForPrimarysBytes();
    operator.adoptVersionsOfPrimary();
    await(operator.readObject("sin", "later"));
    assertServedBy("sin");
  }

  @Test
  void recoversFromASurvivingStandbyWhosePrimaryHadHigherNumbers() {
    addStandby("fra");
    takeBackup();
    cluster.dropRules.add(cluster.createIsolation("sin"));
    operator.forceFailover();
    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofSeconds(20));
    await(
        operator
            .getProcess("fra")
            .standbys()
            .removeStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ true));
    addStandby("usw");
    await(operator.putObject("fra", "later"));
    operator.waitForCatchUp();

    restoreBackup("sin", "fra");

    assertThat(await(operator.readLostWrites(operator.getProcess("sin"), /* recovers= */ true)))
        .containsExactly("later RECOVERED");
  }

  @Test
  void recoversNoKeyThatWasDeletedBeforeABackupWithAFrozenCopy() {
    addStandby("fra");
    cluster.dropRules.add(cluster.createIsolation("sin"));
    operator.forceFailover();
    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofMinutes(1));
    await(operator.connect("fra").deleteObject(KEYS.getFirst()));
    assertThat(await(operator.readLostWrites(operator.getProcess("fra"), /* recovers= */ false)))
        .isEmpty();
    takeBackup();
    await(operator.getProcess("fra").standbys().resyncStandby(TestMaps.BUCKET_NAME, true));
    operator.waitForCatchUp();
    failOver("sin");

    restoreBackup("sin", "fra");

    assertThat(await(operator.readLostWrites(operator.getProcess("fra"), /* recovers= */ true)))
        .containsExactly(KEYS.getFirst() + " UNKNOWN");
    assertThat(listNumbers()).hasSize(KEYS.size() - 1);
  }

  @Test
  void keepsTheReplacedBytesThatAFrozenCopyHeldAtTheBackup() {
    addStandby("fra");
    Predicate<SimulatedNetwork.Message> isCopy =
        message ->
            message.isRequest()
                && message.methodName().equals(StorageMethods.READ.name())
                && cluster.getRegion(message.sourceNodeId()).equals("fra");
    cluster.dropRules.add(isCopy);
    await(operator.putObject("sin", "replaced"));
    cluster.timeline.runFor(Duration.ofSeconds(2));
    dropBatches("sin");
    await(operator.putObject("sin", "replaced"));
    cluster.dropRules.add(cluster.createIsolation("sin"));
    operator.forceFailover();
    operator.adoptVersionsOfPrimary();
    cluster.dropRules.retainAll(List.of(isCopy));
    takeBackup();
    cluster.dropRules.clear();
    waitForPrimarysBytes();
    await(
        operator
            .getProcess("fra")
            .standbys()
            .resyncStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ true));
    operator.waitForCatchUp();

    cluster.dropRules.add(isCopy);
    restoreBackup("sin", "fra");
    cluster.dropRules.clear();

    waitForPrimarysBytes();
    operator.adoptVersionsOfPrimary();
    await(operator.readObject("fra", "replaced"));
    operator.waitForEqualCopy();
  }

  private void waitForPrimarysBytes() {
    cluster.waitUntil(
        "the awaited bytes",
        () -> await(operator.inspectStandby()).findPrimaryAwaitedByteCount().orElse(1L) == 0);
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
}

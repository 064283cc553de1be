package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Standbys;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.api.ExtentRows;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A standby that has lost its disks gets the bytes again, also those that are plaintext. */
class StandbyRepairSimulationTest {
  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);

  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);

  @BeforeEach
  void addStandby() {
    cluster.restartWithEncryption(false);
    cluster.await(operator.putObject("usw", "plaintext"));
    assertThat(getPlaintext().getSecretRangesList()).isEmpty();
    cluster.restartWithEncryption(true);
    cluster.waitUntil("the spread of the map", cluster::isMapSpread);
    cluster.await(operator.putObject("usw", "ciphertext"));
    cluster.await(
        operator
            .connect("sin")
            .putObject("large", 3 << 20, WriteCondition.getDefaultInstance(), Duration.ZERO));
    cluster.await(operator.addStandby("fra"));
    operator.waitForCatchUp();
  }

  @Test
  void copiesLostBytesAgainInBothDirections() {
    cluster.invariants.isBucketMoving = true;
    for (String region : List.of("fra", "sin")) {
      emptyDisks(region);
      waitForRepair(region);
      assertThat(cluster.await(operator.compareVersions(false)).descriptions()).isEmpty();

      cluster.await(operator.failOver(region));
      // The second repair has taken over the secret that fra gave to the plaintext.
      assertThat(getPlaintext().getSecretRangesList()).hasSize(1);
      readObjects();
      operator.waitForCatchUp();
    }
  }

  @Test
  void keepsItsRowsWhileThePrimaryLacksTheBytesToo() {
    emptyDisks("sin");
    cluster.waitUntil("the loss", () -> countLostExtents("sin") > 0);
    cluster.timeline.runFor(Duration.ofSeconds(30));
    emptyDisks("fra");
    cluster.waitUntil("the loss", () -> countLostExtents("fra") > 0);
    cluster.timeline.runFor(Duration.ofSeconds(30));

    assertThat(cluster.await(operator.inspectStandby()).findAwaitedByteCount()).contains(0L);
  }

  @Test
  void restoresWhatThePrimaryHasLostByAFailover() {
    cluster.invariants.isBucketMoving = true;
    cluster.timeline.runFor(Duration.ofSeconds(30));
    emptyDisks("sin");
    cluster.await(operator.failOver("fra"));
    readObjects();

    waitForRepair("sin");
    cluster.await(operator.failOver("sin"));
    readObjects();
  }

  @Test
  void repairsAFormerPrimaryWhoseHomeHasSearchedForAnotherStandby() {
    cluster.invariants.isBucketMoving = true;
    var other = new StandbyOperator(cluster, TestMaps.BUCKET_NAME + "-usw");
    cluster.await(other.addStandby("sin"));
    loseBytesOfPrimary();
    cluster.await(operator.failOver("fra"));
    operator.waitForCatchUp();

    cluster.timeline.runFor(Duration.ofSeconds(5));
    operator.waitForCatchUp();
    cluster.await(operator.moveBucket("sin"));
    cluster.waitUntil("the end of the move", () -> !Standbys.hasStandby(operator.getPrimary()));
    readObjects();
  }

  @Test
  void keepsAStandbyThatHasBytesWhichThePrimaryHasLost() {
    loseBytesOfPrimary();

    assertThatThrownBy(() -> cluster.await(operator.removeStandby()))
        .hasMessageContaining("it has lost the bytes of keys=[ciphertext, large, plaintext]");
  }

  @Test
  void refusesAFailoverToAStandbyThatHasLostBytes() {
    cluster.dropRules.add(
        message ->
            message.body() instanceof ShardRequest request
                && request.getQuery().getStandby().hasExportVersions());
    emptyDisks("fra");
    cluster.waitUntil("the loss", () -> countLostExtents("fra") > 0);
    cluster.timeline.runFor(Duration.ofSeconds(15));

    assertThatThrownBy(() -> cluster.await(operator.failOver("fra")))
        .hasMessageContaining("state=REPAIRING");
  }

  @Test
  void repairsAStandbyAlthoughThePrimaryOfAnotherExportsNothing() {
    var other = new StandbyOperator(cluster, TestMaps.BUCKET_NAME + "-usw");
    for (int index = 0; index < 8; index++) {
      cluster.await(other.putObject("usw", "key-" + index));
    }
    cluster.await(other.addStandby("fra"));
    other.waitForCatchUp();
    long otherId = other.getPrimary().getId();
    cluster.dropRules.add(
        message ->
            message.body() instanceof ShardRequest request
                && request.getQuery().getStandby().hasExportVersions()
                && request.getQuery().getStandby().getBucketId() == otherId);
    emptyDisks("fra");
    cluster.waitUntil("the loss", () -> countLostExtents("fra") > 0);
    cluster.timeline.runFor(Duration.ofSeconds(15));

    operator.waitForCatchUp();

    assertThat(cluster.await(other.hasCaughtUp())).isFalse();
    cluster.dropRules.removeLast();
    other.waitForEqualCopy();
  }

  @Test
  void keepsTheFormerCopyOfAMovedBucketThatLosesBytes() {
    cluster.invariants.isBucketMoving = true;
    cluster.timeline.runFor(Duration.ofSeconds(30));
    // The move cannot end before the former home has a batch.
    cluster.dropRules.add(
        message ->
            message.body() instanceof ShardRequest request
                && request.getCommand().getStandby().getBatch().getFollowsFailover());
    cluster.await(operator.moveBucket("fra"));
    emptyDisks("fra");
    cluster.waitUntil("the loss", () -> countLostExtents("fra") > 0);
    cluster.dropRules.removeLast();
    cluster.timeline.runFor(Duration.ofSeconds(30));

    assertThat(Standbys.hasStandby(operator.getPrimary())).isTrue();
    cluster.await(operator.failOver("sin"));
    readObjects();
  }

  private void loseBytesOfPrimary() {
    cluster.timeline.runFor(Duration.ofSeconds(30));
    emptyDisks("sin");
    cluster.waitUntil("the loss", () -> countLostExtents("sin") > 0);
    cluster.timeline.runFor(Duration.ofSeconds(30));
  }

  private void emptyDisks(String region) {
    cluster.listNodes(region).forEach(node -> cluster.damagedNodeIds.add(node.self.getId()));
    operator.resumeHome(region, SimulatedNode.DiskState.EMPTY, Map.of());
    cluster.timeline.runFor(Duration.ofSeconds(10));
  }

  private void waitForRepair(String region) {
    cluster.waitUntil(
        "a clean fsck",
        () -> cluster.await(operator.getProcess(region).admin().checkConsistency(true)).isClean());
    operator.waitForCatchUp();
  }

  private long countLostExtents(String region) {
    return cluster.invariants.listExtents().stream()
        .filter(row -> ExtentRows.isLost(row) && ExtentRows.getRegion(row).equals(region))
        .count();
  }

  private LookupResult getPlaintext() {
    cluster.getNewestSnapshot();
    return cluster.lookUp(new KeyHistories.ObjectKey(TestMaps.BUCKET_ID, "plaintext"));
  }

  private void readObjects() {
    List.of("plaintext", "ciphertext", "large")
        .forEach(key -> cluster.await(operator.readObject("usw", key)));
  }
}

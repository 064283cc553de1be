package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.shard.state.StoredVersion;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** A bucket with objects in one of three homes, and the steps of its operator. */
abstract class RestoreScenario {
  static final List<String> KEYS = IntStream.range(0, 6).mapToObj(i -> "key" + i).toList();

  final SimulatedCluster cluster;
  final StandbyOperator operator;
  final Map<String, Map<Integer, Integer>> commitCountsByRegion = new HashMap<>();

  RestoreScenario(SimulatedCluster cluster) {
    this.cluster = cluster;
    operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);
  }

  @BeforeEach
  void putObjects() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    cluster.invariants.isBucketMoving = true;
    cluster.invariants.keystreams.mayMoveUploads = true;
    KEYS.forEach(key -> await(operator.putObject("sin", key)));
  }

  List<Long> listNumbers() {
    return cluster.invariants.listVersions(operator.getPrimary().getId()).stream()
        .map(StoredVersion::number)
        .toList();
  }

  void takeBackup() {
    cluster.timeline.runFor(Duration.ofSeconds(8));
    copyDisks();
  }

  void copyDisks() {
    for (String region : List.of("sin", "fra")) {
      cluster.listNodes(region).forEach(SimulatedNode::takeBackup);
      commitCountsByRegion.put(region, operator.countCommits(region));
    }
  }

  void restoreBackup(String... regions) {
    for (String region : regions) {
      cluster.listNodes(region).forEach(SimulatedNode::crash);
      cluster.listNodes(region).forEach(node -> cluster.damagedNodeIds.add(node.self.getId()));
    }
    for (String region : regions) {
      operator.resumeHome(region, SimulatedNode.DiskState.OLD, commitCountsByRegion.get(region));
    }
    cluster.timeline.runFor(Duration.ofSeconds(40));
  }

  /** The standby lacks the key "lagging" in that backup. */
  void restoreBackupFromDuringFailover() {
    addStandby("fra");
    dropBatches("sin");
    await(operator.putObject("sin", "lagging"));
    var failover = operator.failOver("fra");
    cluster.timeline.runUntil(
        () -> operator.getPrimary().getSettings().getStandby().getFailoverAttempt() != 0,
        Duration.ofSeconds(5));
    cluster.timeline.runFor(Duration.ofMillis(500));
    copyDisks();
    cluster.dropRules.removeLast();
    await(failover);
    operator.waitForCatchUp();

    // With its restored map, sin could deliver the batch before it learns of the swap.
    dropBatches("sin");
    restoreBackup("sin", "fra");
    cluster.dropRules.removeLast();
  }

  void loseHome(String region) {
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

  void addStandby(String region) {
    await(operator.addStandby(region));
    cluster.invariants.standbys.forgetStandbys();
    operator.waitForCatchUp();
  }

  void failOver(String region) {
    assertThat(await(operator.failOver(region)).getHomeRegion()).isEqualTo(region);
    operator.waitForCatchUp();
  }

  void startMove(String region) {
    await(operator.addStandby(region));
    cluster.invariants.standbys.forgetStandbys();
    cluster.waitUntil(
        "the rows", () -> await(operator.inspectStandby()).getState() == StandbyState.FOLLOWING);
    await(operator.moveBucket(region));
  }

  void moveBucket(String region) {
    long formerId = operator.getPrimary().getId();
    startMove(region);
    waitForRemoval();
    cluster.waitUntil("the purge", () -> cluster.invariants.listVersions(formerId).isEmpty());
  }

  void waitForRemoval() {
    cluster.waitUntil("the end of the move", () -> !Standbys.hasStandby(operator.getPrimary()));
  }

  void dropBatches(String sourceRegion) {
    cluster.dropRules.add(
        message ->
            message.body() instanceof ShardRequest request
                && request.getCommand().getStandby().hasBatch()
                && !cluster.getHomeRegion(request.getShardId()).equals(sourceRegion));
  }

  void assertServedBy(String region) {
    Bucket bucket = operator.getPrimary();
    assertThat(bucket.getHomeRegion()).isEqualTo(region);
    KEYS.forEach(key -> await(operator.readObject("usw", key)));
    await(operator.putObject("usw", "after the restore"));
  }

  <T> T await(CompletableFuture<T> future) {
    return cluster.await(future);
  }
}

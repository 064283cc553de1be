package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.StandbyState;
import io.homeward.common.Cancellable;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.client.standby.StandbyInspector;
import io.homeward.shard.client.standby.StandbyReport;
import io.homeward.storage.StorageMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A standby takes over from a primary that is destroyed, or only cut off. */
class ForcedFailoverSimulationTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          RemovedFence.NONE,
          /* hasMixedDeadlines= */ false,
          FeatureVersion.LATEST,
          SimulatedCluster.Layout.THREE_HOMES);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);

  @BeforeEach
  void addStandby() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    await(putObject("sin", "copied"));
    await(putObject("sin", "only at home"));
    await(operator.addStandby("fra"));
    awaitCatchUp();
    cluster.invariants.standbys.forgetStandbys();
    cluster.invariants.isBucketMoving = true;
  }

  @Test
  void recoversTheNearbyBytesOfADestroyedHome() {
    writeUnderBacklog();
    long lossMillis = getProcess("fra").scheduler().getEpochMillis();
    cluster.invariants.recordRegionLoss("sin");
    cluster.nodes.stream()
        .filter(node -> node.self.getRegion().equals("sin"))
        .forEach(SimulatedNode::destroy);
    cluster.dropRules.clear();

    Bucket bucket = forceFailover();

    assertThat(bucket.getSettings().getStandby().getAbandonment().getCompleteMillis())
        .isBetween(lossMillis - 1000, lossMillis);
    await(readObject("usw", "copied"));
    await(readObject("fra", "nearby"));
    assertThatThrownBy(() -> await(readObject("fra", "only at home")))
        .matches(
            failure -> CheckedClient.hasReason(failure, ObjectStoreException.Reason.UNAVAILABLE));
    await(putObject("usw", "copied"));
    await(readObject("fra", "copied"));
    cluster.timeline.runFor(Duration.ofSeconds(10));
    assertThat(await(inspectStandby()).findPrimaryAwaitedByteCount()).contains(5000L);
  }

  @Test
  void stopsAHomeThatIsCutOffAndKeepsItsWritesUntilConsent() {
    writeUnderBacklog();
    cluster.dropRules.add(cluster.createIsolation("sin"));
    Bucket former = operator.getPrimary();
    List<Long> servedStartNanos = new ArrayList<>();
    Cancellable load =
        cluster.timeline.scheduleRepeatedly(
            Duration.ofMillis(200),
            () -> {
              long startNanos = cluster.timeline.getNanoTime();
              var client = new CheckedClient(cluster, getProcess("sin"), former);
              client
                  .putObject("cut off", 10, WriteCondition.getDefaultInstance(), Duration.ZERO)
                  .thenRun(() -> servedStartNanos.add(startNanos));
              client
                  .readObject("copied", new ByteSelection.All())
                  .thenRun(() -> servedStartNanos.add(startNanos));
            });

    forceFailover();
    long promotionNanos = cluster.timeline.getNanoTime();
    await(putObject("fra", "copied"));
    cluster.timeline.runFor(Duration.ofSeconds(10));
    load.cancel();
    cluster.timeline.runFor(Duration.ofSeconds(10));
    assertThat(servedStartNanos).isNotEmpty().allMatch(startNanos -> startNanos < promotionNanos);

    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofSeconds(20));
    await(readObject("sin", "only at home"));
    await(readObject("sin", "copied"));
    assertThat(await(inspectStandby()).getState()).isEqualTo(StandbyState.FROZEN);
    assertThat(await(operator.compareVersions(false)).descriptions())
        .anyMatch(line -> line.endsWith("clips/cut%20off exists only in region sin"));
    assertThatThrownBy(() -> await(operator.removeStandby()))
        .hasMessageContaining("--accept-data-loss");

    for (int second = 0;
        await(inspectStandby()).findPrimaryAwaitedByteCount().orElseThrow() > 0;
        second++) {
      assertThat(second).as("seconds in %s", await(inspectStandby())).isLessThan(120);
      cluster.timeline.runFor(Duration.ofSeconds(1));
    }
    await(
        getProcess("fra").standbys().resyncStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ true));
    awaitCatchUp();
    assertThat(await(operator.compareVersions(false)).descriptions()).isEmpty();
    await(operator.readStandby());
  }

  @Test
  void losesNothingIfThePrimaryAnswers() {
    assertThat(forceFailover().getSettings().getStandby().hasAbandonment()).isFalse();
    awaitCatchUp();
  }

  @Test
  void needsTheRemovalOfTheHomeWhileTheStandbyIsSeeded() {
    cluster.dropRules.add(
        message ->
            message.body() instanceof ShardRequest request
                && request.getCommand().getStandby().getBatch().getPosition().getIsSeeded());
    await(operator.removeStandby());
    await(operator.addStandby("usw"));
    cluster.invariants.standbys.forgetStandbys();
    cluster.dropRules.add(cluster.createIsolation("sin"));
    cluster.timeline.runFor(Duration.ofSeconds(20));

    assertThatThrownBy(() -> await(requestFailover())).hasMessageContaining("is not fully seeded");
    await(getProcess("fra").member().removeLostHome("sin"));
    assertThat(forceFailover("usw").getSettings().getStandby().getAbandonment().getCompleteMillis())
        .isZero();
    await(putObject("fra", "new"));
  }

  /** No bytes cross a link, so the standby gets only rows. */
  private void writeUnderBacklog() {
    cluster.dropRules.add(
        message ->
            message.isRequest()
                && message.methodName().equals(StorageMethods.READ.name())
                && !cluster
                    .getRegion(message.sourceNodeId())
                    .equals(cluster.getRegion(message.targetNodeId())));
    await(putObject("usw", "nearby"));
    await(putObject("sin", "only at home"));
    cluster.timeline.runFor(Duration.ofSeconds(2));
  }

  private Bucket forceFailover() {
    return forceFailover("fra");
  }

  /** Repeats the command's step, and expects service within a minute. */
  private Bucket forceFailover(String region) {
    long deadlineNanos = cluster.timeline.getNanoTime() + Duration.ofMinutes(1).toNanos();
    while (!operator.getPrimary().getHomeRegion().equals(region)) {
      assertThat(cluster.timeline.getNanoTime()).isLessThan(deadlineNanos);
      requestFailover();
      cluster.timeline.runFor(Duration.ofMillis(400));
    }
    Bucket bucket =
        await(
            getProcess("fra")
                .failover()
                .failOver(
                    TestMaps.BUCKET_NAME, operator.getPrimary().getId(), /* isMove= */ false));
    await(getProcess("usw").view().refresh());
    return bucket;
  }

  private CompletableFuture<Bucket> requestFailover() {
    return getProcess("fra")
        .failover()
        .forceFailover(
            TestMaps.BUCKET_NAME, operator.getPrimary().getSettings().getStandby().getId());
  }

  private CompletableFuture<StandbyReport> inspectStandby() {
    return new StandbyInspector(getProcess("fra").router()).inspectStandby(operator.getPrimary());
  }

  private void awaitCatchUp() {
    for (int second = 0; !await(operator.hasCaughtUp()); second++) {
      assertThat(second).as("seconds in %s", await(inspectStandby())).isLessThan(120);
      cluster.timeline.runFor(Duration.ofSeconds(1));
    }
  }

  private CompletableFuture<Void> putObject(String region, String key) {
    return new CheckedClient(cluster, getProcess(region), operator.getPrimary())
        .putObject(key, 5000, WriteCondition.getDefaultInstance(), Duration.ZERO);
  }

  private CompletableFuture<Void> readObject(String region, String key) {
    return new CheckedClient(cluster, getProcess(region), operator.getPrimary())
        .readObject(key, new ByteSelection.All());
  }

  private SimulatedNode.NodeProcess getProcess(String region) {
    return cluster.nodes.stream()
        .filter(node -> node.self.getRegion().equals(region))
        .findFirst()
        .orElseThrow()
        .findProcess();
  }

  private <T> T await(CompletableFuture<T> future) {
    cluster.timeline.runUntil(
        () -> cluster.violations.throwIfAny() || future.isDone(), Duration.ofMinutes(2));
    return future.join();
  }
}

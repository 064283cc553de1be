package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a standby does after a long outage, and after either home has lost commits. */
class StandbyRecoverySimulationTest {
  private static final String STANDBY_REGION = SimulatedCluster.THIRD_REGION;

  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);

  @BeforeEach
  void addStandby() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    putObjects("kept", "deleted", "replaced");
    await(operator.addStandby(STANDBY_REGION));
    operator.waitForEqualCopy();
  }

  @Test
  void isSeededAgainAfterAnOutageThatOutlastsTheChangeLog() {
    long attachment = getAttachment();
    cluster.dropRules.add(cluster.createIsolation(STANDBY_REGION));
    await(connect().deleteObject("deleted"));
    putObjects("replaced", "added");
    cluster.timeline.runFor(SimulatedNode.EXTENT_SETTINGS.eraseDeadline());
    assertThat(await(operator.inspectStandby()).getState()).isEqualTo(StandbyState.UNREACHABLE);

    // The comparison precedes the next backfill.
    cluster.dropRules.clear();
    cluster.dropRules.add(
        message ->
            message.body() instanceof ShardRequest request
                && request.getCommand().getStandby().hasBatch());
    cluster.timeline.runFor(Duration.ofSeconds(5));
    assertThat(await(operator.compareVersions(false)).descriptions())
        .map(line -> line.replaceAll(".*clips/", ""))
        .containsExactlyInAnyOrder(
            "deleted exists only in region fra",
            "replaced exists only in region fra",
            "replaced is missing in region fra",
            "added is missing in region fra");

    cluster.dropRules.clear();
    operator.waitForEqualCopy();
    assertThat(getAttachment()).isGreaterThan(attachment);
  }

  @Test
  void continuesAfterAResumeThatLosesNothing() {
    long attachment = getAttachment();
    for (String region : List.of(SimulatedCluster.HOME_REGION, STANDBY_REGION)) {
      resumeShards(operator.countCommits(region));
      putObjects("replaced", region);
      operator.waitForEqualCopy();
    }
    assertThat(getAttachment()).isEqualTo(attachment);
  }

  @Test
  void isSeededAgainAfterItHasLostCommits() {
    Map<Integer, Integer> commitCounts = operator.countCommits(STANDBY_REGION);
    putObjects("added");
    operator.waitForEqualCopy();
    long attachment = getAttachment();

    resumeShards(commitCounts);

    operator.waitForEqualCopy();
    assertThat(getAttachment()).isGreaterThan(attachment);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsWhatThePrimaryHasLostUntilConsent(boolean hasLaterWrite) {
    Map<Integer, Integer> commitCounts = operator.countCommits(SimulatedCluster.HOME_REGION);
    putObjects("lost");
    operator.waitForEqualCopy();

    resumeShards(commitCounts);
    if (hasLaterWrite) {
      putObjects("lost");
    }
    await(
        cluster
            .listProcesses()
            .getFirst()
            .standbys()
            .resyncStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ false));
    cluster.timeline.runFor(Duration.ofMinutes(1));

    assertThat(await(operator.inspectStandby()).getState()).isEqualTo(StandbyState.FROZEN);
    assertThat(await(operator.compareVersions(false)).descriptions())
        .anyMatch(line -> line.endsWith("clips/lost exists only in region fra"));
    await(
        cluster
            .listProcesses()
            .getFirst()
            .standbys()
            .resyncStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ true));
    operator.waitForEqualCopy();
  }

  @Test
  void comparisonIgnoresWritesInProgress() {
    Cancellable load =
        cluster.timeline.scheduleRepeatedly(
            Duration.ofMillis(20),
            () ->
                connect()
                    .putObject(
                        "busy/" + cluster.random.nextInt(20),
                        10,
                        WriteCondition.getDefaultInstance(),
                        Duration.ZERO));
    cluster.timeline.runFor(Duration.ofSeconds(2));

    assertThat(await(operator.compareVersions(false)).differences().getTotalCount()).isPositive();
    assertThat(await(operator.compareVersions(true)).descriptions()).isEmpty();
    load.cancel();
  }

  private void resumeShards(Map<Integer, Integer> commitCounts) {
    cluster.invariants.standbys.forgetStandbys();
    String region = cluster.getHomeRegion(commitCounts.keySet().iterator().next());
    List<SimulatedNode> nodes =
        cluster.nodes.stream().filter(node -> node.self.getRegion().equals(region)).toList();
    nodes.forEach(SimulatedNode::crash);
    commitCounts.forEach(
        (shardId, count) -> {
          cluster.consensus.resumeGroup(shardId, count, /* isForced= */ true);
          cluster.invariants.rollBackShard(shardId, count);
        });
    nodes.forEach(node -> node.start(SimulatedNode.DiskState.CURRENT));
    cluster.timeline.runFor(Duration.ofSeconds(15));
  }

  private long getAttachment() {
    return Standbys.getAttachment(operator.getPrimary().getSettings());
  }

  private void putObjects(String... keys) {
    for (String key : keys) {
      await(connect().putObject(key, 5000, WriteCondition.getDefaultInstance(), Duration.ZERO));
    }
  }

  private CheckedClient connect() {
    return new CheckedClient(cluster, cluster.listProcesses().getFirst(), operator.getPrimary());
  }

  private <T> T await(CompletableFuture<T> future) {
    return cluster.await(future);
  }
}

package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.protocol.index.Command;
import io.homeward.shard.state.Suspensions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No leader of release 0.4.0 notices a missed failover, so the rise must find the damage. */
class RestoreBeforeUpgradeSimulationTest extends RestoreScenario {
  private final HeldUpgrade upgrade = new HeldUpgrade(cluster);

  RestoreBeforeUpgradeSimulationTest() {
    super(SimulatedCluster.createThreeHomes(FeatureVersion.V4));
    cluster.consensus.setCommandRewriter(this::replaceSuspension);
  }

  /** That release logs the map's settings instead. */
  private MessageLite replaceSuspension(MessageLite proposed) {
    if (!(proposed instanceof Command command)
        || !Suspensions.isSuspended(command.getSetBucketSettings().getSettings())) {
      return proposed;
    }
    Command.Builder replaced = command.toBuilder();
    replaced.getSetBucketSettingsBuilder().setSettings(operator.getPrimary().getSettings());
    return replaced.build();
  }

  @Test
  void keepsTheStreamOfAnEqualStandby() {
    addStandby("fra");
    failOver("fra");
    long attachment = Standbys.getAttachment(operator.getPrimary().getSettings());

    raiseVersion();

    operator.waitForEqualCopy();
    assertThat(Standbys.getAttachment(operator.getPrimary().getSettings())).isEqualTo(attachment);
  }

  @Test
  void seedsAStandbyThatFollowsWithoutItsRows() {
    takeBackup();
    addStandby("fra");
    failOver("fra");
    failOver("sin");
    restoreBackup("sin", "fra");
    assertThat(await(operator.inspectStandby()).getState()).isEqualTo(StandbyState.FOLLOWING);
    assertThat(await(operator.compareVersions(false)).descriptions()).hasSameSizeAs(KEYS);

    raiseVersion();

    assertThatThrownBy(() -> await(operator.failOver("fra")))
        .hasMessageContaining("only --accept-data-loss");
    operator.waitForEqualCopy();
    failOver("fra");
    assertServedBy("fra");
  }

  @Test
  void freezesTheStandbyOfAnEmptyPrimary() {
    takeBackup();
    addStandby("fra");
    failOver("fra");
    restoreBackup("sin", "fra");

    raiseVersion();

    assertThatThrownBy(
            () ->
                await(
                    operator
                        .getProcess("fra")
                        .standbys()
                        .removeStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ false)))
        .hasMessageContaining("may hold the only copy");
    assertRecovery(KEYS);
  }

  @Test
  void freezesTheStandbyAfterABackupFromDuringAFailover() {
    restoreBackupFromDuringFailover();
    assertThat(listNumbers()).hasSameSizeAs(KEYS);

    raiseVersion();

    assertRecovery(List.of("lagging"));
  }

  @Test
  void keepsTheRestoredCopyOfAMovedBucket() {
    takeBackup();
    moveBucket("fra");
    restoreBackup("sin", "fra");

    raiseVersion();

    assertRecovery(KEYS);
  }

  @Test
  void purgesTheRestoredFormerCopyOfAnIntactPrimary() {
    takeBackup();
    moveBucket("fra");
    restoreBackup("sin");

    raiseVersion();

    cluster.waitUntil(
        "the purge", () -> cluster.invariants.listVersions(TestMaps.BUCKET_ID).isEmpty());
    assertThat(Standbys.hasStandby(operator.getPrimary())).isFalse();
  }

  @Test
  void recoversNoKeyThatIsDeletedAfterTheRise() {
    addStandby("fra");
    cluster.dropRules.add(cluster.createIsolation("sin"));
    await(operator.putObject("sin", "deleted"));
    await(operator.putObject("sin", "lost"));
    operator.forceFailover();
    cluster.dropRules.clear();
    raiseVersion();
    cluster.timeline.runFor(Duration.ofSeconds(20));

    await(operator.putObject("fra", "deleted"));
    await(operator.connect("fra").deleteObject("deleted"));

    assertThat(await(operator.readLostWrites(operator.getProcess("fra"), /* recovers= */ true)))
        .containsExactlyInAnyOrder("deleted SUPERSEDED", "lost RECOVERED");
  }

  private void assertRecovery(List<String> lostKeys) {
    int keptCount = listNumbers().size();
    cluster.waitUntil(
        "a frozen standby",
        () -> operator.getPrimary().getSettings().getStandby().hasAbandonment());
    cluster.timeline.runFor(Duration.ofSeconds(10));
    assertThat(await(operator.readLostWrites(operator.getProcess("fra"), /* recovers= */ true)))
        .containsExactlyInAnyOrderElementsOf(Lists.transform(lostKeys, key -> key + " RECOVERED"));
    assertThat(listNumbers()).hasSize(keptCount + lostKeys.size());
  }

  private void raiseVersion() {
    upgrade.release();
    cluster.timeline.runUntil(upgrade::hasRisen, Duration.ofMinutes(1));
  }
}

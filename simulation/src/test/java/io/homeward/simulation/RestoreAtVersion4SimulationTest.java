package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Standbys;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.protocol.cluster.ObjectOwnership;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** This release restores a backup from feature version 4, after the bucket has changed its home. */
class RestoreAtVersion4SimulationTest extends RestoreScenario {
  private final HeldUpgrade upgrade = new HeldUpgrade(cluster);

  RestoreAtVersion4SimulationTest() {
    super(SimulatedCluster.createThreeHomes(FeatureVersion.V4));
  }

  @Test
  void returnsAMovedBucketToItsRestoredCopy() {
    takeBackup();
    moveBucket("fra");

    restoreBackup("sin", "fra");

    assertSuspendedUntilTheRise();
    assertServedBy("sin");
  }

  @Test
  void keepsTheObjectsAfterAMoveThereAndBack() {
    takeBackup();
    moveBucket("fra");
    moveBucket("sin");

    restoreBackup("sin", "fra");

    assertSuspendedUntilTheRise();
    assertServedBy("sin");
  }

  @Test
  void keepsTheObjectsIfTheRestoreFollowsTheRise() {
    takeBackup();
    moveBucket("fra");
    moveBucket("sin");
    raiseVersion();

    restoreBackup("sin", "fra");

    assertServedBy("sin");
  }

  @Test
  void undoesAFailoverToAStandbyThatTheBackupLacks() {
    takeBackup();
    addStandby("fra");
    failOver("fra");

    restoreBackup("sin", "fra");

    assertSuspendedUntilTheRise();
    assertServedBy("sin");
    operator.waitForEqualCopy();
  }

  @Test
  void seedsTheStandbyAgainAfterAFailback() {
    takeBackup();
    addStandby("fra");
    failOver("fra");
    failOver("sin");

    restoreBackup("sin", "fra");

    assertSuspendedUntilTheRise();
    assertServedBy("sin");
    operator.waitForEqualCopy();
  }

  @Test
  void undoesAFailoverWhoseAttemptRanAtTheBackup() {
    restoreBackupFromDuringFailover();

    assertSuspendedUntilTheRise();
    assertThat(listNumbers()).hasSize(KEYS.size() + 1);
    operator.adoptVersionsOfPrimary();
    await(operator.readObject("usw", "lagging"));
    assertServedBy("sin");
  }

  @Test
  void staysSuspendedThroughAChangeOfSettingsAndAPowerCut() {
    addStandby("fra");
    takeBackup();
    failOver("fra");
    restoreBackup("sin", "fra");

    operator
        .getProcess("usw")
        .buckets()
        .changeSettings(
            TestMaps.BUCKET_NAME,
            settings -> settings.setObjectOwnership(ObjectOwnership.OBJECT_OWNERSHIP_DELETED));
    cluster.timeline.runFor(Duration.ofSeconds(10));
    assertThat(operator.getPrimary().getSettings().getObjectOwnership())
        .isEqualTo(ObjectOwnership.OBJECT_OWNERSHIP_DELETED);
    operator.cutPower("fra");

    assertSuspendedUntilTheRise();
    assertServedBy("sin");
  }

  @Test
  void failsOverIntoAHomeThatWasRestoredEarlier() {
    addStandby("fra");
    takeBackup();
    await(operator.putObject("sin", "later"));
    operator.waitForCatchUp();
    restoreBackup("fra");
    operator.waitForCatchUp();

    failOver("fra");

    assertServedBy("fra");
    assertThat(Standbys.hasStandby(operator.getPrimary())).isTrue();
  }

  private void assertSuspendedUntilTheRise() {
    assertThatThrownBy(() -> await(operator.readObject("usw", KEYS.getFirst())))
        .matches(failure -> CheckedClient.hasReason(failure, Reason.UNAVAILABLE));
    assertThatThrownBy(() -> await(operator.putObject("usw", "refused")))
        .matches(failure -> CheckedClient.hasReason(failure, Reason.UNAVAILABLE));
    raiseVersion();
  }

  private void raiseVersion() {
    upgrade.release();
    cluster.timeline.runUntil(upgrade::hasRisen, Duration.ofMinutes(1));
    cluster.timeline.runFor(Duration.ofSeconds(30));
  }
}

package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.storage.StorageMethods;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StaleAwaitedRowSimulationTest extends RestoreScenario {
  StaleAwaitedRowSimulationTest() {
    super(SimulatedCluster.createThreeHomes(FeatureVersion.LATEST));
  }

  @Test
  void copiesTheBytesAgainThatARestoredHomeAwaitedFromAPurgedCopy() {
    cluster.dropRules.add(
        message ->
            message.isRequest()
                && message.methodName().equals(StorageMethods.READ.name())
                && cluster.getRegion(message.sourceNodeId()).equals("fra"));
    startMove("fra");
    takeBackup();
    cluster.dropRules.clear();
    waitForRemoval();
    cluster.timeline.runFor(Duration.ofSeconds(30));
    addStandby("sin");
    await(operator.putObject("fra", "after the backup"));
    operator.waitForCatchUp();
    restoreBackup("fra");
    operator.forceFailover();
    operator.adoptVersionsOfPrimary();
    await(
        operator
            .getProcess("sin")
            .standbys()
            .resyncStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ true));
    cluster.timeline.runFor(Duration.ofMinutes(1));
    KEYS.forEach(key -> await(operator.readObject("sin", key)));

    await(operator.failOver("fra"));

    assertThat(KEYS.stream().filter(key -> !isReadable(key)))
        .as("keys that a planned failover has left unreadable")
        .isEmpty();
  }

  private boolean isReadable(String key) {
    return await(operator.readObject("usw", key).handle((_, failure) -> failure == null));
  }
}

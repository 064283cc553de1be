package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.topology.HomeRemoval;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.objectapi.ObjectStoreException.Reason;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The first of three homes is removed by force although it is only cut off. */
class RemovedHomeSimulationTest {
  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);

  @Test
  void servesItsOwnClientsAtFirstButNoneAfterTheRemoval() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    cluster.dropRules.add(cluster.createIsolation("sin"));
    cluster.timeline.runFor(Duration.ofMinutes(1));
    cluster.await(operator.putObject("sin", "key"));

    removeHome();

    CheckedClient client = operator.connect("sin");
    assertThatThrownBy(() -> cluster.await(operator.putObject("sin", "late")))
        .matches(failure -> CheckedClient.hasReason(failure, Reason.UNAVAILABLE));
    assertThatThrownBy(() -> cluster.await(client.listObjects()))
        .matches(failure -> CheckedClient.hasReason(failure, Reason.UNAVAILABLE));
    assertThat(client.process().gateway().isReadyForReads("sin")).isFalse();
  }

  @Test
  void refusesAKeyThatIsRevokedAfterTheRemoval() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    // CheckedClient uses ADMIN_KEY, which cannot be revoked while it is the only admin key.
    cluster.await(operator.getProcess("usw").accessKeys().createKey(TestMaps.ADMIN_KEY));
    cluster.dropRules.add(cluster.createIsolation("sin"));
    cluster.timeline.runFor(Duration.ofMinutes(1));
    cluster.await(operator.putObject("sin", "key"));
    cluster.await(operator.readObject("sin", "key"));
    removeHome();

    cluster.await(operator.getProcess("usw").accessKeys().revokeKey(TestMaps.ADMIN_KEY.getId()));

    assertThatThrownBy(() -> cluster.await(operator.readObject("sin", "key")))
        .matches(failure -> CheckedClient.hasReason(failure, Reason.UNAVAILABLE));
    assertThatThrownBy(() -> cluster.await(operator.putObject("sin", "key")))
        .matches(failure -> CheckedClient.hasReason(failure, Reason.UNAVAILABLE));
  }

  private void removeHome() {
    cluster.invariants.recordRegionLoss("sin");
    HomeRemoval removal = operator.getProcess("usw").homeRemoval();
    for (int stepCount = 0; cluster.await(removal.advanceRemoval("sin")).isPresent(); stepCount++) {
      assertThat(stepCount).isLessThan(60);
      cluster.timeline.runFor(Duration.ofSeconds(10));
    }
  }
}

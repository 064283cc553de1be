package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.gateway.Gateway;
import io.homeward.gateway.Readiness;
import io.homeward.objectapi.ObjectStoreException.Reason;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The gateways' health checks after the first home's only bucket has failed over. */
class ReadinessSimulationTest {
  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);

  @BeforeEach
  void addStandby() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    cluster.await(operator.putObject("sin", "key"));
    cluster.await(operator.addStandby("fra"));
    operator.waitForCatchUp();
  }

  @Test
  void requiresNoHomeWithoutBuckets() {
    cluster.await(operator.failOver("fra"));
    cluster.listNodes("sin").forEach(SimulatedNode::crash);
    cluster.timeline.runFor(Duration.ofSeconds(30));

    cluster.await(operator.readObject("usw", "key"));
    Gateway gateway = operator.getProcess("usw").gateway();
    assertThat(gateway.isReadyForReads(Readiness.EVERY_HOME))
        .as("ready for reads of every home")
        .isTrue();
    assertThat(gateway.isReadyForUploads(Readiness.EVERY_HOME)).isTrue();
  }

  @Test
  void isNotReadyInAnIsolatedHomeWithoutItsLease() {
    CheckedClient client = operator.connect("sin");
    cluster.invariants.standbys.forgetStandbys();
    cluster.invariants.isBucketMoving = true;
    cluster.dropRules.add(cluster.createIsolation("sin"));
    operator.forceFailover();
    cluster.timeline.runFor(Duration.ofSeconds(30));

    assertThatThrownBy(() -> cluster.await(client.listObjects()))
        .matches(failure -> CheckedClient.hasReason(failure, Reason.UNAVAILABLE));
    Gateway gateway = client.process().gateway();
    assertThat(gateway.isReadyForReads(Readiness.ANY_HOME))
        .as("ready for reads without a lease")
        .isFalse();
    assertThat(gateway.isReadyForUploads(Readiness.ANY_HOME)).isFalse();
  }
}

package io.homeward.simulation;

import static io.homeward.simulation.SimulatedCli.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.StandbyStatus.NewStandby;
import io.homeward.simulation.SimulatedCli.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostKeysSimulationTest {
  private final OperatedCluster system = new OperatedCluster(1);
  private final StandbySteps standbys = new StandbySteps(system);
  private final BucketModel bucket =
      new BucketModel(TestMaps.BUCKET_NAME, /* isVersioned= */ false);

  @Test
  void listsTheBytesThatArePendingInTheSilentHomeAfterAForcedFailback() {
    system.cluster.waitUntil("a spread map", system.cluster::isMapSpread);
    system.buckets.add(bucket);
    system.cli.runCommand(
        AdminMethods.ADD_STANDBY, new NewStandby(bucket.name, "fra"), LONG_TIMEOUT);
    system.holdBytes("fra", List.of("sin"));
    system.workload.writeLocally(bucket, "fra", 8);
    assertThat(standbys.failOver(bucket, LONG_TIMEOUT)).isEqualTo(Outcome.DONE);
    system.cluster.waitUntil(
        "a checkpoint", () -> standbys.findStatus(bucket).rowsCompleteUntil() != null);
    system.isolateRegion("fra");

    assertThat(standbys.forceFailover(bucket, () -> {})).isTrue();

    assertThat(system.cli.listLostKeys()).isNotEmpty().allMatch(key -> key.mayRecover() != null);
    system.checkBytes(List.of(bucket), /* isFormerHomeAway= */ true);
    system.reconnectRegion();
    system.checkBuckets();
    assertThat(system.cli.listLostKeys()).isEmpty();
  }
}

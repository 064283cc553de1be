package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.client.witness.WitnessCollector;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessCollectorTest {
  /** The storage nodes of the other region run, but have no handler for the survey. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void aNodeWithoutAWitnessSufficesOnlyWhileTheFirstReleaseMayRun(
      int featureVersion, boolean isSufficient) {
    var cluster = new SimulatedIndex();
    cluster.view.update(map -> map.setFeatureVersion(featureVersion));
    var router =
        new IndexRouter(
            cluster.network.addNode(6, cluster.scheduler), cluster.view, cluster.health);

    var survey =
        new WitnessCollector(router, cluster.view.getSnapshot().getShards().getFirst(), _ -> false);

    assertThat(cluster.scheduler.await(survey.askWitnesses()).isSufficient())
        .isEqualTo(isSufficient);
  }
}

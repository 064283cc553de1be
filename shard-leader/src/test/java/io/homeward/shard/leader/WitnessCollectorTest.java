package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.client.witness.WitnessCollector;
import org.junit.jupiter.api.Test;

class WitnessCollectorTest {
  /** The storage nodes of the other region run, but have no handler for the survey. */
  @Test
  void aNodeWithoutAWitnessDoesNotSuffice() {
    var cluster = new SimulatedIndex();
    var router =
        new IndexRouter(
            cluster.network.addNode(6, cluster.scheduler), cluster.view, cluster.health);

    var survey =
        new WitnessCollector(router, cluster.view.getSnapshot().getShards().getFirst(), _ -> false);

    assertThat(cluster.scheduler.await(survey.askWitnesses()).isSufficient()).isFalse();
  }
}

package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.topology.Topology;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two of five index nodes are down, and there is no spare. */
class NodeRemovalTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(TestMaps.createMap(5, 2, "sin", "usw"), 1);
  private final Topology topology = cluster.getNode(5).getTopology();

  @BeforeEach
  void killTwoVoters() {
    cluster.killNode(1);
    cluster.killNode(2);
    cluster.scheduler.runFor(Duration.ofSeconds(15));
  }

  @Test
  void refusesToRemoveAThirdVoter() {
    cluster.scheduler.await(topology.removeNode(1));
    cluster.scheduler.await(topology.removeNode(2));

    assertRemovalIsRefused(3);
  }

  @Test
  void refusesToRemoveARunningVoterThatTheQuorumNeeds() {
    assertRemovalIsRefused(3);
  }

  private void assertRemovalIsRefused(int nodeId) {
    assertThat(cluster.awaitFailure(topology.removeNode(nodeId)))
        .isEqualTo(Reason.INVALID_ARGUMENT);
    assertThat(cluster.getSnapshot(5).isRemoved(nodeId)).isFalse();
  }
}

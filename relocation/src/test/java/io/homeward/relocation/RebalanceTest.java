package io.homeward.relocation;

import static io.homeward.relocation.SimulatedCluster.HOME;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.NodeState;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RebalanceTest {
  private static final int NEW_NODE_ID = 50;

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);

  @Test
  void examinesEveryReplicaOfEachNode() {
    cluster.setState(node -> node.getId() > 3 && node.getId() <= 10, NodeState.NODE_STATE_REMOVED);
    IntStream.range(0, 600).forEach(_ -> writer.writeExtent(100, 1, 2, 3));

    rebalanceWithNewNode();

    // The share is 450.
    assertThat(countNewNodeReplicas()).isBetween(427L, 450L);
  }

  @Test
  void fillsNewNodeWhileNoOtherNodeExceedsTolerance() {
    IntStream.range(21, 41).forEach(cluster::addHomeNode);
    int[] nodeIds = IntStream.rangeClosed(1, 40).filter(SimulatedCluster::isHome).toArray();
    for (int i = 0; i < 300; i++) {
      writer.writeExtent(100, nodeIds[i % 30], nodeIds[(i + 1) % 30], nodeIds[(i + 2) % 30]);
    }

    rebalanceWithNewNode();

    // The share is 29.
    assertThat(countNewNodeReplicas()).isBetween(27L, 30L);
  }

  @Test
  void reportsNodeThatCannotReachItsShare() {
    cluster.setState(node -> node.getId() > 3 && node.getId() <= 10, NodeState.NODE_STATE_REMOVED);
    writer.writeExtent(100, 1, 2, 3);

    assertThat(rebalanceWithNewNode().shareRatiosByNodeId())
        .hasSize(4)
        .containsEntry(NEW_NODE_ID, 0.0);
  }

  private RebalanceProgress rebalanceWithNewNode() {
    cluster.addHomeNode(NEW_NODE_ID);
    int roundCount = 0;
    RebalanceProgress progress;
    do {
      assertThat(roundCount++).isLessThan(100);
      cluster.runForSeconds(1);
      progress = cluster.scheduler.await(cluster.admin.rebalance(HOME));
    } while (!progress.isDone());
    return progress;
  }

  private long countNewNodeReplicas() {
    return cluster
        .getStatus()
        .totals()
        .orElseThrow()
        .replicaCountsByNodeId()
        .getOrDefault(NEW_NODE_ID, 0L);
  }
}

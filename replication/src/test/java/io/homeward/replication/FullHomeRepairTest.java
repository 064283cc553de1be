package io.homeward.replication;

import static io.homeward.replication.SimulatedCluster.NEARBY;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.NodeState;
import io.homeward.testkit.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullHomeRepairTest {
  private static final int EXTENT_BYTES = 100_000;
  private static final int KEPT_BYTES = 40_000;

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);

  @Test
  @KnownBug(failureMessage = "pending bytes after the deletes")
  void deletesFreeFullHomeAfterNodeLoss() {
    cluster.setState(node -> node.getId() > 5 && node.getId() <= 10, NodeState.NODE_STATE_REMOVED);
    IntStream.rangeClosed(1, 5).forEach(nodeId -> cluster.startEmpty(nodeId, 4 << 20));
    cluster.runForSeconds(1);
    List<Long> extentIds =
        IntStream.range(0, 60).mapToObj(_ -> writer.writeExtent(EXTENT_BYTES, 11, 12, 13)).toList();
    cluster.runForSeconds(20);
    assertThat(cluster.getStatus().backlogsByRegion().get(NEARBY).pendingBytes()).isPositive();
    cluster.kill(5);
    cluster.runForSeconds(90);
    assertThat(cluster.getStatus().totals().orElseThrow().underReplicatedExtentCount())
        .isPositive();

    extentIds.forEach(id -> writer.release(id, KEPT_BYTES, EXTENT_BYTES - KEPT_BYTES));

    cluster.runForSeconds(120);
    assertThat(cluster.getStatus().backlogsByRegion().get(NEARBY).pendingBytes())
        .as("pending bytes after the deletes")
        .isZero();
    cluster.assertHealthyAfter(1);
    extentIds.forEach(id -> writer.assertReadable(20, id, 0, KEPT_BYTES));
  }
}

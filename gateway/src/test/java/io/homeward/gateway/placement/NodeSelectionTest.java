package io.homeward.gateway.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.DiskUsage;
import io.homeward.protocol.cluster.Node;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NodeSelectionTest {
  private static final int LOCAL_NODE_ID = 1;

  private final Random random = new Random(1);

  @Test
  void spreadsOverFailureDomainsAndIncludesLocalNode() {
    var nodes =
        List.of(
            createNode(1, "a", 50),
            createNode(2, "a", 50),
            createNode(3, "a", 50),
            createNode(4, "b", 50),
            createNode(5, "c", 50));

    assertThat(NodeSelection.selectNodeIds(nodes, 3, Set.of(), LOCAL_NODE_ID, random, 0))
        .containsExactlyInAnyOrder(1, 4, 5);
    assertThat(NodeSelection.selectNodeIds(nodes, 3, Set.of(1, 2), LOCAL_NODE_ID, random, 0))
        .containsExactlyInAnyOrder(3, 4, 5);
  }

  @Test
  void skipsLocalNodeWithFullDisk() {
    var nodes =
        List.of(
            createNode(1, "a", 0),
            createNode(2, "b", 1 << 30),
            createNode(3, "c", 1 << 30),
            createNode(4, "d", 1 << 30));

    assertThat(NodeSelection.selectNodeIds(nodes, 3, Set.of(), LOCAL_NODE_ID, random, 0))
        .containsExactlyInAnyOrder(2, 3, 4);
  }

  static NodeStatus createNode(int id, String failureDomain, long freeBytes) {
    var status = new NodeStatus(id, 0);
    Node node = Node.newBuilder().setId(id).setFailureDomain(failureDomain).build();
    status.markLive(node, new DiskUsage(1 << 30, freeBytes, 0), 0);
    return status;
  }
}

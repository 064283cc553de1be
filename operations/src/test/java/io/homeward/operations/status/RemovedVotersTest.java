package io.homeward.operations.status;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.operations.GroupState;
import io.homeward.protocol.operations.NodeStateResponse;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The restored log of shard 1 names the voters 6 to 8, which have been removed since. */
class RemovedVotersTest {
  private static final List<Integer> REMOVED_NODE_IDS = List.of(6, 7, 8);

  @Test
  void refusesAForcedResumeUntilTheirReplicasAreImported() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createReports(List.of()).requireImport(List.of(0, 1)))
        .withMessageContaining("[sin-6, sin-7, sin-8] of shard=1");
    assertThatNoException()
        .isThrownBy(() -> createReports(REMOVED_NODE_IDS).requireImport(List.of(0, 1)));
  }

  private static NodeReports createReports(List<Integer> importedNodeIds) {
    ClusterMap.Builder map = TestMaps.createMap(5, 1, "sin").toBuilder();
    for (int nodeId : REMOVED_NODE_IDS) {
      map.addNodes(
          TestMaps.createNode(nodeId, "sin", nodeId, true).toBuilder()
              .setState(NodeState.NODE_STATE_REMOVED));
    }
    GroupState.Builder group =
        GroupState.newBuilder()
            .setGroupId(1)
            .setState("AWAITING_CONSENT")
            .addAllUnavailableNodeIds(REMOVED_NODE_IDS);
    return new NodeReports(
        new ClusterSnapshot(map.build()),
        Map.of(
            1, NodeStateResponse.newBuilder().addGroups(group).build(),
            2, NodeStateResponse.newBuilder().addAllImportedNodeIds(importedNodeIds).build()));
  }
}

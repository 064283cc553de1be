package io.homeward.operations.online;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterSnapshot;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.operations.status.NodeSurvey;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.operations.NodeStateResponse;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollingRestartTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForTheInventoryOfAStartedNode(boolean isInventoryPending) {
    var snapshot = new ClusterSnapshot(TestMaps.createMap(5, 1, "sin"));
    Map<Integer, NodeStateResponse> states = new TreeMap<>();
    for (int nodeId = 1; nodeId <= 5; nodeId++) {
      var state =
          NodeStateResponse.newBuilder().setIsInventoryPending(isInventoryPending && nodeId == 2);
      for (int groupId : snapshot.getGroupIds()) {
        state
            .addGroupsBuilder()
            .setGroupId(groupId)
            .setState(nodeId == 1 ? "LEADER" : "FOLLOWER")
            .addAllVoterNodeIds(
                snapshot.findPlacement(groupId).orElseThrow().getVoterNodeIdsList());
      }
      states.put(nodeId, state.build());
    }

    assertThat(RollingRestart.findNodeObstacle(new NodeSurvey(snapshot, states)).isPresent())
        .isEqualTo(isInventoryPending);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksNoNodeAfterACancellation(boolean isCancelled) {
    Node.Builder node = Node.newBuilder().setId(1).setRestartBootId(isCancelled ? 0 : 7);
    var change = RollingRestart.restrictToPendingNode(1, entry -> entry.setIsRestartImminent(true));

    assertThat(change.apply(node).getIsRestartImminent()).isEqualTo(!isCancelled);
  }
}

package io.homeward.operations.online;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.operations.status.NodeReports;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.operations.NodeStateResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollingRestartTest {
  private final InMemoryClusterHealth health = new InMemoryClusterHealth();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForTheInventoryOfAStartedNode(boolean isInventoryPending) {
    assertThat(findNodeObstacle(isInventoryPending).isPresent()).isEqualTo(isInventoryPending);
  }

  @Test
  void waitsWhileANodeHasNoUsableStorageDisk() {
    DiskUsage disk = InMemoryClusterHealth.HEALTHY.disk().withFaults(true, List.of());
    health.setHealth(2, new NodeHealth(Liveness.ALIVE, 1, Duration.ZERO, disk));

    assertThat(findNodeObstacle(/* isInventoryPending= */ false))
        .hasValueSatisfying(obstacle -> assertThat(obstacle).contains("storage disk", "sin-2"));
  }

  private Optional<String> findNodeObstacle(boolean isInventoryPending) {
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

    return RollingRestart.findNodeObstacle(new NodeReports(snapshot, states), health);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksNoNodeAfterACancellation(boolean isCancelled) {
    Node.Builder node = Node.newBuilder().setId(1).setRestartBootId(isCancelled ? 0 : 7);
    var change = RollingRestart.restrictToPendingNode(1, entry -> entry.setIsRestartImminent(true));

    assertThat(change.apply(node).getIsRestartImminent()).isEqualTo(!isCancelled);
  }
}

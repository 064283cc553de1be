package io.homeward.operations.online;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.status.NodeReports;
import io.homeward.protocol.operations.NodeStateResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class GroupOperationsTest {
  @Test
  void forcedResumeIsRetryableWhenAMajorityMissesTheSurvey() {
    assertThatThrownBy(() -> listResumableGroupIds(/* answerCount= */ 2))
        .hasMessageContainingAll("shard=0", "sin-3", "sin-4", "sin-5")
        .isInstanceOfSatisfying(
            AdminException.class,
            e -> assertThat(e.getStatusCode()).isEqualTo(AdminException.UNAVAILABLE));
    assertThat(listResumableGroupIds(/* answerCount= */ 3)).containsExactly(0, 1);
  }

  private static List<Integer> listResumableGroupIds(int answerCount) {
    var snapshot = new ClusterSnapshot(TestMaps.createMap(5, 1, "sin"));
    Map<Integer, NodeStateResponse> states = new TreeMap<>();
    for (int nodeId = 1; nodeId <= answerCount; nodeId++) {
      var state = NodeStateResponse.newBuilder();
      for (int groupId : snapshot.getGroupIds()) {
        state.addGroupsBuilder().setGroupId(groupId).setState("AWAITING_CONSENT");
      }
      states.put(nodeId, state.build());
    }
    var reports = new NodeReports(snapshot, states);
    return GroupOperations.listResumableGroupIds(reports, reports.describeGroups());
  }
}

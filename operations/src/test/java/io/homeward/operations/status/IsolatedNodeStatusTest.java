package io.homeward.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.operations.GroupState;
import io.homeward.protocol.operations.NodeStateResponse;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class IsolatedNodeStatusTest {
  private static final String AWAITING = "AWAITING_VOTERS";

  @Test
  void advisesNoForcedResumeIfMostVotersAreSilent() {
    NodeReports reports = createReports(AWAITING, AWAITING);

    assertThat(reports.describeGroup(0).state()).isEqualTo("NO_LEADER");
    assertThat(listWarnings(reports))
        .singleElement()
        .asString()
        .contains("Groups [0, 1] have no reachable leader", "[sin-3, sin-4, sin-5]")
        .doesNotContain("force-resume");
  }

  @Test
  void advisesNoForcedResumeIfMostVotersMayFollowASilentLeader() {
    assertThat(listWarnings(createReports(AWAITING, AWAITING, "FOLLOWER", "FOLLOWER")))
        .singleElement()
        .asString()
        .contains("[sin-5]")
        .doesNotContain("force-resume");
  }

  @Test
  void advisesAForcedResumeIfMostVotersAwaitTheOthers() {
    assertThat(listWarnings(createReports(AWAITING, AWAITING, AWAITING)))
        .hasSize(2)
        .allMatch(warning -> warning.contains("force-resume"));
  }

  @Test
  void reportsALinkAsDownOnlyIfMostNodesOfARegionAgree() {
    assertThat(createReports(AWAITING).describeLink("sin", "usw").isUp()).isNull();
    assertThat(createReports(AWAITING, AWAITING, AWAITING).describeLink("sin", "usw").isUp())
        .isFalse();
  }

  @Test
  void warnsThatTheAnsweringNodeMayBeCutOff() {
    assertThat(Warnings.listIsolationWarnings(createReports(AWAITING), "sin-1"))
        .singleElement()
        .asString()
        .contains("sin-1", "1 of 10 nodes");
  }

  /** The first nodes of sin answer, each with the state of its replicas of both groups. */
  private static NodeReports createReports(String... replicaStates) {
    Map<Integer, NodeStateResponse> states = new TreeMap<>();
    for (String state : replicaStates) {
      states.put(
          states.size() + 1,
          NodeStateResponse.newBuilder()
              .addGroups(GroupState.newBuilder().setGroupId(0).setState(state))
              .addGroups(GroupState.newBuilder().setGroupId(1).setState(state))
              .build());
    }
    return new NodeReports(new ClusterSnapshot(TestMaps.createMap(5, 1, "sin", "usw")), states);
  }

  private static List<String> listWarnings(NodeReports reports) {
    return Warnings.listWarnings(
        reports,
        Map.of(),
        List.of(),
        reports.describeGroups(),
        List.of(),
        Optional.empty(),
        /* isAccessEnforced= */ true);
  }
}

package io.homeward.operations.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.homeward.cluster.ClusterSnapshot;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.protocol.operations.GroupState;
import io.homeward.protocol.operations.NodeStateResponse;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DivergedGroupWarningTest {
  @Test
  void namesOneSideAndRefusesAForcedResumeWhileBothRun() {
    GroupState.Builder group =
        GroupState.newBuilder().setGroupId(1).setState("AWAITING_CONSENT").addDivergedNodeIds(5);
    var survey =
        new NodeSurvey(
            new ClusterSnapshot(TestMaps.createMap(5, 1, "sin")),
            Map.of(1, NodeStateResponse.newBuilder().addGroups(group).build()));

    List<String> warnings =
        Warnings.listWarnings(
            survey, Map.of(), List.of(), List.of(survey.describeGroup(1)), List.of(), java.util.Optional.empty(), true);

    assertThat(warnings)
        .singleElement()
        .asString()
        .contains("both sides of a rollback", "One side is on [sin-5]");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> survey.requireSingleHistory(List.of(0, 1)))
        .withMessageContaining("nodes=[sin-5]");
    assertThatNoException().isThrownBy(() -> survey.requireSingleHistory(List.of(0)));
  }
}

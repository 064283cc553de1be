package io.homeward.operations.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.operations.GroupState;
import io.homeward.protocol.operations.NodeStateResponse;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DivergedGroupWarningTest {
  @Test
  void namesTheNodeThatKeepsDivergedCopies() {
    var snapshot = new ClusterSnapshot(TestMaps.createMap(5, 1, "sin"));
    var reports =
        new NodeReports(
            snapshot,
            Map.of(
                1,
                NodeStateResponse.getDefaultInstance(),
                5,
                NodeStateResponse.newBuilder().setDivergedCopyCount(2).build()));

    assertThat(DiskWarnings.listWarnings(reports, new InMemoryClusterHealth()))
        .singleElement()
        .asString()
        .startsWith("sin-5 has kept 2 index replicas in consensus/diverged");
  }

  @Test
  void namesOneSideAndRefusesAForcedResumeWhileBothRun() {
    GroupState.Builder group =
        GroupState.newBuilder().setGroupId(1).setState("AWAITING_CONSENT").addDivergedNodeIds(5);
    var reports =
        new NodeReports(
            new ClusterSnapshot(TestMaps.createMap(5, 1, "sin")),
            Map.of(1, NodeStateResponse.newBuilder().addGroups(group).build()));

    List<String> warnings =
        Warnings.listWarnings(
            reports,
            Map.of(),
            List.of(),
            List.of(reports.describeGroup(1)),
            List.of(),
            Optional.empty(),
            true);

    assertThat(warnings)
        .singleElement()
        .asString()
        .contains("both sides of a rollback", "One side is on [sin-5]");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> reports.requireSingleHistory(List.of(0, 1)))
        .withMessageContaining("nodes=[sin-5]");
    assertThatNoException().isThrownBy(() -> reports.requireSingleHistory(List.of(0)));
  }
}

package io.homeward.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.operations.GroupState;
import io.homeward.protocol.operations.NodeStateResponse;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class GroupWithoutLogWarningTest {
  @Test
  void advisesMountingTheDisksIfAllVotersRun() {
    assertThat(listWarnings(List.of()))
        .singleElement()
        .asString()
        .contains("mount their data disks")
        .doesNotContain("force-resume");
  }

  @Test
  void advisesAForcedResumeIfARestoredLogAwaitsAFormerVoter() {
    assertThat(listWarnings(List.of(9)))
        .singleElement()
        .asString()
        .contains("it waits for [node_id=9]", "force-resume 1")
        .doesNotContain("mount their data disks");
  }

  @Test
  void namesARunningVoterWhoseReplicaDoesNotAnswer() {
    assertThat(listWarnings(List.of(3)))
        .singleElement()
        .asString()
        .contains("its replicas on [sin-3]")
        .doesNotContain("mount their data disks", "force-resume");
  }

  @Test
  void advisesNoMountingIfTheDisksAreFull() {
    assertThat(listWarnings(List.of(), "No space left on device"))
        .singleElement()
        .asString()
        .contains("disk faults")
        .doesNotContain("mount their data disks");
  }

  private static List<String> listWarnings(List<Integer> awaitedNodeIds) {
    return listWarnings(awaitedNodeIds, "");
  }

  private static List<String> listWarnings(List<Integer> awaitedNodeIds, String diskFault) {
    NodeStateResponse state =
        NodeStateResponse.newBuilder()
            .addGroups(
                GroupState.newBuilder()
                    .setGroupId(1)
                    .setState("AWAITING_VOTERS")
                    .setDiskFault(diskFault)
                    .addAllUnavailableNodeIds(awaitedNodeIds))
            .build();
    var reports =
        new NodeReports(
            new ClusterSnapshot(TestMaps.createMap(5, 1, "sin")),
            Map.of(1, state, 2, state, 3, state, 4, state, 5, state));

    return Warnings.listWarnings(
        reports,
        Map.of(),
        List.of(),
        List.of(reports.describeGroup(1)),
        List.of(),
        Optional.empty(),
        true);
  }
}

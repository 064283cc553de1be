package io.homeward.consensus.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.WitnessReport;
import io.homeward.protocol.consensus.Member;
import io.homeward.protocol.consensus.ReplicaReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaReportsElectionTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3, 4, 5);

  /** Node 5 was the leader, and returns with a longer log from a lost history. */
  @ParameterizedTest
  @CsvSource({"4, true", "3, true", "2, false"})
  void aRunningMajorityElectsDespiteABetterLogOfALostHistory(int runningCount, boolean canElect) {
    Map<Integer, ReplicaReport> reports = new HashMap<>();
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      reports.put(nodeId, createReport(nodeId, 1, 20).setIsRunning(nodeId <= runningCount).build());
    }
    reports.put(5, createReport(5, 2, 30).build());

    var survey = new ReplicaReports(reports, NODE_IDS, WitnessReport.NOT_NEEDED);

    assertThat(survey.canElectLeader()).isEqualTo(canElect);
  }

  private static ReplicaReport.Builder createReport(int nodeId, long instanceId, long lastIndex) {
    return ReplicaReport.newBuilder()
        .setMember(createMember(nodeId, instanceId))
        .setLastLogTerm(1)
        .setLastLogIndex(lastIndex)
        .addAllVoters(NODE_IDS.stream().map(id -> createMember(id, instanceId)).toList());
  }

  private static Member createMember(int nodeId, long instanceId) {
    return Member.newBuilder().setNodeId(nodeId).setInstanceId(instanceId).build();
  }
}

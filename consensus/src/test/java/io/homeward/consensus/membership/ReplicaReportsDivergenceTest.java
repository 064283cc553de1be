package io.homeward.consensus.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.Terms;
import io.homeward.consensus.WitnessReport;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.consensus.Member;
import io.homeward.protocol.consensus.ReplicaReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicaReportsDivergenceTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3, 4, 5);
  private static final ReplicaReport ORIGINAL =
      ReplicaReport.newBuilder()
          .setLastLogTerm(1)
          .setLastLogIndex(10)
          .addAllVoters(NODE_IDS.stream().map(ReplicaReportsDivergenceTest::createMember).toList())
          .build();

  @Test
  void oldOrEmptyDisksNeedNoConsent() {
    ReplicaReport first = resumeLog(ORIGINAL, 1);
    for (ReplicaReport old : List.of(ReplicaReport.getDefaultInstance(), ORIGINAL, first)) {
      assertThat(createReports(resumeLog(first, 2), old).canRecoverAutomatically()).isTrue();
    }
  }

  @Test
  void aResumeThatWasInterruptedBeforeItsFirstEntryNeedsNoConsent() {
    ReplicaReport interrupted =
        ORIGINAL.toBuilder().setLineage(resumeLog(ORIGINAL, 1).getLineage()).build();

    assertThat(createReports(resumeLog(ORIGINAL, 2), interrupted).canRecoverAutomatically())
        .isTrue();
    assertThat(createReports(interrupted, appendEntry(ORIGINAL)).canRecoverAutomatically())
        .isTrue();
  }

  @Test
  void resumesFromCopiesOfOneLogDivergeDespiteEqualPositions() {
    ReplicaReports survey = createReports(resumeLog(ORIGINAL, 1), resumeLog(ORIGINAL, 2));

    assertThat(survey.listDivergedNodeIds()).containsExactly(1, 2, 3, 4);
    assertThat(survey.needsConsent()).isTrue();
  }

  @Test
  void entriesBeyondTheResumedLogDivergeUnlessTheResumeWasForced() {
    ReplicaReport longer = appendEntry(ORIGINAL);

    assertThat(createReports(resumeLog(ORIGINAL, 1), longer).listDivergedNodeIds())
        .containsExactly(5);
    assertThat(createReports(forceResume(ORIGINAL, 1), longer).canRecoverAutomatically()).isTrue();
  }

  @Test
  void uncommittedEntriesOfADiskThatMissedAResumeNeedNoConsent() {
    ReplicaReport tail = appendEntry(ORIGINAL).toBuilder().setAppliedIndex(10).build();

    assertThat(createReports(resumeLog(ORIGINAL, 1), tail).canRecoverAutomatically()).isTrue();
  }

  @Test
  void aTailThatIsAppliedOrOnAQuorumNeedsConsent() {
    ReplicaReport resumed = resumeLog(ORIGINAL, 1);
    ReplicaReport.Builder tail = appendEntry(ORIGINAL).toBuilder();

    assertThat(createReports(resumed, tail.setAppliedIndex(11).build()).needsConsent()).isTrue();
    assertThat(createReports(tail.setAppliedIndex(10).build(), resumed).needsConsent()).isTrue();
  }

  @Test
  void unappliedEntriesOfAnotherResumeNeedConsent() {
    ReplicaReport other = resumeLog(ORIGINAL, 2).toBuilder().setAppliedIndex(0).build();

    assertThat(createReports(appendEntry(resumeLog(ORIGINAL, 1)), other).needsConsent()).isTrue();
  }

  @Test
  void aForcedResumeOfALostHistoryIsNoConsentForTheOther() {
    ReplicaReports survey = createReports(resumeLog(ORIGINAL, 1), forceResume(ORIGINAL, 2));

    assertThat(survey.listDivergedNodeIds()).containsExactly(1, 2, 3, 4);
  }

  @Test
  void uncommittedEntriesOfALearnerNeedNoConsent() {
    ReplicaReport fourVoters = ORIGINAL.toBuilder().removeVoters(4).build();

    assertThat(
            createReports(resumeLog(fourVoters, 1), appendEntry(fourVoters))
                .canRecoverAutomatically())
        .isTrue();
  }

  @Test
  void resumesOfAnOlderReleaseNeedNoConsent() {
    ReplicaReport first = resumeLog(ORIGINAL, 1).toBuilder().clearLineage().build();
    ReplicaReport second = resumeLog(first, 2).toBuilder().clearLineage().build();
    for (ReplicaReport old : List.of(ORIGINAL, first, second)) {
      assertThat(createReports(second, old).canRecoverAutomatically()).isTrue();
      assertThat(createReports(resumeLog(second, 3), old).canRecoverAutomatically()).isTrue();
    }
  }

  @Test
  void aDiskOlderThanTheBoundedLineageNeedsNoConsent() {
    ReplicaReport latest = ORIGINAL;
    for (int resumeId = 1; resumeId <= 300; resumeId++) {
      latest = resumeLog(latest, resumeId);
    }

    assertThat(latest.getLineage().getSegmentEndsCount()).isEqualTo(256);
    assertThat(createReports(latest, resumeLog(ORIGINAL, 1)).canRecoverAutomatically()).isTrue();
  }

  @Test
  void aWitnessedCommitOfALostResumeNeedsConsentDespiteAnEqualPosition() {
    ReplicaReport kept = resumeLog(ORIGINAL, 2);
    for (ReplicaReport best : List.of(kept, resumeLog(kept, 3))) {
      assertThat(createWitnessedReports(best, resumeLog(ORIGINAL, 1)).needsConsent()).isTrue();
    }
  }

  @Test
  void aWitnessedCommitBeyondTheEndOfItsSegmentNeedsConsent() {
    assertThat(createWitnessedReports(resumeLog(ORIGINAL, 1), appendEntry(ORIGINAL)).needsConsent())
        .isTrue();
  }

  @Test
  void aWitnessedCommitNeedsNoSecondConsent() {
    for (ReplicaReport lost : List.of(appendEntry(ORIGINAL), resumeLog(ORIGINAL, 1))) {
      assertThat(createWitnessedReports(forceResume(ORIGINAL, 2), lost).canRecoverAutomatically())
          .isTrue();
    }
  }

  @Test
  void aWitnessedCommitOfTheLogNeedsNoConsentWithOrWithoutLineages() {
    ReplicaReport first = resumeLog(ORIGINAL, 1);
    ReplicaReport second = resumeLog(first, 2);
    for (ReplicaReport best : List.of(second, second.toBuilder().clearLineage().build())) {
      for (ReplicaReport seen : List.of(ORIGINAL, first, second)) {
        assertThat(createWitnessedReports(best, seen).canRecoverAutomatically()).isTrue();
        assertThat(
                createWitnessedReports(best, seen.toBuilder().clearLineage().build())
                    .canRecoverAutomatically())
            .isTrue();
      }
    }
  }

  /** Every voter has {@code log}, and a witness has seen the last entry of {@code witnessedLog}. */
  private static ReplicaReports createWitnessedReports(
      ReplicaReport log, ReplicaReport witnessedLog) {
    long term = witnessedLog.getLastLogTerm();
    LogPosition commit =
        LogPosition.newBuilder()
            .setTerm(term)
            .setIndex(witnessedLog.getLastLogIndex())
            .setSegmentId(Lineage.getSegmentId(witnessedLog.getLineage(), term))
            .build();
    var witnesses =
        new WitnessReport(
            commit, /* isSufficient= */ true, /* hasDivergedCommit= */ false, Set.of(commit));
    return new ReplicaReports(createReports(log, log).reports(), NODE_IDS, witnesses);
  }

  private static ReplicaReport resumeLog(ReplicaReport log, long resumeId) {
    return startSegment(log, Terms.getTermAfterResume(log.getLastLogTerm()), resumeId);
  }

  private static ReplicaReport forceResume(ReplicaReport log, long resumeId) {
    return startSegment(log, Terms.getTermAfterForcedResume(log.getLastLogTerm()), resumeId);
  }

  private static ReplicaReport startSegment(ReplicaReport log, long term, long resumeId) {
    return appendEntry(log).toBuilder()
        .setLineage(Lineage.fromReport(log).appendSegment(term, resumeId))
        .setLastLogTerm(term + 1)
        .build();
  }

  private static ReplicaReport appendEntry(ReplicaReport log) {
    return log.toBuilder().setLastLogIndex(log.getLastLogIndex() + 1).build();
  }

  private static ReplicaReports createReports(ReplicaReport majorityLog, ReplicaReport fifthLog) {
    Map<Integer, ReplicaReport> reports = new HashMap<>();
    for (int nodeId : NODE_IDS) {
      ReplicaReport log = nodeId == 5 ? fifthLog : majorityLog;
      reports.put(nodeId, log.toBuilder().setMember(createMember(nodeId)).build());
    }
    return new ReplicaReports(reports, NODE_IDS, WitnessReport.NOT_NEEDED);
  }

  private static Member createMember(int nodeId) {
    return Member.newBuilder().setNodeId(nodeId).build();
  }
}

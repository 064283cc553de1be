package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.GroupStatus;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.Terms;
import io.homeward.consensus.disk.FileDamage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resume that may have lost commits needs an operator's consent. */
class ResumeConsentTest {
  private RaftTestCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new RaftTestCluster(directory);
    cluster.createGroup();
    cluster.assertConsistent(FIVE_NODES);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void threeEmptyVotersNeedConsent() throws IOException {
    List.of(1, 2).forEach(cluster::stopNode);
    cluster.writeValues(10);
    cluster.forgetWrites(10);
    for (int nodeId : List.of(3, 4, 5)) {
      cluster.stopNode(nodeId);
      cluster.deleteDisk(nodeId);
    }

    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));

    awaitConsentAndForceResume();
  }

  @Test
  void threeLogsThatLostTheirWriteAheadFilesNeedConsent(@TempDir Path images) throws IOException {
    // The restart flushes the first entries, so that no log is empty afterwards.
    FIVE_NODES.forEach(cluster::stopNode);
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
    cluster.awaitVoters(FIVE_NODES);
    List.of(1, 2).forEach(cluster::stopNode);
    cluster.writeValues(10);
    cluster.forgetWrites(10);
    for (int nodeId : List.of(3, 4, 5)) {
      // A clean stop flushes the log, so the files are taken as a crash would leave them.
      Path image = images.resolve("log-" + nodeId);
      FileDamage.copyFiles(cluster.getDirectory(nodeId).resolve("log"), image);
      FileDamage.deleteFiles(image, "[0-9]+\\.log");
    }
    for (int nodeId : List.of(3, 4, 5)) {
      cluster.stopNode(nodeId);
      Path log = cluster.getDirectory(nodeId).resolve("log");
      Files.move(log, images.resolve("stopped-" + nodeId));
      Files.move(images.resolve("log-" + nodeId), log);
    }

    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));

    awaitConsentAndForceResume();
  }

  @Test
  void oldDisksNeedConsentIfAWitnessHasSeenALaterCommit() throws IOException {
    FIVE_NODES.forEach(cluster::stopNode);
    for (int nodeId : FIVE_NODES) {
      cluster.backUpDisk(nodeId);
    }
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
    cluster.witnessCommit(proposeValue());
    FIVE_NODES.forEach(cluster::stopNode);
    for (int nodeId : FIVE_NODES) {
      cluster.restoreDisk(nodeId);
    }

    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));

    awaitConsentAndForceResume();
  }

  @Test
  void waitsUntilAWitnessAnswers() {
    FIVE_NODES.forEach(cluster::stopNode);
    cluster.setWitnessReachable(false);
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
    awaitLastingState(GroupStatus.State.AWAITING_WITNESS);

    cluster.setWitnessReachable(true);

    assertThat(proposeValue().getForcedResumeCount()).isZero();
  }

  @Test
  void aWitnessedCommitOfAnotherHistoryNeedsConsent() {
    FIVE_NODES.forEach(cluster::stopNode);
    cluster.witnessDivergedCommit();
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
    awaitLastingState(GroupStatus.State.AWAITING_CONSENT);

    cluster.callAsync(2, ReplicatedGroup::forceResume).join();

    assertThat(proposeValue().getForcedResumeCount()).isPositive();
  }

  @ParameterizedTest(name = "isRolledBack={0}")
  @ValueSource(booleans = {false, true})
  void aWitnessedCommitBehindTheLogNeedsConsentOnlyIfItsResumeWasLost(boolean isRolledBack)
      throws IOException {
    FIVE_NODES.forEach(cluster::stopNode);
    for (int nodeId : FIVE_NODES) {
      cluster.backUpDisk(nodeId);
    }
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
    EntryContext commit = proposeValue();
    long segmentId = getSegmentId(cluster.awaitVoters(FIVE_NODES), commit);
    FIVE_NODES.forEach(cluster::stopNode);
    if (isRolledBack) {
      for (int nodeId : FIVE_NODES) {
        cluster.restoreDisk(nodeId);
      }
    }
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
    while (proposeValue().index() <= commit.index()) {
      cluster.awaitVoters(FIVE_NODES);
    }
    FIVE_NODES.forEach(cluster::stopNode);
    cluster.witnessCommit(commit, segmentId);

    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));

    if (isRolledBack) {
      awaitLastingState(GroupStatus.State.AWAITING_CONSENT);
      cluster.callAsync(2, ReplicatedGroup::forceResume).join();
    }
    assertThat(proposeValue().getForcedResumeCount() > 0).isEqualTo(isRolledBack);
  }

  @Test
  void aVoterThatHasJoinedKnowsTheSegmentId() {
    FIVE_NODES.forEach(cluster::stopNode);
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
    EntryContext commit = proposeValue();
    cluster.awaitVoters(FIVE_NODES);
    cluster.stopNode(5);

    cluster.startNode(5, false);
    cluster.awaitVoters(FIVE_NODES);

    assertThat(getSegmentId(5, commit)).isNotZero().isEqualTo(getSegmentId(1, commit));
  }

  private long getSegmentId(int nodeId, EntryContext entry) {
    return cluster
        .callAsync(nodeId, group -> completedFuture(group.getSegmentId(entry.term())))
        .join();
  }

  @Test
  void resumesWithoutAWitnessOnlyByConsent() {
    FIVE_NODES.forEach(cluster::stopNode);
    cluster.setWitnessReachable(false);
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
    awaitLastingState(GroupStatus.State.AWAITING_WITNESS);

    cluster.callAsync(2, ReplicatedGroup::forceResume).join();

    assertThat(proposeValue().getForcedResumeCount()).isPositive();
  }

  @ParameterizedTest(name = "lostResumeCount={0}")
  @ValueSource(ints = {0, 1, 2})
  void aCurrentDiskThatReturnsAfterAnUndetectedRollbackDoesNotDiverge(
      int lostResumeCount, @TempDir Path directory) throws IOException {
    for (int nodeId : FIVE_NODES) {
      cluster.stopNode(nodeId);
      cluster.backUpDisk(nodeId);
      cluster.startNode(nodeId, false);
      cluster.awaitVoters(FIVE_NODES);
    }
    for (int count = 0; count < lostResumeCount; count++) {
      FIVE_NODES.forEach(cluster::stopNode);
      FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
      cluster.awaitVoters(FIVE_NODES);
    }
    cluster.writeValues(20);
    cluster.assertConsistent(FIVE_NODES);
    cluster.forgetWrites(21);
    FIVE_NODES.forEach(cluster::stopNode);
    Path currentDisk = Files.move(cluster.getDirectory(5), directory.resolve("current"));
    Files.createDirectory(cluster.getDirectory(5));
    for (int nodeId : FIVE_NODES) {
      cluster.restoreDisk(nodeId);
      cluster.startNode(nodeId, false);
    }
    cluster.awaitVoters(FIVE_NODES);
    cluster.writeValues(1);
    cluster.stopNode(5);
    cluster.deleteDisk(5);
    Files.move(currentDisk, cluster.getDirectory(5));

    cluster.startNode(5, false);

    cluster.awaitVoters(FIVE_NODES);
    cluster.assertConsistent(FIVE_NODES);
    assertThat(cluster.getDivergedDirectory(5)).isNotEmptyDirectory();
  }

  @Test
  void aDiskOfALostHistoryThatTakesPartInAResumeDoesNotDiverge(@TempDir Path directory)
      throws IOException {
    FIVE_NODES.forEach(cluster::stopNode);
    for (int nodeId : FIVE_NODES) {
      cluster.backUpDisk(nodeId);
    }
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
    cluster.assertConsistent(FIVE_NODES);
    cluster.forgetWrites(1);
    FIVE_NODES.forEach(cluster::stopNode);
    Path lostDisk = Files.move(cluster.getDirectory(5), directory.resolve("lost"));
    Files.createDirectory(cluster.getDirectory(5));
    for (int nodeId : FIVE_NODES) {
      cluster.restoreDisk(nodeId);
      cluster.startNode(nodeId, false);
    }
    // Makes this history's log the best one, even after elections in the other.
    for (int count = 0; count < 4; count++) {
      int follower = cluster.awaitVoters(FIVE_NODES) % 4 + 1;
      cluster.callLeader(group -> group.transferLeadership(follower));
      cluster.assertConsistent(FIVE_NODES);
    }
    FIVE_NODES.forEach(cluster::stopNode);
    cluster.deleteDisk(5);
    Files.move(lostDisk, cluster.getDirectory(5));

    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));

    awaitLastingState(GroupStatus.State.AWAITING_CONSENT);
    assertThat(cluster.getStatus(1).divergedNodeIds()).containsExactly(5);
    String lostValue = cluster.listLocalValues(5).getLast();
    cluster.callAsync(2, ReplicatedGroup::forceResume).join();
    assertThat(cluster.listLocalValues(5)).as("values of the new voter").doesNotContain(lostValue);
    cluster.assertConsistent(FIVE_NODES);
  }

  @Test
  void disksFromBothSidesOfARollbackLoseNoWritesWithoutConsent(@TempDir Path directory)
      throws IOException {
    FIVE_NODES.forEach(cluster::stopNode);
    for (int nodeId : FIVE_NODES) {
      cluster.backUpDisk(nodeId);
    }
    // Each resume raises the term, so the history that is rolled back has the best log.
    for (int resumeCount = 0; resumeCount < 3; resumeCount++) {
      FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
      cluster.awaitVoters(FIVE_NODES);
      FIVE_NODES.forEach(cluster::stopNode);
    }
    Path lostDisk = Files.move(cluster.getDirectory(5), directory.resolve("lost"));
    Files.createDirectory(cluster.getDirectory(5));
    for (int nodeId : FIVE_NODES) {
      cluster.restoreDisk(nodeId);
      cluster.startNode(nodeId, false);
    }
    cluster.callLeader(group -> group.propose(StringValue.of("after the rollback")));
    FIVE_NODES.forEach(cluster::stopNode);
    cluster.deleteDisk(5);
    Files.move(lostDisk, cluster.getDirectory(5));

    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));

    awaitLastingState(GroupStatus.State.AWAITING_CONSENT);
    assertThat(cluster.getStatus(1).divergedNodeIds()).containsExactly(1, 2, 3, 4);
    cluster.stopNode(5);
    cluster.callAsync(2, ReplicatedGroup::forceResume).join();
    cluster.awaitLeader();
    cluster.startNode(5, false);
    cluster.awaitVoters(FIVE_NODES);
    cluster.assertConsistent(FIVE_NODES);
    assertThat(cluster.listLocalValues(5)).contains("after the rollback");
  }

  @Test
  void losslessResumeNeedsNoConsentButChangesTheResumeNumber() {
    EntryContext before = proposeValue();
    cluster.witnessCommit(before);
    FIVE_NODES.forEach(cluster::stopNode);

    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));

    EntryContext context = proposeValue();
    assertThat(Terms.getResumeNumber(context.term()))
        .isGreaterThan(Terms.getResumeNumber(before.term()));
    assertThat(context.getForcedResumeCount()).isZero();
  }

  @Test
  void theMapsVotersReplaceFormerVotersOfARestoredLog() {
    List<Integer> movedNodeIds = List.of(4, 5, 6, 7, 8);
    FIVE_NODES.forEach(cluster::stopNode);
    cluster.setPlacement(movedNodeIds);
    List.of(4, 5).forEach(nodeId -> cluster.startNode(nodeId, false));
    assertThat(cluster.callAsync(4, ReplicatedGroup::forceResume))
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withMessageContaining("do not answer");
    List.of(6, 7, 8).forEach(nodeId -> cluster.startNode(nodeId, false));
    awaitWithTimeout()
        .until(() -> cluster.getStatus(4).state() == GroupStatus.State.AWAITING_CONSENT);

    cluster.callAsync(4, ReplicatedGroup::forceResume).join();

    cluster.callLeader(group -> group.setVoters(movedNodeIds));
    cluster.awaitVoters(movedNodeIds);
    cluster.assertConsistent(movedNodeIds);
  }

  @Test
  void theLeaderConfirmsADepartureOnlyAfterTheVoterIsReplaced() {
    cluster.callLeader(group -> group.setVoters(List.of(2, 3, 4, 5, 6)));
    assertThat(confirmDeparture(1)).isFalse();

    cluster.startNode(6, false);

    awaitWithTimeout().until(() -> confirmDeparture(1));
    assertThat(cluster.getStatus(cluster.awaitLeader()).voterNodeIds()).contains(6);
    assertThat(confirmDeparture(2)).isFalse();
  }

  private boolean confirmDeparture(int nodeId) {
    return cluster
        .callAsync(nodeId, ReplicatedGroup::confirmDeparture)
        .exceptionally(_ -> false)
        .join();
  }

  private void awaitLastingState(GroupStatus.State state) {
    awaitWithTimeout()
        .during(Duration.ofSeconds(2))
        .failFast(() -> !cluster.listLeaders().isEmpty())
        .until(() -> cluster.getStatus(1).state() == state);
  }

  private void awaitConsentAndForceResume() {
    awaitLastingState(GroupStatus.State.AWAITING_CONSENT);

    cluster.callAsync(2, ReplicatedGroup::forceResume).join();

    assertThat(proposeValue().getForcedResumeCount()).isPositive();
    cluster.awaitVoters(FIVE_NODES);
    cluster.assertConsistent(FIVE_NODES);
  }

  private EntryContext proposeValue() {
    return cluster.callLeader(group -> group.propose(StringValue.of("" + System.nanoTime())));
  }
}

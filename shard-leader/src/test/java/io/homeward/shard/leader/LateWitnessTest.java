package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.consensus.WitnessReport;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.client.witness.CommitWitness;
import io.homeward.shard.client.witness.LossDetector;
import io.homeward.shard.client.witness.WitnessCollector;
import io.homeward.shard.state.ShardStateMachine;
import io.homeward.shard.state.catalog.ExtentCatalog;
import io.homeward.testkit.KnownBug;
import io.homeward.testkit.SimulatedScheduler;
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

/** A witness that is cut off while shard 1 resumes. */
class LateWitnessTest {
  private static final int WITNESS_NODE_ID = 7;
  private static final int SHARD_ID = 1;

  /** From feature version 4 on, even an idle shard logs a command, to start its usage counters. */
  private final SimulatedIndex cluster =
      new SimulatedIndex(map -> map.setFeatureVersion(FeatureVersion.V3));

  private final IndexRouter writer =
      new IndexRouter(cluster.network.addNode(6, cluster.scheduler), cluster.view, cluster.health);
  @TempDir Path directory;
  private SimulatedScheduler process;
  private LossDetector detector;
  private ShardStateMachine stoppedReplica;

  @BeforeEach
  void startWitness() throws IOException {
    process = cluster.scheduler.createProcess(Duration.ZERO);
    var endpoint = cluster.network.addNode(WITNESS_NODE_ID, process);
    var router = new IndexRouter(endpoint, cluster.view, cluster.health);
    detector = new CommitWitness(router, List.of(), endpoint, directory).getLossDetector();
    logCommits(1);
  }

  @AfterEach
  void waitForSaves() {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                Thread.getAllStackTraces().keySet().stream()
                    .noneMatch(thread -> thread.getName().startsWith("save-")));
  }

  @ParameterizedTest(name = "lostResumeCount={0}")
  @ValueSource(ints = {0, 1, 2})
  void reportsOneLostCommitAfterTheLogHasGrownPastIt(int lostResumeCount) {
    int keptCount = countCommits();
    for (int count = 0; count < lostResumeCount; count++) {
      resumeUnwitnessed(countCommits(), false);
    }
    logCommits(1);
    assertThat(detector.listLostShardIds()).isEmpty();

    resumeUnwitnessed(keptCount, false);

    assertThat(detector.listLostShardIds()).containsExactly(SHARD_ID);
  }

  @Test
  void keepsTheReportThroughARestartUntilTheLossIsAccepted() throws IOException {
    resumeUnwitnessed(countCommits() - 1, false);

    restartWitness();
    assertThat(detector.listLostShardIds()).containsExactly(SHARD_ID);

    detector.acceptLoss(SHARD_ID);
    restartWitness();
    assertThat(detector.listLostShardIds()).isEmpty();
  }

  @Test
  void reportsALostWriteThatOnlyAnotherEventLoopHasSeen(@TempDir Path otherDirectory)
      throws IOException {
    cluster.network.removeNode(8);
    var endpoint = cluster.network.addNode(8, cluster.scheduler);
    cluster.network.setDropFilter(message -> message.sourceNodeId() == 8);
    var router = new IndexRouter(endpoint, cluster.view, cluster.health);
    var witness = new CommitWitness(router, List.of(writer), endpoint, otherDirectory);

    resumeUnwitnessed(countCommits() - 1, false);
    cluster.network.setDropFilter(_ -> false);
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(witness.getLossDetector().listLostShardIds()).containsExactly(SHARD_ID);
  }

  @Test
  void reportsNoForcedResume() {
    resumeUnwitnessed(countCommits() - 1, true);

    assertThat(detector.listLostShardIds()).isEmpty();
  }

  /** The shard gets the same answers as in {@link #aPowerCutNeedsNoAnswerFromADeadNode}. */
  @Test
  @KnownBug(failureMessage = "resumes without the only witness of a commit")
  void awaitsTheOnlyWitnessOfACommit() throws IOException {
    assertThat(allowsResume(surveyAfterRollback(/* lostCommitCount= */ 1)))
        .as("resumes without the only witness of a commit")
        .isFalse();
  }

  /** A second witness would be a fix of {@link #awaitsTheOnlyWitnessOfACommit}. */
  @Test
  void allowsNoResumeIfASecondWitnessOfTheCommitAnswers() throws IOException {
    startOtherWitness(9, List.of());

    assertThat(allowsResume(surveyAfterRollback(/* lostCommitCount= */ 1))).isFalse();
  }

  @Test
  void aPowerCutNeedsNoAnswerFromADeadNode() throws IOException {
    WitnessReport report = surveyAfterRollback(/* lostCommitCount= */ 0);

    assertThat(report.lastCommit().getIndex()).isEqualTo(countCommits());
    assertThat(allowsResume(report)).isTrue();
  }

  @Test
  void aWipedNodeDoesNotReplaceAnAbsentWitness() throws IOException {
    stopHomeAndWitness();
    startOtherWitness(8, List.of());

    assertThat(askWitnesses(SHARD_ID).isSufficient()).isFalse();
  }

  @Test
  void aWipedNodeDoesNotCountBelowFeatureVersion3() throws IOException {
    stopHomeAndWitness();
    cluster.view.update(map -> map.setFeatureVersion(FeatureVersion.V2));
    startOtherWitness(8, List.of());

    assertThat(askWitnesses(SHARD_ID).isSufficient()).as("resumes with a wiped witness").isFalse();
  }

  @Test
  void nodesWithoutARecordSufficeOnceNoneIsAbsent() throws IOException {
    stopHomeAndWitness();
    cluster.view.update(map -> map.removeNodes(6).removeNodes(5));
    for (int nodeId : SimulatedIndex.STORAGE_NODE_IDS) {
      startOtherWitness(nodeId, List.of());
    }

    assertThat(askWitnesses(SHARD_ID).isSufficient()).isTrue();
  }

  @Test
  void aShardWithoutCommandsHasAWitnessAfterAnEarlyPowerCut() throws IOException {
    int idleShardId = 2;
    SimulatedScheduler other = startOtherWitness(8, List.of());
    cluster.scheduler.runFor(Duration.ofSeconds(3));
    stopHomeAndWitness();
    other.stop();
    waitForSaves();
    startOtherWitness(8, List.of());

    assertThat(cluster.consensus.getCommitCount(idleShardId)).isZero();
    assertThat(askWitnesses(idleShardId).isSufficient()).isTrue();
  }

  @Test
  void asksEveryNodeOfALargeRegion() throws IOException {
    int lastNodeId = 50;
    for (int nodeId = 11; nodeId <= lastNodeId; nodeId++) {
      var node = TestMaps.createNode(nodeId, "usw", nodeId, false);
      cluster.view.update(map -> map.addNodes(node));
    }
    startOtherWitness(lastNodeId, List.of());
    logCommits(1);
    stopHomeAndWitness();

    assertThat(askWitnesses(SHARD_ID).lastCommit().getIndex()).isEqualTo(countCommits());
  }

  @Test
  void aGatewayWitnessesTheLastWriteOfEachEventLoop() throws IOException {
    startOtherWitness(8, List.of(writer));
    logCommits(1);
    cluster.network.setDropFilter(message -> message.isRequest() && message.sourceNodeId() == 8);
    cluster.scheduler.await(writer.fenceSession(SHARD_ID, 1));
    stopHomeAndWitness();

    assertThat(askWitnesses(SHARD_ID).lastCommit().getIndex()).isEqualTo(countCommits());
  }

  @ParameterizedTest(name = "lostCommitCount={0}")
  @ValueSource(ints = {0, 1})
  void findsALostCommitBehindTheLogAtTheNextResume(int lostCommitCount) throws IOException {
    SimulatedScheduler other = startOtherWitness(8, List.of());
    logCommits(1);
    other.stop();
    resumeUnwitnessed(countCommits() - lostCommitCount, false);
    stopHomeAndWitness();
    waitForSaves();
    startOtherWitness(8, List.of());

    assertThat(askWitnesses(SHARD_ID).hasDivergedCommit()).isEqualTo(lostCommitCount > 0);
  }

  @Test
  void rowsThatLackTheLatestResumeExcludeNoCommit() {
    resumeUnwitnessed(countCommits(), false);
    stoppedReplica = loadStateMachine();
    resumeUnwitnessed(countCommits(), false);

    var commit = askWitnesses(SHARD_ID).lastCommit();

    assertThat(commit.getResumeId()).isNotIn(0L, stoppedReplica.getLastResume().getId());
    assertThat(stoppedReplica.excludesCommit(commit)).isFalse();
    assertThat(excludesWitnessedCommit()).isFalse();
  }

  @Test
  void findsACommitOfALostResume() throws IOException {
    loseWitnessedResume();

    assertThat(askWitnesses(SHARD_ID).hasDivergedCommit()).isTrue();
  }

  @Test
  void findsACommitOfALostResumeAlthoughTheRowsLagBehindTheLog() throws IOException {
    ShardStateMachine laggingReplica = loadStateMachine();
    loseWitnessedResume();
    stoppedReplica = laggingReplica;

    assertThat(excludesWitnessedCommit())
        .as("resumes although a witness of a lost commit answers")
        .isTrue();
  }

  /** Node 8 sees a resume, misses the rollback that loses it, and returns after a power cut. */
  private void loseWitnessedResume() throws IOException {
    int keptCount = countCommits();
    SimulatedScheduler other = startOtherWitness(8, List.of());
    resumeUnwitnessed(keptCount, false);
    other.stop();
    resumeUnwitnessed(keptCount, false);
    logCommits(10);
    stopHomeAndWitness();
    waitForSaves();
    startOtherWitness(8, List.of());
  }

  /** Node 8 is down during the lost commits, and the node that saw them is down afterwards. */
  private WitnessReport surveyAfterRollback(int lostCommitCount) throws IOException {
    SimulatedScheduler other = startOtherWitness(8, List.of());
    logCommits(1);
    int keptCount = countCommits();
    other.stop();
    logCommits(lostCommitCount);
    stopHomeAndWitness();
    cluster.consensus.resumeGroup(SHARD_ID, keptCount, false);
    waitForSaves();
    startOtherWitness(8, List.of());

    WitnessReport report = askWitnesses(SHARD_ID);
    assertThat(report.lastCommit().getIndex()).isGreaterThanOrEqualTo(keptCount);
    return report;
  }

  private boolean allowsResume(WitnessReport report) {
    return report.isSufficient() && report.lastCommit().getIndex() <= countCommits();
  }

  private SimulatedScheduler startOtherWitness(int nodeId, List<IndexRouter> requestRouters)
      throws IOException {
    SimulatedScheduler other = cluster.scheduler.createProcess(Duration.ZERO);
    cluster.network.removeNode(nodeId);
    var endpoint = cluster.network.addNode(nodeId, other);
    var router = new IndexRouter(endpoint, cluster.view, cluster.health);
    Path dataDirectory = Files.createDirectories(directory.resolve("node-" + nodeId));
    var _ = new CommitWitness(router, requestRouters, endpoint, dataDirectory);
    return other;
  }

  private void stopHomeAndWitness() {
    stoppedReplica = loadStateMachine();
    process.stop();
    cluster.network.removeNode(WITNESS_NODE_ID);
    SimulatedIndex.HOME_NODE_IDS.forEach(cluster::killIndexNode);
  }

  private WitnessReport askWitnesses(int shardId) {
    var shard = cluster.view.getSnapshot().findShard(shardId).orElseThrow();
    var survey = new WitnessCollector(writer, shard, stoppedReplica::excludesCommit);
    return cluster.scheduler.await(survey.askWitnesses());
  }

  private boolean excludesWitnessedCommit() {
    WitnessReport report = askWitnesses(SHARD_ID);
    return cluster.consensus.getLineage(SHARD_ID).excludesWitnessedCommit(report);
  }

  private ShardStateMachine loadStateMachine() {
    var stateMachine = new ShardStateMachine(new ExtentCatalog(SHARD_ID, "sin"), _ -> {});
    stateMachine.reloadState(cluster.consensus.getLatestState(SHARD_ID));
    return stateMachine;
  }

  private void restartWitness() throws IOException {
    process.stop();
    cluster.network.removeNode(WITNESS_NODE_ID);
    waitForSaves();
    startWitness();
  }

  private int countCommits() {
    return cluster.consensus.getCommitCount(SHARD_ID);
  }

  private void logCommits(int count) {
    for (int index = 0; index < count; index++) {
      cluster.scheduler.await(writer.fenceSession(SHARD_ID, 1));
    }
    cluster.scheduler.runFor(Duration.ofSeconds(15));
  }

  private void resumeUnwitnessed(int keptCommitCount, boolean isForced) {
    process.pause(Duration.ofSeconds(40));
    SimulatedIndex.HOME_NODE_IDS.forEach(cluster::killIndexNode);
    cluster.consensus.resumeGroup(SHARD_ID, keptCommitCount, isForced);
    SimulatedIndex.HOME_NODE_IDS.forEach(cluster::startIndexNode);
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    logCommits(50);
    cluster.scheduler.runFor(Duration.ofSeconds(30));
  }
}

package io.homeward.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.homeward.cluster.FeatureVersion;
import io.homeward.index.client.CommitWitness;
import io.homeward.index.client.IndexRouter;
import io.homeward.index.client.LossDetector;
import io.homeward.index.client.WitnessSurvey;
import io.homeward.testkit.KnownBug;
import io.homeward.testkit.SimulatedScheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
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

  private final SimulatedIndex cluster = new SimulatedIndex();
  private final IndexRouter writer =
      new IndexRouter(cluster.network.addNode(6, cluster.scheduler), cluster.view, cluster.health);
  @TempDir Path directory;
  private SimulatedScheduler process;
  private LossDetector detector;

  @BeforeEach
  void startWitness() throws IOException {
    process = cluster.scheduler.createProcess(Duration.ZERO);
    var endpoint = cluster.network.addNode(WITNESS_NODE_ID, process);
    var router = new IndexRouter(endpoint, cluster.view, cluster.health);
    detector = new CommitWitness(router, endpoint, directory).getLossDetector();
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
  void reportsNoForcedResume() {
    resumeUnwitnessed(countCommits() - 1, true);

    assertThat(detector.listLostShardIds()).isEmpty();
  }

  @Test
  void logsNoResumeIdBelowFeatureVersion3() {
    cluster.view.update(map -> map.setFeatureVersion(FeatureVersion.V2));

    resumeUnwitnessed(countCommits() - 1, false);

    assertThat(directory.resolve(LossDetector.FILE_NAME)).doesNotExist();
    assertThat(detector.listLostShardIds()).isEmpty();
  }

  @Test
  @KnownBug(failureMessage = "resumes without the only witness of a commit")
  void awaitsTheOnlyWitnessOfACommit(@TempDir Path emptyDirectory) throws IOException {
    process.pause(Duration.ofMinutes(1));
    SimulatedIndex.HOME_NODE_IDS.forEach(cluster::killIndexNode);
    cluster.network.removeNode(8);
    var endpoint = cluster.network.addNode(8, cluster.scheduler);
    var router = new IndexRouter(endpoint, cluster.view, cluster.health);
    var _ = new CommitWitness(router, endpoint, emptyDirectory);

    var shard = cluster.view.getSnapshot().findShard(SHARD_ID).orElseThrow();
    var report = cluster.scheduler.await(new WitnessSurvey(writer, shard).askWitnesses());

    assertThat(report.lastCommit().getIndex()).isZero();
    assertThat(report.isSufficient()).as("resumes without the only witness of a commit").isFalse();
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

package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.GroupStatus;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.Terms;
import io.homeward.consensus.disk.CopyDetector;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks are restored from copies, and no witness has seen a later commit. */
class RestoredCopyTest {
  private RaftTestCluster cluster;

  @BeforeEach
  void createAndBackUpGroup(@TempDir Path directory) throws IOException {
    cluster = new RaftTestCluster(directory);
    cluster.createGroup();
    cluster.assertConsistent(FIVE_NODES);
    FIVE_NODES.forEach(cluster::stopNode);
    for (int nodeId : FIVE_NODES) {
      cluster.backUpDisk(nodeId);
    }
    startNodes();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest(name = "isSnapshot={0}")
  @ValueSource(booleans = {false, true})
  void fiveRestoredDisksNeedConsentOnce(boolean isSnapshot) throws IOException {
    cluster.writeValues(10);
    cluster.forgetWrites(10);
    FIVE_NODES.forEach(cluster::stopNode);
    for (int nodeId : FIVE_NODES) {
      if (isSnapshot) {
        cluster.restoreDisk(nodeId);
        CopyDetector.markRestored(cluster.getDirectory(nodeId));
      } else {
        cluster.restoreFileCopy(nodeId);
      }
    }

    startNodes();
    awaitConsentState();
    FIVE_NODES.forEach(cluster::stopNode);
    startNodes();
    awaitConsentState();
    cluster.callAsync(2, ReplicatedGroup::forceResume).join();

    assertResumesAfterPowerCut(1);
  }

  @Test
  void copiesAndEmptyDisksTogetherNeedConsent() throws IOException {
    cluster.awaitVoters(FIVE_NODES);
    List.of(1, 2).forEach(cluster::stopNode);
    cluster.writeValues(10);
    List.of(3, 4, 5).forEach(cluster::stopNode);
    cluster.restoreFileCopy(3);
    cluster.restoreFileCopy(4);
    cluster.deleteDisk(5);

    startNodes();

    awaitConsentState();
  }

  @Test
  void twoCopiesLoseNothingAndNeedNoConsent() throws IOException {
    cluster.writeValues(10);
    FIVE_NODES.forEach(cluster::stopNode);
    cluster.restoreFileCopy(1);
    cluster.restoreFileCopy(2);

    startNodes();

    assertResumesAfterPowerCut(0);
  }

  @Test
  void copiesThatHaveRejoinedOneByOneNeedNoConsent() throws IOException {
    cluster.writeValues(10);
    for (int nodeId : List.of(1, 2, 3)) {
      cluster.awaitVoters(FIVE_NODES);
      cluster.stopNode(nodeId);
      cluster.restoreFileCopy(nodeId);
      cluster.startNode(nodeId, false);
    }

    assertResumesAfterPowerCut(0);
  }

  private void assertResumesAfterPowerCut(int expectedForcedResumeCount) {
    cluster.awaitVoters(FIVE_NODES);
    cluster.assertConsistent(FIVE_NODES);
    FIVE_NODES.forEach(cluster::stopNode);

    startNodes();

    cluster.assertConsistent(FIVE_NODES);
    long term = cluster.callLeader(group -> completedFuture(group.getLeadership().term()));
    assertThat(Terms.getForcedResumeCount(term)).isEqualTo(expectedForcedResumeCount);
  }

  private void startNodes() {
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
  }

  private void awaitConsentState() {
    awaitWithTimeout()
        .during(Duration.ofSeconds(2))
        .failFast("resumed without consent", () -> !cluster.listLeaders().isEmpty())
        .until(() -> cluster.getStatus(1).state() == GroupStatus.State.AWAITING_CONSENT);
  }
}

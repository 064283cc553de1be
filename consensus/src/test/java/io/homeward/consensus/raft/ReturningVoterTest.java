package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.GroupStatus;
import io.homeward.consensus.GroupStatus.State;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.Terms;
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

/** Invariant I8: a replica whose disk may be old neither votes nor answers until it is current. */
class ReturningVoterTest {
  /** Several election timeouts. */
  private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(2);

  private RaftTestCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new RaftTestCluster(directory);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest(name = "isDiskEmpty={0}")
  @ValueSource(booleans = {true, false})
  void returningVoterAndTwoLaggingVotersElectNobody(boolean isDiskEmpty) throws IOException {
    cluster.createGroup();
    cluster.stopNode(3);
    cluster.backUpDisk(3);
    cluster.startNode(3, true);
    cluster.writeValues(10);
    cluster.awaitVoters(FIVE_NODES);

    cluster.isolate(4, 5);
    cluster.writeValues(100);
    cluster.stopNode(3);
    if (isDiskEmpty) {
      cluster.deleteDisk(3);
    } else {
      cluster.restoreDisk(3);
    }
    cluster.isolate(1, 2);
    cluster.startNode(3, true);
    assertNoLeader();

    cluster.isolate();
    cluster.awaitVoters(FIVE_NODES);
    cluster.assertConsistent(FIVE_NODES);
  }

  @Test
  void twoEmptyVotersCatchUpFromASnapshot() throws IOException {
    cluster.createGroup();
    for (int nodeId : List.of(1, 2)) {
      cluster.stopNode(nodeId);
      cluster.deleteDisk(nodeId);
    }
    // The second snapshot truncates the log, which has finished once the third exists.
    for (int round = 0; round < 3; round++) {
      List<List<Path>> before = List.of(listSnapshots(3), listSnapshots(4), listSnapshots(5));
      awaitWithTimeout()
          .until(
              () -> {
                cluster.writeValues(50);
                return List.of(3, 4, 5).stream()
                    .noneMatch(id -> before.contains(listSnapshots(id)));
              });
    }
    cluster.startNode(1, true);
    cluster.startNode(2, true);

    cluster.awaitVoters(FIVE_NODES);
    assertThat(listSnapshots(1)).isNotEmpty();
    cluster.assertConsistent(FIVE_NODES);

    FIVE_NODES.forEach(cluster::stopNode);
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, false));
    cluster.assertConsistent(FIVE_NODES);
  }

  @Test
  void resumesFromTheOnlyGoodLogOnceEveryVoterHasAnswered() throws IOException {
    cluster.createGroup();
    cluster.isolate(1, 2);
    cluster.writeValues(100);
    FIVE_NODES.forEach(cluster::stopNode);
    cluster.isolate();
    cluster.deleteDisk(4);
    cluster.deleteDisk(5);

    List.of(1, 2, 4, 5).forEach(nodeId -> cluster.startNode(nodeId, true));
    awaitAbsentVoters(1, List.of(3));
    assertNoLeader();

    cluster.startNode(3, true);
    cluster.awaitVoters(FIVE_NODES);
    cluster.assertConsistent(FIVE_NODES);
  }

  @Test
  void neverRecreatesAGroupThatHasExisted() {
    FIVE_NODES.forEach(nodeId -> cluster.startNode(nodeId, nodeId != 5));

    awaitAbsentVoters(1, List.of());
    assertNoLeader();
    assertThatThrownBy(cluster.callAsync(1, ReplicatedGroup::forceResume)::join)
        .hasMessageContaining("no replica that answered has a log");
  }

  @Test
  void recreatesAGroupOnlyWithConsentAndAllItsVoters() throws IOException {
    cluster.createGroup();
    var lost = cluster.callLeader(group -> group.propose(StringValue.of("lost")));
    long lostTerm = Terms.getTermAfterForcedResume(lost.term());
    cluster.witnessCommit(
        new EntryContext(lostTerm, lost.index(), lost.stampMillis(), lost.epochMillis()));
    FIVE_NODES.forEach(cluster::stopNode);
    cluster.forgetWrites(1);
    cluster.backUpDisk(5);
    for (int nodeId : FIVE_NODES) {
      cluster.deleteDisk(nodeId);
    }

    List.of(1, 2, 3, 4).forEach(nodeId -> cluster.startNode(nodeId, false));
    awaitAbsentVoters(1, List.of(5));
    assertThatThrownBy(cluster.callAsync(1, ReplicatedGroup::forceResumeOrRecreate)::join)
        .hasMessageContaining("no replica that answered has a log");
    cluster.startNode(5, false);
    awaitAbsentVoters(1, List.of());
    awaitWithTimeout()
        .ignoreExceptions()
        .until(() -> cluster.callAsync(1, ReplicatedGroup::forceResumeOrRecreate).join() == null);

    int leader = cluster.awaitVoters(FIVE_NODES);
    assertThat(cluster.getStatus(leader).leadership().term())
        .isGreaterThanOrEqualTo(Terms.getTermAfterForcedResume(lostTerm));
    cluster.stopNode(5);
    cluster.restoreDisk(5);
    cluster.startNode(5, false);
    cluster.awaitVoters(FIVE_NODES);
    cluster.assertConsistent(FIVE_NODES);
    assertThat(cluster.listLocalValues(5)).doesNotContain("lost");
  }

  @Test
  void forcedResumeDiscardsWhatOnlyAbsentVotersHold() throws IOException {
    cluster.createGroup();
    cluster.assertConsistent(FIVE_NODES);
    cluster.isolate(1, 2);
    cluster.writeValues(10);
    cluster.forgetWrites(10);
    FIVE_NODES.forEach(cluster::stopNode);
    cluster.isolate();
    cluster.deleteDisk(3);

    cluster.startNode(1, false);
    cluster.startNode(2, false);
    awaitAbsentVoters(1, List.of(3, 4, 5));
    assertThatThrownBy(cluster.callAsync(1, ReplicatedGroup::forceResume)::join)
        .hasMessageContaining("nodeIds=[3, 4, 5]");

    cluster.startNode(3, false);
    awaitAbsentVoters(1, List.of(4, 5));
    awaitWithTimeout()
        .ignoreExceptions()
        .until(() -> cluster.callAsync(1, ReplicatedGroup::forceResume).join() == null);
    var context =
        cluster.callLeader(group -> group.propose(StringValue.of("" + System.nanoTime())));
    assertThat(context.getForcedResumeCount()).isPositive();

    cluster.startNode(4, false);
    cluster.startNode(5, false);
    cluster.awaitVoters(FIVE_NODES);
    cluster.assertConsistent(FIVE_NODES);
  }

  private void assertNoLeader() {
    awaitWithTimeout().until(() -> cluster.listLeaders().isEmpty());
    awaitWithTimeout()
        .during(OBSERVATION_DURATION)
        .failFast(() -> !cluster.listLeaders().isEmpty())
        .until(() -> true);
  }

  private void awaitAbsentVoters(int nodeId, List<Integer> expected) {
    awaitWithTimeout()
        .until(
            () -> {
              GroupStatus status = cluster.getStatus(nodeId);
              return status.state() == State.AWAITING_VOTERS
                  && status.unavailableNodeIds().equals(expected);
            });
  }

  /** Returns the names of the complete snapshots, each behind its node's directory. */
  private List<Path> listSnapshots(int nodeId) {
    try (var children = Files.list(cluster.getDirectory(nodeId).resolve("group-7/snapshots"))) {
      return children.filter(child -> !child.endsWith("temp")).toList();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}

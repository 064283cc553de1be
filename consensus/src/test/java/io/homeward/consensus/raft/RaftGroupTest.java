package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.StringValue;
import io.homeward.common.Futures;
import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.GroupStatus.State;
import io.homeward.consensus.ReplicatedGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftGroupTest {
  private RaftTestCluster cluster;
  private int leader;

  @BeforeEach
  void createGroup(@TempDir Path directory) {
    cluster = new RaftTestCluster(directory);
    leader = cluster.createGroup();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void packsConcurrentCommandsIntoOneEntryAndKeepsThemAcrossAFailover() {
    List<EntryContext> contexts =
        cluster.callLeader(
            group -> {
              String prefix = System.nanoTime() + "-";
              return Futures.collectAll(
                  IntStream.range(0, 100)
                      .mapToObj(i -> group.propose(StringValue.of(prefix + i)))
                      .toList());
            });
    assertThat(contexts).containsOnly(contexts.getFirst());

    cluster.writeValues(1000);
    cluster.stopNode(leader);
    cluster.assertConsistent(FIVE_NODES.stream().filter(id -> id != leader).toList());
  }

  @Test
  void givesEachCostlyCommandAnEntryAndRefusesOnlyTheirExcess() {
    for (int round = 0; round < 2; round++) {
      List<CompletableFuture<EntryContext>> results =
          cluster.callLeader(
              group -> {
                List<CompletableFuture<EntryContext>> proposals =
                    Stream.of("costly-a", "costly-b", "costly-c", "cheap")
                        .map(name -> group.propose(StringValue.of(name + System.nanoTime())))
                        .toList();
                return CompletableFuture.allOf(proposals.get(0), proposals.get(1), proposals.get(3))
                    .thenApply(_ -> proposals);
              });

      assertThat(results.get(1).join().index()).isGreaterThan(results.get(0).join().index());
      assertThat(results.get(2).exceptionNow())
          .isInstanceOfSatisfying(
              ConsensusException.class,
              e -> assertThat(e.getReason()).isEqualTo(ConsensusException.Reason.OVERLOADED));
    }
  }

  @Test
  void pausedLeaderGivesNoStaleRead() {
    var isPaused = new CompletableFuture<Void>();
    var isResumed = new CompletableFuture<Void>();
    CompletableFuture<List<String>> read =
        cluster.callAsync(
            leader,
            group -> {
              isPaused.complete(null);
              isResumed.join();
              // No event has been processed, so the replica still believes that it leads.
              return group.read(ListStateMachine::listValues);
            });
    isPaused.join();
    try {
      cluster.isolate(leader);
      cluster.writeValues(1);
      cluster.isolate();
    } finally {
      isResumed.complete(null);
    }

    assertThatThrownBy(read::join).hasCauseInstanceOf(ConsensusException.class);
    cluster.assertConsistent(FIVE_NODES);
  }

  @Test
  void leaderOfAMinorityNeitherCommitsNorReads() {
    cluster.isolate(leader, leader % 5 + 1);
    var write = cluster.callAsync(leader, group -> group.propose(StringValue.of("minority")));
    var read = cluster.callAsync(leader, group -> group.read(ListStateMachine::listValues));

    assertThatThrownBy(write::join).hasCauseInstanceOf(ConsensusException.class);
    assertThatThrownBy(read::join).hasCauseInstanceOf(ConsensusException.class);
    cluster.writeValues(1);
    cluster.isolate();
    cluster.assertConsistent(FIVE_NODES);
    assertThat(cluster.listLocalValues(leader)).doesNotContain("minority");
  }

  @Test
  void replacesADeadVoterAndTheLeaderWithNewNodes() throws IOException {
    int dead = leader % 5 + 1;
    cluster.stopNode(dead);
    List<Integer> expected =
        IntStream.rangeClosed(1, 7).filter(id -> id != dead && id != leader).boxed().toList();
    cluster.startNode(6, false);
    cluster.startNode(7, false);
    cluster.callLeader(group -> group.setVoters(expected));
    cluster.writeValues(100);

    cluster.awaitVoters(expected);
    cluster.assertConsistent(expected);
    cluster.callAsync(leader, ReplicatedGroup::destroy).join();
    try (var children = Files.list(cluster.getDirectory(leader))) {
      assertThat(children.map(child -> child.getFileName().toString()))
          .filteredOn(name -> !name.startsWith("marker-"))
          .containsExactlyInAnyOrder("log", "spare");
    }
  }

  @Test
  void keepsItsLeaderWhileClientWorkBlocksTheOtherLoops() {
    long term = cluster.getStatus(cluster.awaitLeader()).leadership().term();
    cluster.startWrites(100);

    cluster.occupyLoops(() -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3)));

    cluster.assertConsistent(FIVE_NODES);
    assertThat(cluster.getStatus(cluster.awaitLeader()).leadership().term()).isEqualTo(term);
  }

  @Test
  void doesNotAwaitTheElectionTimeoutOfALeaderWhoseSocketsHaveClosed() {
    List<Integer> followers = FIVE_NODES.stream().filter(id -> id != leader).toList();
    setMinElectionTimeout(FIVE_NODES, Duration.ofHours(1));
    awaitWithTimeout()
        .until(() -> followers.stream().allMatch(id -> cluster.isConnected(id, leader)));

    cluster.stopNode(leader);

    // Only the first voter has its turn before the test's timeout.
    awaitWithTimeout()
        .until(() -> cluster.getStatus(followers.getFirst()).leadership().leaderNodeId() != leader);
    setMinElectionTimeout(followers, Duration.ZERO);
    cluster.writeValues(1);
    cluster.assertConsistent(followers);
  }

  private void setMinElectionTimeout(List<Integer> nodeIds, Duration timeout) {
    for (int nodeId : nodeIds) {
      cluster
          .callAsync(
              nodeId,
              group -> {
                group.setMinElectionTimeout(timeout);
                return CompletableFuture.completedFuture(true);
              })
          .join();
    }
  }

  @Test
  void transfersItsLeadership() {
    int successor = leader % 5 + 1;
    awaitWithTimeout()
        .until(
            () -> {
              cluster.callLeader(group -> group.transferLeadership(successor));
              return cluster.awaitLeader() == successor;
            });
    cluster.assertConsistent(FIVE_NODES);
  }

  @Test
  void acknowledgesNothingThatAMajorityFailedToWrite() throws IOException {
    List<Integer> damaged = FIVE_NODES.stream().filter(id -> id != leader).limit(3).toList();
    List<Path> obstacles = new ArrayList<>();
    for (int nodeId : damaged) {
      // The log cannot create its next file, whichever number that has.
      for (int number = 1; number < 100; number++) {
        Path file = cluster.getDirectory(nodeId).resolve("log/%06d.log".formatted(number));
        if (!Files.exists(file)) {
          obstacles.add(Files.createDirectory(file));
        }
      }
      // Nor can it reopen, which would skip those numbers and end the fault.
      Path lockFile = cluster.getDirectory(nodeId).resolve("log/LOCK");
      Files.delete(lockFile);
      obstacles.add(Files.createDirectory(lockFile));
    }
    // Each of these commands fills a log file.
    String padding = "x".repeat(5 << 20);
    awaitWithTimeout()
        .until(
            () -> {
              cluster
                  .listLeaders()
                  .forEach(id -> proposeAndWait(id, StringValue.of(System.nanoTime() + padding)));
              return damaged.stream().allMatch(this::hasDiskFault);
            });

    for (int nodeId : FIVE_NODES) {
      assertThat(proposeAndWait(nodeId, StringValue.of("late"))).isFalse();
    }
    for (int nodeId : damaged) {
      assertThat(hasDiskFault(nodeId)).isTrue();
      assertThat(cluster.getStatus(nodeId).state()).isNotIn(State.LEADER, State.FOLLOWER);
      assertThat(isDiskUnusable(nodeId)).isTrue();
    }

    for (Path obstacle : obstacles) {
      Files.deleteIfExists(obstacle);
    }
    cluster.awaitVoters(FIVE_NODES);
    cluster.assertConsistent(FIVE_NODES);
    assertThat(damaged).noneMatch(this::isDiskUnusable);
  }

  private boolean isDiskUnusable(int nodeId) {
    return cluster
        .callAsync(nodeId, group -> CompletableFuture.completedFuture(group.isDiskUnusable()))
        .join();
  }

  private boolean hasDiskFault(int nodeId) {
    return cluster
        .callAsync(nodeId, group -> CompletableFuture.completedFuture(group.findDiskFault()))
        .join()
        .isPresent();
  }

  private boolean proposeAndWait(int nodeId, StringValue value) {
    return cluster
        .callAsync(nodeId, group -> group.propose(value))
        .handle((_, failure) -> failure == null)
        .join();
  }
}

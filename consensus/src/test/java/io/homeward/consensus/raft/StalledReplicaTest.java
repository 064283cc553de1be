package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader that makes no progress is replaced, although its heartbeats could go on. */
class StalledReplicaTest {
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
  void aLeaderWhoseLogWriteBlocksIsReplaced() throws IOException, InterruptedException {
    List<Path> fifos = createFifosForNextLogFiles(leader);
    try {
      // This command fills a log file, so a later one opens the next one. After an election, its
      // own repetition is that later one, and never completes.
      cluster.callLeader(
          group -> group.propose(createValue(5 << 20)).completeOnTimeout(null, 20, SECONDS));
      awaitWithTimeout()
          .until(
              () -> {
                cluster.startWrites(1);
                return hasDiskFault();
              });

      awaitOtherLeader();
      cluster.writeValues(10);
    } finally {
      Fifos.deleteFifos(fifos);
    }

    cluster.awaitVoters(FIVE_NODES);
    cluster.assertConsistent(FIVE_NODES);
  }

  @Test
  void aLeaderWhoseEventLoopBlocksIsReplaced() {
    var released = new CompletableFuture<Void>();
    try {
      cluster.callAsync(leader, _ -> completedFuture(released.join()));

      awaitOtherLeader();
    } finally {
      released.complete(null);
    }

    cluster.awaitVoters(FIVE_NODES);
    cluster.assertConsistent(FIVE_NODES);
  }

  @Test
  void anElectionDoesNotBlockTheEventLoopOfAStalledFollower()
      throws IOException, InterruptedException {
    // An attempt shows nothing if the stall is detected before the new term arrives.
    for (int attemptIndex = 0; attemptIndex < 3; attemptIndex++) {
      int follower = cluster.awaitVoters(FIVE_NODES) % FIVE_NODES.size() + 1;
      int successor = follower % FIVE_NODES.size() + 1;
      List<Path> fifos = createFifosForNextLogFiles(follower);
      try {
        cluster.callLeader(
            group ->
                group
                    .propose(createValue(5 << 20))
                    .whenComplete((_, _) -> group.transferLeadership(successor))
                    .handle((_, _) -> true));
        Thread.sleep(Duration.ofSeconds(3));

        assertThat(cluster.callAsync(follower, _ -> completedFuture(true)))
            .as("a task on the event loop of the stalled follower")
            .succeedsWithin(Duration.ofSeconds(8));
      } finally {
        Fifos.deleteFifos(fifos);
      }
    }
  }

  /** Returns them in descending order, so that the one that blocks the log is the last. */
  private List<Path> createFifosForNextLogFiles(int nodeId)
      throws IOException, InterruptedException {
    List<Path> fifos =
        IntStream.iterate(99, number -> number - 1)
            .mapToObj(number -> "log/%06d.log".formatted(number))
            .map(cluster.getDirectory(nodeId)::resolve)
            .takeWhile(Files::notExists)
            .toList();
    Fifos.createFifos(fifos);
    return fifos;
  }

  private static StringValue createValue(int paddingBytes) {
    return StringValue.of(System.nanoTime() + "x".repeat(paddingBytes));
  }

  private boolean hasDiskFault() {
    return cluster
        .callAsync(leader, group -> completedFuture(group.findDiskFault()))
        .join()
        .isPresent();
  }

  private void awaitOtherLeader() {
    awaitWithTimeout().until(() -> cluster.listLeaders().stream().anyMatch(id -> id != leader));
  }
}

package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.StringValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    List<Path> fifos = createFifosForNextLogFiles();
    try {
      // This command fills a log file, so a later one opens the next one.
      cluster.callLeader(group -> group.propose(createValue(5 << 20)));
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

  /** Returns them in descending order, so that the one that blocks the log is the last. */
  private List<Path> createFifosForNextLogFiles() throws IOException, InterruptedException {
    List<Path> fifos =
        IntStream.iterate(99, number -> number - 1)
            .mapToObj(number -> "log/%06d.log".formatted(number))
            .map(cluster.getDirectory(leader)::resolve)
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

package io.homeward.consensus.raft;

import static io.homeward.consensus.disk.FileSearch.listFilesContaining;
import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EraseDeadlineTest {
  private static final String SECRET = "q8vnc04mzx7tkd1h";

  @Test
  void aReplacedValueLeavesEveryFileOfAnIdleGroup(@TempDir Path directory) throws IOException {
    try (var cluster = new RaftTestCluster(directory)) {
      cluster.createGroup();
      // Both commands share one entry, so a retry leaves no secret in the rows.
      cluster.callLeader(
          group ->
              CompletableFuture.allOf(
                  group.propose(StringValue.of(SECRET)),
                  group.propose(StringValue.of(ListStateMachine.REPLACE_LAST_VALUE))));
      assertThat(listFilesContaining(directory, SECRET)).isNotEmpty();

      for (int nodeId : FIVE_NODES) {
        cluster
            .callAsync(
                nodeId,
                group -> {
                  group.setEraseDeadline(Duration.ofSeconds(8));
                  return CompletableFuture.completedFuture(null);
                })
            .join();
      }

      awaitWithTimeout()
          .pollInterval(Duration.ofSeconds(1))
          .untilAsserted(() -> assertThat(listFilesContaining(directory, SECRET)).isEmpty());
      cluster.writeValues(1);
    }
  }

  @Test
  void noFileHasAReplacedValueOnceEveryReplicaReportsItsErasure(@TempDir Path directory)
      throws IOException {
    try (var cluster = new RaftTestCluster(directory)) {
      cluster.createGroup();
      cluster.callLeader(group -> group.propose(StringValue.of(SECRET)));
      eraseReplicas(cluster);
      assertThat(listFilesContaining(directory, SECRET))
          .anyMatch(file -> file.toString().contains("snapshots"));
      cluster.callLeader(
          group -> group.propose(StringValue.of(ListStateMachine.REPLACE_LAST_VALUE)));

      eraseReplicas(cluster);

      assertThat(listFilesContaining(directory, SECRET)).isEmpty();
      cluster.writeValues(1);
    }
  }

  private static void eraseReplicas(RaftTestCluster cluster) {
    long logIndex = cluster.callLeader(group -> group.read(_ -> group.getStatus().appliedIndex()));
    awaitWithTimeout()
        .until(
            () ->
                FIVE_NODES.stream()
                        .map(
                            nodeId ->
                                cluster
                                    .callAsync(
                                        nodeId,
                                        group -> {
                                          group.setEraseDeadline(Duration.ofDays(7));
                                          return CompletableFuture.completedFuture(
                                              group.requestErasure(logIndex));
                                        })
                                    .join())
                        .filter(erasure -> erasure.getErasedIndex() >= logIndex)
                        .count()
                    == FIVE_NODES.size());
  }
}

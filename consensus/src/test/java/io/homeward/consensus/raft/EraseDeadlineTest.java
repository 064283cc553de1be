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
}

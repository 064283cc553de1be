package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;

import io.homeward.consensus.GroupStatus;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnconfirmedClockTest {
  @Test
  void aReplicaBecomesAVoterOnlyOnceItsClockIsConfirmed(@TempDir Path directory) {
    try (var cluster = new RaftTestCluster(directory)) {
      cluster.createGroup();
      cluster.stopNode(5);
      cluster.getWallClock(5).requireReference();
      cluster.writeValues(1);

      cluster.startNode(5, false);

      awaitWithTimeout()
          .during(Duration.ofSeconds(3))
          .failFast("the replica has joined", () -> !cluster.getStatus(5).voterNodeIds().isEmpty())
          .until(() -> cluster.getStatus(5).state() != GroupStatus.State.FOLLOWER);
      cluster.getWallClock(5).setReference(System.currentTimeMillis());
      cluster.awaitVoters(FIVE_NODES);
    }
  }
}

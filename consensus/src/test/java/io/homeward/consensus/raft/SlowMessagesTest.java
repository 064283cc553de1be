package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.Leadership;
import io.homeward.consensus.Terms;
import io.homeward.protocol.consensus.RaftRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The responses to Raft messages take a large part of the election timeout, or longer. */
class SlowMessagesTest {
  private RaftTestCluster cluster;

  @BeforeEach
  void createGroup(@TempDir Path directory) {
    cluster = new RaftTestCluster(directory);
    cluster.createGroup();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void electsALeaderAlthoughVotesTakeLongerThanTheInitialTimeout() {
    int leader = cluster.awaitVoters(FIVE_NODES);
    long resumeNumber = Terms.getResumeNumber(cluster.getStatus(leader).leadership().term());
    cluster.delayResponses(RaftRequest.Kind.KIND_REQUEST_VOTE, Duration.ofMillis(1200));

    cluster.stopNode(leader);

    cluster.writeValues(1);
    long term = cluster.callLeader(group -> completedFuture(group.getLeadership().term()));
    assertThat(Terms.getResumeNumber(term)).isEqualTo(resumeNumber);
  }

  @Test
  void aLeaderStaysWhileItsStallsGrowBeyondTheElectionTimeout() throws InterruptedException {
    setMinElectionTimeout(Duration.ofSeconds(2));
    int leader = cluster.awaitVoters(FIVE_NODES);
    Leadership expected = cluster.getStatus(leader).leadership();

    for (int stallMillis : List.of(900, 900, 900, 2400)) {
      cluster.pauseMessages(leader, Duration.ofMillis(stallMillis));
      Thread.sleep(Duration.ofMillis(500));
    }

    cluster.writeValues(1);
    assertThat(cluster.getStatus(leader).leadership()).isEqualTo(expected);
  }

  @Test
  void anIdleLeaderStaysWhileHeartbeatsTakeOverHalfTheElectionTimeout() {
    setMinElectionTimeout(Duration.ofSeconds(4));
    int leader = cluster.awaitVoters(FIVE_NODES);
    Leadership expected = cluster.getStatus(leader).leadership();

    cluster.delayResponses(RaftRequest.Kind.KIND_APPEND_ENTRIES, Duration.ofMillis(2400));

    awaitWithTimeout()
        .during(Duration.ofSeconds(12))
        .failFast(
            "the leader stepped down",
            () -> !cluster.getStatus(leader).leadership().equals(expected))
        .until(() -> cluster.listLeaders().equals(List.of(leader)));
  }

  private void setMinElectionTimeout(Duration timeout) {
    for (int nodeId : FIVE_NODES) {
      cluster
          .callAsync(
              nodeId,
              group -> {
                group.setMinElectionTimeout(timeout);
                return completedFuture(true);
              })
          .join();
    }
  }
}

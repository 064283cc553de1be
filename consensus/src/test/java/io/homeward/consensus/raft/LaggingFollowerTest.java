package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.StringValue;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower receives entries faster than it applies them. */
class LaggingFollowerTest {
  private final AtomicInteger valueCount = new AtomicInteger();

  @Test
  void isReportedUntilItHasCaughtUp(@TempDir Path directory) {
    try (var cluster = new RaftTestCluster(directory)) {
      cluster.createGroup();
      int follower = cluster.awaitVoters(FIVE_NODES) % FIVE_NODES.size() + 1;

      awaitWithTimeout().until(() -> isLaggingDuringPause(cluster, follower));

      awaitWithTimeout()
          .until(() -> cluster.getStatus(cluster.awaitLeader()).laggingNodeIds().isEmpty());
      cluster.assertConsistent(FIVE_NODES);
    }
  }

  /** The pause is shorter than a stall, which would cut the follower off. */
  private boolean isLaggingDuringPause(RaftTestCluster cluster, int follower) {
    int leader = cluster.awaitLeader();
    CompletableFuture<Boolean> pause =
        cluster.callAsync(
            follower,
            _ -> {
              Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5));
              return completedFuture(true);
            });
    while (!pause.isDone()) {
      if (cluster.getStatus(leader).laggingNodeIds().contains(follower)) {
        return true;
      }
      var value = StringValue.of(valueCount.incrementAndGet() + "x".repeat(100_000));
      cluster.callAsync(leader, group -> group.propose(value)).handle((_, _) -> true).join();
    }
    return false;
  }
}

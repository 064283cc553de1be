package io.homeward.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.ReplicatedGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads that a log entry confirms in place of a round of heartbeats. */
class BusyGroupReadTest {
  private RaftTestCluster cluster;

  @BeforeEach
  void createGroup(@TempDir Path directory) {
    cluster = new RaftTestCluster(directory, Duration.ofMillis(400));
    cluster.createGroup();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** A commit that outlasts the batch interval leaves the group idle, hence the repetition. */
  @Test
  void readFollowsAnEntryThatIsProposedAfterIt() {
    RaftTestCluster.awaitWithTimeout()
        .until(
            () ->
                cluster.callLeader(
                    group ->
                        proposeMany(group)
                            .thenCompose(
                                entry ->
                                    group.read(
                                        _ -> group.getStatus().appliedIndex() > entry.index()))));
  }

  @Test
  void pausedLeaderGivesNoStaleRead() {
    int leader = cluster.awaitLeader();
    var isPaused = new CompletableFuture<Void>();
    var isResumed = new CompletableFuture<Void>();
    CompletableFuture<List<String>> read =
        cluster.callAsync(
            leader,
            group ->
                proposeMany(group)
                    .thenCompose(
                        _ -> {
                          var values = group.read(ListStateMachine::listValues);
                          isPaused.complete(null);
                          isResumed.join();
                          return values;
                        }));
    assertThat(isPaused).succeedsWithin(Duration.ofMinutes(1));
    try {
      cluster.isolate(leader);
      cluster.writeValues(1);
      cluster.isolate();
    } finally {
      isResumed.complete(null);
    }

    assertThatThrownBy(read::join).hasCauseInstanceOf(ConsensusException.class);
  }

  private static CompletableFuture<EntryContext> proposeMany(
      ReplicatedGroup<StringValue, EntryContext> group) {
    return Stream.generate(() -> group.propose(StringValue.of(UUID.randomUUID().toString())))
        .limit(1000)
        .toList()
        .getLast();
  }
}

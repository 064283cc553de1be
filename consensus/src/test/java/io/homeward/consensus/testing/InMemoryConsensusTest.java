package io.homeward.consensus.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.Terms;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The model must fail as Raft does, or the simulation would miss the races around a leader. */
class InMemoryConsensusTest {
  private static final int GROUP_ID = 1;
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3, 4, 5);
  private static final StringValue COMMAND = StringValue.of("command");

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final Set<Integer> isolatedNodeIds = new HashSet<>();
  private final InMemoryConsensus consensus =
      new InMemoryConsensus(
          scheduler,
          (source, target) -> isolatedNodeIds.contains(source) == isolatedNodeIds.contains(target));
  private final Map<Integer, ReplicatedGroup<StringValue, EntryContext>> groups = new HashMap<>();

  @BeforeEach
  void startGroup() {
    NODE_IDS.forEach(this::startNode);
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(groups.get(1).getLeadership().isLeader()).isTrue();
  }

  @Test
  void isolatedLeaderCommitsAndReadsNothingButStillBelievesThatItLeads() {
    isolatedNodeIds.addAll(List.of(1, 2));
    CompletableFuture<EntryContext> write = groups.get(1).propose(COMMAND);
    CompletableFuture<Boolean> read = groups.get(1).read(_ -> true);

    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(groups.get(1).getLeadership().isLeader()).isTrue();
    assertThat(List.of(write, read)).noneMatch(CompletableFuture::isDone);
    assertThat(scheduler.await(groups.get(3).propose(COMMAND)).index()).isEqualTo(1);

    scheduler.runFor(Duration.ofSeconds(3));

    assertThat(groups.get(1).getLeadership().isLeader()).isFalse();
    assertThat(List.of(write, read)).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void deposedLeaderLearnsOfItLate() {
    consensus.electLeader(GROUP_ID, 2);
    scheduler.runFor(Duration.ofMillis(100));

    assertThat(groups.get(1).getLeadership().isLeader()).isTrue();
    CompletableFuture<EntryContext> write = groups.get(1).propose(COMMAND);
    assertThat(write).isNotDone();

    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(write).isCompletedExceptionally();
    assertThat(consensus.getCommitCount(GROUP_ID)).isZero();
  }

  @Test
  void groupThatLosesItsMajorityResumesOnceAllVotersRun() {
    List.of(3, 4, 5).forEach(consensus::stopNode);
    List.of(3, 4).forEach(this::startNode);
    scheduler.runFor(Duration.ofSeconds(5));
    assertThat(groups.values()).noneMatch(group -> group.getLeadership().isLeader());

    startNode(5);
    scheduler.runFor(Duration.ofSeconds(1));

    long term = scheduler.await(groups.get(1).propose(COMMAND)).term();
    assertThat(Terms.getResumeNumber(term)).isEqualTo(1);
  }

  private void startNode(int nodeId) {
    var options = new GroupOptions(GROUP_ID, NODE_IDS, true);
    groups.put(nodeId, consensus.createHost(nodeId).openGroup(options, scheduler, new EntryEcho()));
  }

  private static final class EntryEcho implements StateMachine<StringValue, EntryContext> {
    @Override
    public Parser<StringValue> getCommandParser() {
      return StringValue.parser();
    }

    @Override
    public EntryContext applyCommand(
        KeyValueBatch batch, EntryContext context, StringValue command) {
      return context;
    }
  }
}

package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import com.google.protobuf.Duration;
import com.google.protobuf.Int64Value;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.store.KeyValueBatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link Duration} stands for a newer release's {@link Int64Value}: it has a second field. */
class NewerCommandTest {
  private final LoopbackNetwork network = new LoopbackNetwork();
  private final List<LoopbackNetwork.Node> processes = new ArrayList<>();
  private final Map<Integer, Throwable> fatalErrors = new ConcurrentHashMap<>();
  @TempDir private Path directory;

  private record Replica<C extends MessageLite>(
      Scheduler scheduler, ReplicatedGroup<C, C> group, List<C> appliedCommands) {
    CompletableFuture<C> propose(C command) {
      return Futures.startOn(scheduler, () -> group.propose(command));
    }
  }

  private record Recorder<C extends MessageLite>(Parser<C> getCommandParser, List<C> commands)
      implements StateMachine<C, C> {
    @Override
    public C applyCommand(KeyValueBatch batch, EntryContext context, C command) {
      commands.add(command);
      return command;
    }
  }

  @AfterEach
  void stopNodes() {
    processes.forEach(network::stopNode);
  }

  @Test
  void olderReplicaStopsInsteadOfApplyingAnUnknownField() {
    List<Integer> voters = List.of(1, 2, 3);
    Replica<Duration> newer = startReplica(1, voters, Duration.parser());
    Replica<Duration> otherNewer = startReplica(2, voters, Duration.parser());
    Replica<Int64Value> older = startReplica(3, voters, Int64Value.parser());
    List<Replica<Duration>> newerReplicas = List.of(newer, otherNewer);
    awaitWithTimeout()
        .until(
            () -> {
              Futures.startOn(older.scheduler(), () -> older.group().transferLeadership(1));
              newerReplicas.forEach(
                  each -> each.propose(Duration.newBuilder().setSeconds(1).build()));
              return !older.appliedCommands().isEmpty();
            });
    assertThat(fatalErrors).isEmpty();

    Duration newerCommand = Duration.newBuilder().setSeconds(2).setNanos(5).build();
    awaitWithTimeout()
        .until(
            () -> {
              Futures.startOn(older.scheduler(), () -> older.group().transferLeadership(1));
              newerReplicas.forEach(each -> each.propose(newerCommand));
              return !fatalErrors.isEmpty() || older.appliedCommands().getLast().getValue() == 2;
            });

    assertThat(older.appliedCommands()).containsOnly(Int64Value.of(1));
    assertThat(fatalErrors).containsOnlyKeys(3);
    assertThat(Throwables.getStackTraceAsString(fatalErrors.get(3)))
        .contains("field number=2 of google.protobuf.Int64Value");
  }

  @Test
  void leaderRefusesToLogAnUnknownField() {
    Replica<Int64Value> leader = startReplica(1, List.of(1), Int64Value.parser());
    awaitWithTimeout()
        .ignoreExceptions()
        .until(() -> leader.propose(Int64Value.of(1)).join() != null);
    Int64Value newerCommand =
        Int64Value.newBuilder().setUnknownFields(MessageSchemaTest.createField(2)).build();

    assertThatThrownBy(leader.propose(newerCommand)::join).hasMessageContaining("field number=2");

    leader.propose(Int64Value.of(1)).join();
    assertThat(leader.appliedCommands()).containsOnly(Int64Value.of(1));
    assertThat(fatalErrors).isEmpty();
  }

  private <C extends MessageLite> Replica<C> startReplica(
      int nodeId, List<Integer> voters, Parser<C> parser) {
    LoopbackNetwork.Node process =
        network.startNode(
            nodeId,
            directory.resolve("node" + nodeId),
            ConsensusSettings.DEFAULTS,
            failure -> fatalErrors.put(nodeId, failure));
    processes.add(process);
    var recorder = new Recorder<>(parser, new CopyOnWriteArrayList<C>());
    Scheduler scheduler = process.loops().getScheduler(0);
    return new Replica<>(
        scheduler,
        process.host().openGroup(new GroupOptions(7, voters, true), scheduler, recorder),
        recorder.commands());
  }
}

package io.homeward.consensus.testing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.ConsensusException.Reason;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.GroupStatus;
import io.homeward.consensus.LeaderClock;
import io.homeward.consensus.Leadership;
import io.homeward.consensus.LeadershipTracker;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.KeyValueStore;
import io.homeward.protocol.consensus.LogPosition;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** One replica of {@link InMemoryConsensus}. */
final class InMemoryReplica<C extends MessageLite, R> implements ReplicatedGroup<C, R> {
  private static final Duration HEARTBEAT_ROUND_TRIP = Duration.ofMillis(1);

  private final int nodeId;
  private final InMemoryLog log;
  private final Scheduler scheduler;
  private final StateMachine<C, R> stateMachine;
  private final LeadershipTracker tracker;
  private final KeyValueStore store = new InMemoryKeyValueStore();
  private final Map<Long, CompletableFuture<R>> resultsByIndex = new TreeMap<>();
  private int appliedCount;
  private boolean isStopped;

  InMemoryReplica(
      int nodeId, InMemoryLog log, Scheduler scheduler, StateMachine<C, R> stateMachine) {
    this.nodeId = nodeId;
    this.log = log;
    this.scheduler = scheduler;
    this.stateMachine = stateMachine;
    tracker = new LeadershipTracker(scheduler);
    scheduler.execute(() -> stateMachine.reloadState(store));
  }

  void scheduleCatchUp() {
    scheduler.execute(this::catchUp);
  }

  void stop() {
    isStopped = true;
    scheduleCatchUp();
  }

  private void catchUp() {
    if (isStopped || log.getTerm() != getLeadership().term()) {
      tracker.clearLeader();
      List<CompletableFuture<R>> abandoned = List.copyOf(resultsByIndex.values());
      resultsByIndex.clear();
      var failure = new ConsensusException(Reason.OUTCOME_UNKNOWN, "The leader was deposed");
      abandoned.forEach(result -> result.completeExceptionally(failure));
    }
    while (!isStopped && appliedCount < log.getCommittedEntries().size()) {
      applyEntry(log.getCommittedEntries().get(appliedCount++));
    }
    if (!isStopped && (resultsByIndex.isEmpty() || log.getTerm() == getLeadership().term())) {
      int leaderNodeId = log.getLeaderNodeId();
      tracker.setLeadership(new Leadership(log.getTerm(), leaderNodeId, leaderNodeId == nodeId));
    }
  }

  private void applyEntry(InMemoryLog.Entry entry) {
    C command;
    try {
      command = stateMachine.getCommandParser().parseFrom(entry.command().toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
    KeyValueBatch batch = store.createBatch();
    R result = stateMachine.applyCommand(batch, entry.context(), command);
    store.write(batch);
    stateMachine.onApplied(store);
    if (entry.context().term() == getLeadership().term()) {
      CompletableFuture<R> future = resultsByIndex.remove(entry.context().index());
      if (future != null) {
        future.complete(result);
      }
    }
  }

  private boolean isTrueLeader() {
    return !isStopped && getLeadership().isLeader() && getLeadership().term() == log.getTerm();
  }

  @Override
  public CompletableFuture<R> propose(C command) {
    if (!isTrueLeader()) {
      return failedFuture(tracker.createNotLeaderError());
    }
    var result = new CompletableFuture<R>();
    long index = log.append(readLeaderClock().orElseThrow(), scheduler.getEpochMillis(), command);
    resultsByIndex.put(index, result);
    return result;
  }

  @Override
  public <T> CompletableFuture<T> read(Function<KeyValueReader, T> query) {
    return Futures.sleep(scheduler, HEARTBEAT_ROUND_TRIP)
        .thenApply(
            _ -> {
              if (!isTrueLeader()) {
                throw tracker.createNotLeaderError();
              }
              return query.apply(store);
            });
  }

  @Override
  public <T> CompletableFuture<T> readInBackground(
      ReadSize size, Function<KeyValueReader, T> query) {
    return read(query);
  }

  @Override
  public KeyValueReader getLocalState() {
    return store;
  }

  @Override
  public Leadership getLeadership() {
    return tracker.getLeadership();
  }

  @Override
  public Cancellable addLeadershipListener(Consumer<Leadership> listener) {
    return tracker.addListener(listener);
  }

  @Override
  public Optional<LeaderClock> readLeaderClock() {
    return tracker.readLeaderClock();
  }

  @Override
  public GroupStatus getStatus() {
    List<Integer> voters = log.getVoterNodeIds();
    GroupStatus.State state =
        voters.contains(nodeId) ? GroupStatus.State.FOLLOWER : GroupStatus.State.JOINING;
    return new GroupStatus(
        getLeadership().isLeader() ? GroupStatus.State.LEADER : state,
        getLeadership(),
        appliedCount,
        voters,
        voters,
        log.listStoppedVoterNodeIds());
  }

  @Override
  public CompletableFuture<Void> setVoters(List<Integer> nodeIds) {
    return runAsLeader(() -> log.setVoters(nodeIds));
  }

  @Override
  public void updateOptions(GroupOptions options) {
    // A replica is connected to its log, so it needs no hints.
  }

  @Override
  public void setCommitWitness(Supplier<CompletableFuture<LogPosition>> findWitnessedCommit) {
    // The log loses commits only when a test says so, which stands for the consent.
  }

  @Override
  public CompletableFuture<Void> transferLeadership(int targetNodeId) {
    if (!log.getVoterNodeIds().contains(targetNodeId)
        || log.listStoppedVoterNodeIds().contains(targetNodeId)) {
      return failedFuture(
          new ConsensusException(Reason.REFUSED, "nodeId=" + targetNodeId + " is no live voter"));
    }
    return runAsLeader(() -> log.electLeader(targetNodeId));
  }

  @Override
  public CompletableFuture<Void> forceResume() {
    log.setAvailable(true);
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> close() {
    if (!isStopped) {
      log.removeReplica(nodeId);
    }
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> destroy() {
    return close();
  }

  private CompletableFuture<Void> runAsLeader(Runnable action) {
    if (!isTrueLeader()) {
      return failedFuture(tracker.createNotLeaderError());
    }
    action.run();
    return completedFuture(null);
  }
}

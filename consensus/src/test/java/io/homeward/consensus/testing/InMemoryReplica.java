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
import io.homeward.consensus.WitnessReport;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.KeyValueStore;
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
import java.util.function.UnaryOperator;

/** One replica of {@link InMemoryConsensus}. */
final class InMemoryReplica<C extends MessageLite, R> implements ReplicatedGroup<C, R> {
  private static final Duration HEARTBEAT_ROUND_TRIP = Duration.ofMillis(1);
  private static final Duration HEARTBEAT_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration FOLLOWER_TIMEOUT = Duration.ofMillis(500);

  /** Longer than an election, as under the backoff, so that two replicas believe that they lead. */
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);

  private final int nodeId;
  private final InMemoryLog log;
  private final Scheduler scheduler;
  private final StateMachine<C, R> stateMachine;
  private final UnaryOperator<MessageLite> commandRewriter;
  private final LeadershipTracker tracker;
  private final KeyValueStore store = new InMemoryKeyValueStore();
  private final Map<Long, CompletableFuture<R>> resultsByIndex = new TreeMap<>();
  private Duration silence = Duration.ZERO;
  private long lastVoidIndex;
  private int appliedCount;
  private boolean isStopped;

  InMemoryReplica(
      int nodeId,
      InMemoryLog log,
      Scheduler scheduler,
      StateMachine<C, R> stateMachine,
      UnaryOperator<MessageLite> commandRewriter) {
    this.commandRewriter = commandRewriter;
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

  /** Runs on the log's scheduler, every {@code interval}, even while this replica is paused. */
  void handleHeartbeat(Duration interval) {
    boolean isInformed = log.isInformed(nodeId, getLeadership());
    silence = isInformed ? Duration.ZERO : silence.plus(interval);
    boolean hasLeader = getLeadership().leaderNodeId() != Leadership.NO_LEADER;
    boolean isBehind =
        !hasLeader
            || getLeadership().term() != log.getTerm()
            || appliedCount < log.getCommittedEntries().size();
    if (isInformed ? isBehind : hasLeader && hasTimedOut()) {
      scheduleCatchUp();
    }
  }

  private boolean hasTimedOut() {
    return silence.compareTo(getLeadership().isLeader() ? LEADER_TIMEOUT : FOLLOWER_TIMEOUT) >= 0;
  }

  private void forgetLeader() {
    tracker.clearLeader();
    List<CompletableFuture<R>> abandoned = List.copyOf(resultsByIndex.values());
    resultsByIndex.clear();
    var failure = new ConsensusException(Reason.OUTCOME_UNKNOWN, "The leader was deposed");
    abandoned.forEach(result -> result.completeExceptionally(failure));
  }

  private void catchUp() {
    if (!isStopped && !log.isInformed(nodeId, getLeadership())) {
      if (hasTimedOut() && !isTrueLeader()) {
        forgetLeader();
      }
      return;
    }
    if (isStopped || log.getTerm() != getLeadership().term()) {
      forgetLeader();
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
    if (isStopped || !getLeadership().isLeader()) {
      return failedFuture(tracker.createNotLeaderError());
    }
    var result = new CompletableFuture<R>();
    // A deposed leader's command waits, under an index that no entry has, until it steps down.
    long index =
        isTrueLeader()
            ? log.append(
                readLeaderClock().orElseThrow(),
                scheduler.getEpochMillis(),
                commandRewriter.apply(command))
            : --lastVoidIndex;
    resultsByIndex.put(index, result);
    return result;
  }

  @Override
  public <T> CompletableFuture<T> read(Function<KeyValueReader, T> query) {
    return confirmLeadership(HEARTBEAT_ROUND_TRIP.plus(log.getQuorumRoundTrip(nodeId)))
        .thenApply(_ -> query.apply(store));
  }

  /** Waits until this replica has a quorum in the current term, or knows that it does not lead. */
  private CompletableFuture<Void> confirmLeadership(Duration delay) {
    return Futures.sleep(scheduler, delay)
        .thenCompose(
            _ -> {
              if (isStopped || !getLeadership().isLeader()) {
                throw tracker.createNotLeaderError();
              }
              return isTrueLeader() && log.hasQuorum(nodeId)
                  ? completedFuture(null)
                  : confirmLeadership(HEARTBEAT_RETRY_DELAY);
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
    List<Integer> voters = log.getVoters().getNodeIds();
    List<Integer> targets = log.getVoters().getTargetNodeIds();
    GroupStatus.State state =
        voters.contains(nodeId) ? GroupStatus.State.FOLLOWER : GroupStatus.State.JOINING;
    return new GroupStatus(
        getLeadership().isLeader() ? GroupStatus.State.LEADER : state,
        getLeadership(),
        appliedCount,
        voters,
        targets,
        targets.stream().filter(id -> !voters.contains(id) || !log.isRunning(id)).toList(),
        voters.stream().filter(log::isStalled).toList(),
        List.of(),
        /* rowBytes= */ 0,
        /* commandsPerSecond= */ 0);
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
  public long getSegmentId(long term) {
    return log.getSegmentId(term);
  }

  @Override
  public void setCommitWitness(Supplier<CompletableFuture<WitnessReport>> askWitnesses) {
    // The log loses commits only when a test says so, which stands for the consent.
  }

  @Override
  public CompletableFuture<Void> transferLeadership(int targetNodeId) {
    if (!log.getVoters().getNodeIds().contains(targetNodeId) || !log.isRunning(targetNodeId)) {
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
  public CompletableFuture<Boolean> confirmDeparture() {
    return completedFuture(
        log.getLeaderNodeId() != Leadership.NO_LEADER
            && log.hasQuorum(log.getLeaderNodeId())
            && !log.getVoters().getNodeIds().contains(nodeId)
            && !log.getVoters().getTargetNodeIds().contains(nodeId));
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
    if (!isTrueLeader() || !log.hasQuorum(nodeId)) {
      return failedFuture(tracker.createNotLeaderError());
    }
    action.run();
    return completedFuture(null);
  }
}

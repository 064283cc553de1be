package io.homeward.consensus.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.MessageLite;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.load.DecayingSum;
import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.GroupStatus;
import io.homeward.consensus.GroupStatus.State;
import io.homeward.consensus.LeaderClock;
import io.homeward.consensus.Leadership;
import io.homeward.consensus.LeadershipTracker;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.Terms;
import io.homeward.consensus.WitnessReport;
import io.homeward.consensus.disk.BufferedRows;
import io.homeward.consensus.disk.CachedRowReader;
import io.homeward.consensus.disk.DiskException;
import io.homeward.consensus.membership.GroupFinder;
import io.homeward.consensus.membership.GroupPeers;
import io.homeward.consensus.membership.LocalReplica;
import io.homeward.consensus.membership.ResumeConsent;
import io.homeward.consensus.membership.VoterState;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.consensus.AppliedState;
import io.homeward.protocol.consensus.DepartureResponse;
import io.homeward.protocol.consensus.JoinRequest;
import io.homeward.protocol.consensus.JoinResponse;
import io.homeward.protocol.consensus.Member;
import io.homeward.protocol.consensus.RaftRequest;
import io.homeward.protocol.consensus.RaftResponse;
import io.homeward.protocol.consensus.ReplicaReport;
import io.homeward.protocol.consensus.ResumeMark;
import io.homeward.protocol.consensus.ResumeRequest;
import io.homeward.protocol.consensus.ResumeResponse;
import io.homeward.protocol.erasure.ReplicaErasure;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link ReplicatedGroup} on JRaft. */
final class RaftGroup<C extends MessageLite, R> implements ReplicatedGroup<C, R>, LocalReplica {
  private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

  private final HostContext host;
  private final Scheduler scheduler;
  private final StateMachine<C, R> stateMachine;
  private final LeadershipTracker tracker;
  private final ReplicaSupervisor<C, R> supervisor;
  private final GroupFinder finder;
  private final Counter commandCounter;
  private final Counter electionCounter;
  private final Counter transferCounter;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final AtomicLong uncachedReadCount = new AtomicLong();
  private final DecayingSum recentCommands = new DecayingSum(Duration.ofMinutes(1));
  private GroupOptions options;
  private @Nullable Duration eraseDeadline;
  private Cancellable maintenance = () -> {};
  private volatile boolean isClosing;
  private boolean hasFailed;
  private long rowBytes;
  private double sampledCommandCount;

  RaftGroup(
      HostContext host,
      GroupOptions options,
      Scheduler scheduler,
      StateMachine<C, R> stateMachine,
      CompletableFuture<Void> predecessorClosed) {
    this.host = host;
    this.options = options;
    this.scheduler = scheduler;
    this.stateMachine = stateMachine;
    int groupId = options.groupId();
    tracker = new LeadershipTracker(scheduler);
    supervisor =
        new ReplicaSupervisor<>(
            host, groupId, scheduler, tracker, stateMachine, predecessorClosed, this::fail);
    finder =
        new GroupFinder(
            host.nodeId(), this, new GroupPeers(groupId, host.runtime().getRpcClient(), scheduler));
    commandCounter =
        registerCounter("homeward.consensus.commands", "Commands proposed to the replica");
    sampledCommandCount = commandCounter.count();
    electionCounter =
        registerCounter(
            "homeward.consensus.elections.won",
            "Times that the replica became the leader, also by a transfer");
    transferCounter =
        registerCounter(
            "homeward.consensus.leadership.transfers",
            "Times that the replica began to hand over its leadership");
  }

  private Counter registerCounter(String name, String description) {
    return Counter.builder(name)
        .description(description)
        .tag("group", "" + options.groupId())
        .register(host.meters());
  }

  private ReplicaLifecycle<C, R> getLifecycle() {
    return supervisor.getLifecycle();
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  /** Any thread may call it. */
  boolean isClosing() {
    return isClosing;
  }

  CompletableFuture<Void> getClosedFuture() {
    return closed;
  }

  /** Must be the first task that the group runs on its scheduler. */
  void start() {
    supervisor.start();
    if (!isClosing) {
      tracker.addListener(leadership -> electionCounter.increment(leadership.isLeader() ? 1 : 0));
      finder.start();
      maintenance = scheduler.scheduleRepeatedly(MAINTENANCE_INTERVAL, this::runMaintenance);
    }
  }

  private void runMaintenance() {
    supervisor.checkForStall();
    rowBytes = supervisor.getApplier().getStoreSizeBytes();
    recentCommands.add(commandCounter.count() - sampledCommandCount, scheduler.getNanoTime());
    sampledCommandCount = commandCounter.count();
    ReplicaInstance<C, R> instance = getLifecycle().findRunning();
    if (instance != null) {
      instance.runMaintenance();
      if (eraseDeadline != null && isVoter()) {
        instance.runErasure(eraseDeadline);
      }
    }
    // The entry that makes this identity a voter follows the leader's whole history.
    if (isVoter() && getLeadership().leaderNodeId() != Leadership.NO_LEADER) {
      supervisor.finishRecovery();
    }
    // Followers talk to each other only in an election, which must not wait for handshakes.
    for (int nodeId : getAppliedState().getTargetVoterNodeIdsList()) {
      host.runtime().keepConnected(nodeId);
    }
  }

  /** Runs on the thread that has read {@code request}. */
  CompletableFuture<RaftResponse> handleRaftRequest(RaftRequest request) {
    ReplicaInstance<C, R> instance = getLifecycle().findRunning();
    if (instance == null
        || instance.getNode().getMember().getInstanceId() != request.getTargetInstanceId()) {
      return failedFuture(
          new ConsensusException(
              ConsensusException.Reason.REFUSED, "The request's replica instance is not running"));
    }
    return instance.getNode().handleRequest(request);
  }

  CompletableFuture<ReplicaReport> handleInspect() {
    return getLifecycle().inspect().thenApply(this::completeReport);
  }

  CompletableFuture<ReplicaReport> handleFreeze() {
    return getLifecycle().freeze().thenApply(this::completeReport);
  }

  private ReplicaReport completeReport(ReplicaReport.Builder report) {
    return report.setMayCreate(options.mayCreate() && !supervisor.hasUnrepairedDamage()).build();
  }

  CompletableFuture<ResumeResponse> handleResume(ResumeRequest request) {
    return getLifecycle().resume(request).thenApply(_ -> ResumeResponse.getDefaultInstance());
  }

  CompletableFuture<JoinResponse> handleJoin(JoinRequest request) {
    // A deposed leader must not make a current replica erase itself.
    CompletableFuture<Boolean> divergence =
        hasDiverged(request) ? read(_ -> hasDiverged(request)) : completedFuture(false);
    return divergence.thenCompose(
        hasDiverged ->
            hasDiverged
                ? completedFuture(JoinResponse.newBuilder().setHasDiverged(true).build())
                : callAsLeader(leader -> completedFuture(leader.handleJoin(request))));
  }

  /** A joiner that lacks the last resume is only behind if its own resume and index are earlier. */
  private boolean hasDiverged(JoinRequest request) {
    if (request.getDivergedFromTerm() != 0) {
      // After any other term, the joiner has to compare its log with a new report.
      if (request.getDivergedFromTerm() != getLeadership().term()) {
        throw tracker.createNotLeaderError();
      }
      return true;
    }
    ResumeMark own = getLastResume();
    long resumeIndex = own.getIndex() != 0 ? own.getIndex() : getAppliedState().getAppliedIndex();
    return own.getId() != 0
        && request.getAppliedIndex() > 0
        && request.getLastResume().getId() != own.getId()
        && (Terms.getResumeNumber(request.getLastResume().getTerm())
                >= Terms.getResumeNumber(own.getTerm())
            || request.getAppliedIndex() >= resumeIndex);
  }

  CompletableFuture<DepartureResponse> handleDeparture(int nodeId) {
    return read(_ -> getStatus())
        .thenApply(
            status ->
                DepartureResponse.newBuilder()
                    .setIsConfirmed(
                        !status.voterNodeIds().contains(nodeId)
                            && !status.targetVoterNodeIds().contains(nodeId))
                    .build());
  }

  @Override
  public CompletableFuture<R> propose(C command) {
    commandCounter.increment();
    return callAsLeader(leader -> leader.getProposals().addCommand(command));
  }

  @Override
  public <T> CompletableFuture<T> read(Function<KeyValueReader, T> query) {
    return callAsLeader(leader -> leader.getReadBarrier().awaitConfirmation())
        .thenApply(_ -> query.apply(supervisor.getApplier().getRows()))
        .exceptionallyCompose(this::redirectAfterDiskFailure);
  }

  @Override
  public <T> CompletableFuture<T> readInBackground(
      ReadSize size, Function<KeyValueReader, T> query) {
    return callAsLeader(leader -> leader.getReadBarrier().awaitConfirmation())
        .thenCompose(_ -> runQuery(size, query))
        .exceptionallyCompose(this::redirectAfterDiskFailure);
  }

  /** A few cached rows take less time than the hand-over to another thread. */
  private <T> CompletableFuture<T> runQuery(ReadSize size, Function<KeyValueReader, T> query) {
    BufferedRows rows = supervisor.getApplier().getHealthyStore();
    Optional<CompletableFuture<T>> cachedResult =
        size == ReadSize.FEW_ROWS
            ? CachedRowReader.tryQuery(rows, reader -> completedFuture(query.apply(reader)))
            : Optional.empty();
    if (size == ReadSize.FEW_ROWS && cachedResult.isEmpty()) {
      uncachedReadCount.incrementAndGet();
    }
    return cachedResult.orElseGet(
        () ->
            Futures.completeOn(
                scheduler,
                rows.openSnapshot()
                    .thenCompose(snapshot -> host.readThreads().runQuery(snapshot, size, query))));
  }

  @Override
  public CompletableFuture<Void> prefetchRows(Supplier<List<byte[]>> keys) {
    // The check costs a read, which a small store would never regain.
    if (rowBytes <= host.settings().blockCacheBytes()
        || !(getLocalState() instanceof BufferedRows rows)) {
      return CompletableFuture.completedFuture(null);
    }
    List<byte[]> missingKeys = keys.get().stream().filter(key -> !rows.isCached(key)).toList();
    if (missingKeys.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    uncachedReadCount.incrementAndGet();
    CompletableFuture<Void> read =
        host.readThreads()
            .runQuery(
                rows.getStore().openSnapshot(),
                ReadSize.FEW_ROWS,
                snapshot -> {
                  missingKeys.forEach(snapshot::get);
                  return null;
                });
    return Futures.completeOn(scheduler, read.exceptionally(_ -> null));
  }

  /** This replica gives up its leadership, and the next leader can answer. */
  private <T> CompletableFuture<T> redirectAfterDiskFailure(Throwable failure) {
    return failedFuture(
        DiskException.find(failure).isPresent() ? tracker.createNotLeaderError() : failure);
  }

  @Override
  public Optional<String> findDiskFault() {
    return supervisor.findFault();
  }

  @Override
  public long pollUncachedReadCount() {
    return uncachedReadCount.getAndSet(0);
  }

  @Override
  public boolean isDiskUnusable() {
    return supervisor.isDiskUnusable();
  }

  @Override
  public CompletableFuture<Optional<String>> verifyFiles() {
    return supervisor.verifyFiles();
  }

  @Override
  public CompletableFuture<Void> setVoters(List<Integer> nodeIds) {
    List<Integer> sorted = new GroupOptions(options.groupId(), nodeIds, false).voterNodeIds();
    return callAsLeader(leader -> leader.getProposals().addTargetVoters(sorted));
  }

  @Override
  public CompletableFuture<Void> transferLeadership(int nodeId) {
    return callAsLeader(
        leader ->
            leader.getNode().listLiveVoters().stream()
                .filter(voter -> voter.getNodeId() == nodeId)
                .findFirst()
                .map(
                    voter ->
                        Futures.completeOn(scheduler, leader.getNode().transferLeadership(voter))
                            .thenRun(transferCounter::increment))
                .orElseGet(
                    () ->
                        failedFuture(
                            new ConsensusException(
                                ConsensusException.Reason.REFUSED,
                                "nodeId=" + nodeId + " is not a live voter"))));
  }

  private <T> CompletableFuture<T> callAsLeader(
      Function<ReplicaInstance<C, R>, CompletableFuture<T>> operation) {
    scheduler.checkOwnership("the replica");
    ReplicaInstance<C, R> instance = getLifecycle().findRunning();
    return instance != null && getLeadership().isLeader()
        ? operation.apply(instance)
        : failedFuture(tracker.createNotLeaderError());
  }

  @Override
  public CompletableFuture<Void> forceResume() {
    return finder.forceResume(ResumeConsent.LOST_COMMITS);
  }

  @Override
  public CompletableFuture<Void> forceResumeOrRecreate() {
    return finder.forceResume(ResumeConsent.LOST_LOG);
  }

  @Override
  public CompletableFuture<Boolean> confirmDeparture() {
    return finder.confirmDeparture();
  }

  @Override
  public KeyValueReader getLocalState() {
    scheduler.checkOwnership("the rows");
    return supervisor.getApplier().getRows();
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
    scheduler.checkOwnership("the replica");
    List<Integer> targetNodeIds = getAppliedState().getTargetVoterNodeIdsList();
    ReplicaInstance<C, R> instance = getLifecycle().findRunning();
    VoterState voterState = instance == null ? null : instance.findVoterState();
    State state = isVoter() ? State.FOLLOWER : State.JOINING;
    List<Integer> unavailableNodeIds = List.of();
    List<Integer> divergedNodeIds = List.of();
    if (hasFailed) {
      state = State.FAILED;
    } else if (voterState != null) {
      state = State.LEADER;
      unavailableNodeIds =
          targetNodeIds.stream().filter(id -> !voterState.isAvailable(id)).toList();
    } else if (getLeadership().leaderNodeId() == Leadership.NO_LEADER
        && finder.findAwaitedNodeIds().isPresent()) {
      state = finder.getAwaitingState();
      unavailableNodeIds = finder.findAwaitedNodeIds().orElseThrow();
      divergedNodeIds = finder.getDivergedNodeIds();
    }
    return new GroupStatus(
        state,
        getLeadership(),
        getAppliedState().getAppliedIndex(),
        listNodeIds(voterState == null ? listVoters() : voterState.listVoters()),
        targetNodeIds,
        unavailableNodeIds,
        instance == null ? List.of() : instance.getNode().listLaggingNodeIds(),
        divergedNodeIds,
        rowBytes,
        (long) recentCommands.getRate(scheduler.getNanoTime()));
  }

  private static List<Integer> listNodeIds(List<Member> members) {
    return members.stream().map(Member::getNodeId).distinct().sorted().toList();
  }

  @Override
  public void updateOptions(GroupOptions changed) {
    options = changed;
  }

  @Override
  public void setEraseDeadline(Duration deadline) {
    eraseDeadline = deadline;
  }

  @Override
  public ReplicaErasure requestErasure(long logIndex) {
    var erasure = ReplicaErasure.newBuilder().setAppliedIndex(getAppliedState().getAppliedIndex());
    ReplicaInstance<C, R> instance = getLifecycle().findRunning();
    if (instance != null) {
      ErasureCycle cycle = instance.getErasure();
      cycle.requestErasure(logIndex);
      erasure.setErasedIndex(cycle.getErasedIndex()).setIsWorking(cycle.isStepRunning());
    }
    return erasure.build();
  }

  @Override
  public void setMinElectionTimeout(Duration timeout) {
    supervisor.getBackoff().setMinTimeout(timeout);
    ReplicaInstance<C, R> running = getLifecycle().findRunning();
    if (running != null) {
      running.updateElectionTimeout();
    }
  }

  @Override
  public void setCommitWitness(Supplier<CompletableFuture<WitnessReport>> askWitnesses) {
    finder.setCommitWitness(askWitnesses);
  }

  @Override
  public long getSegmentId(long term) {
    return getLifecycle().getSegmentId(term);
  }

  @Override
  public GroupOptions getOptions() {
    return options;
  }

  @Override
  public AppliedState getAppliedState() {
    return supervisor.getApplier().getAppliedState();
  }

  @Override
  public Member getMember() {
    return Objects.requireNonNull(getLifecycle().findRunning()).getNode().getMember();
  }

  @Override
  public ResumeMark getLastResume() {
    return stateMachine.getLastResume();
  }

  @Override
  public CompletableFuture<Void> eraseDivergedHistory() {
    return getLifecycle().eraseDivergedHistory();
  }

  @Override
  public List<Member> listVoters() {
    ReplicaInstance<C, R> instance = getLifecycle().findRunning();
    return instance == null ? List.of() : instance.getNode().listVoters();
  }

  @Override
  public boolean isVoter() {
    ReplicaInstance<C, R> instance = getLifecycle().findRunning();
    return instance != null && listVoters().contains(instance.getNode().getMember());
  }

  @Override
  public CompletableFuture<Member> prepareToJoin(ReplicaReport leader) {
    return getLifecycle().prepareToJoin(leader);
  }

  @Override
  public CompletableFuture<Boolean> adoptLineage(ReplicaReport leader) {
    return getLifecycle().adoptLineage(leader);
  }

  @Override
  public CompletableFuture<Void> close() {
    return shutDown(false);
  }

  @Override
  public CompletableFuture<Void> destroy() {
    return shutDown(true);
  }

  private CompletableFuture<Void> shutDown(boolean shouldErase) {
    if (!isClosing) {
      isClosing = true;
      finder.close();
      maintenance.cancel();
      supervisor.close(shouldErase).whenComplete((_, failure) -> finishClosing(failure));
    }
    return closed.copy();
  }

  private void finishClosing(@Nullable Throwable failure) {
    if (failure != null) {
      LOG.warn("Group {} did not close cleanly", options.groupId(), failure);
    }
    closed.complete(null);
  }

  private void fail(Throwable failure) {
    if (!isClosing) {
      LOG.error("The replica of group {} has failed", options.groupId(), failure);
      hasFailed = true;
      close();
      host.onFatalError().accept(failure);
    }
  }
}

package io.homeward.consensus.raft;

import com.google.protobuf.MessageLite;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.Leadership;
import io.homeward.consensus.LeadershipTracker;
import io.homeward.consensus.Terms;
import io.homeward.consensus.disk.GroupDisk;
import io.homeward.consensus.jraft.RaftListener;
import io.homeward.consensus.jraft.RaftListener.CommittedEntry;
import io.homeward.consensus.jraft.RaftNode;
import io.homeward.consensus.membership.MembershipReconciler;
import io.homeward.consensus.membership.VoterState;
import io.homeward.protocol.consensus.JoinRequest;
import io.homeward.protocol.consensus.JoinResponse;
import io.homeward.protocol.consensus.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica while it runs under one identity. The {@link RaftListener} methods run on JRaft's
 * thread, and all others on the group's scheduler.
 */
final class ReplicaInstance<C extends MessageLite, R> implements RaftListener {
  /** The parts of a replica that outlive its replica instances. */
  record Context<C extends MessageLite, R>(
      HostContext host,
      int groupId,
      Scheduler scheduler,
      LeadershipTracker tracker,
      LogApplier<C, R> applier,
      ElectionBackoff backoff,
      StallDetector stallDetector,
      Consumer<Throwable> onFailure) {}

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaInstance.class);

  /** One split vote is ordinary, and a further term may be an election that is still running. */
  private static final int MAX_LEADERLESS_TERM_COUNT = 2;

  private final Context<C, R> context;
  private final Scheduler scheduler;
  private final GroupDisk disk;
  private final int forcedResumeCount;
  private final long resumeNumber;
  private final RaftNode node;
  private final ProposalQueue<C, R> proposals;
  private final ReadBarrier readBarrier;
  private final ErasureCycle erasure;
  private @Nullable MembershipReconciler reconciler;
  private final SnapshotPolicy snapshotPolicy;
  private long snapshotAppliedBytes;
  private long snapshotNanos;

  /** A later term without a leader counts as a timeout. */
  private long lastExpectedTerm;

  private boolean isTakingSnapshot;
  private boolean isStopped;

  /** {@code term} is any term of the history that the replica belongs to. */
  ReplicaInstance(Context<C, R> context, GroupDisk disk, Member member, long term) {
    this.context = context;
    this.disk = disk;
    scheduler = context.scheduler();
    snapshotNanos = scheduler.getNanoTime();
    snapshotPolicy = new SnapshotPolicy(context.host().settings().snapshotIntervalBytes());
    forcedResumeCount = Terms.getForcedResumeCount(term);
    resumeNumber = Terms.getResumeNumber(term);
    lastExpectedTerm = term + MAX_LEADERLESS_TERM_COUNT;
    node =
        new RaftNode(
            context.host().runtime(),
            context.groupId(),
            member,
            disk,
            this,
            context.host().meters());
    proposals =
        new ProposalQueue<>(
            scheduler,
            context.tracker(),
            node,
            context.host(),
            context.applier()::estimateRowCount);
    readBarrier =
        new ReadBarrier(
            scheduler, context.tracker(), node, context.host().settings().batchInterval());
    erasure = new ErasureCycle(context, node, proposals, disk.getLog());
  }

  RaftNode getNode() {
    return node;
  }

  ProposalQueue<C, R> getProposals() {
    return proposals;
  }

  ReadBarrier getReadBarrier() {
    return readBarrier;
  }

  ErasureCycle getErasure() {
    return erasure;
  }

  long getResumeNumber() {
    return resumeNumber;
  }

  /** Returns null unless this replica leads. */
  @Nullable VoterState findVoterState() {
    return reconciler == null ? null : reconciler.getVoterState();
  }

  JoinResponse handleJoin(JoinRequest request) {
    if (reconciler == null || request.getForcedResumeCount() != forcedResumeCount) {
      throw context.tracker().createNotLeaderError();
    }
    if (request.getAppliedIndex() == 0
        && !reconciler.hasLaggingJoiner()
        && snapshotPolicy.isDueBeforeCopy(getBytesSinceSnapshot(), getSnapshotAge())) {
      takeSnapshot();
      return JoinResponse.getDefaultInstance();
    }
    return reconciler.handleJoin(request);
  }

  /** Runs about once a second. */
  void runMaintenance() {
    if (reconciler != null) {
      // JRaft notices that a new voter has caught up only in the response to an append. It misses
      // a response that arrives before it starts to wait, and an idle group sends no other.
      if (reconciler.isAddingVoter()) {
        proposals.requestEntry();
      }
      reconciler.reconcile();
    }
    countFailedElections();
    context.backoff().decay(scheduler.getNanoTime());
    updateElectionTimeout();
    if (isSnapshotDue()) {
      takeSnapshot();
    }
  }

  /** JRaft reports only the loss of a leader, and not the timeout of a candidate. */
  private void countFailedElections() {
    long term = disk.getLog().getTerm();
    if (term > lastExpectedTerm) {
      lastExpectedTerm = term;
      recordTimeout();
    }
  }

  private void recordTimeout() {
    // A joiner hears nothing between two membership changes, which is no sign of overload.
    if (node.listVoters().contains(node.getMember())) {
      context.backoff().recordTimeout(scheduler.getNanoTime());
      updateElectionTimeout();
    }
  }

  void updateElectionTimeout() {
    if (!isStopped) {
      node.setElectionTimeout(context.backoff().getTimeout());
    }
  }

  /** Runs about once a second, while the replica is a voter. */
  void runErasure(Duration deadline) {
    if (maySnapshot() && (reconciler == null || !reconciler.hasLaggingJoiner())) {
      erasure.advance(deadline);
    }
  }

  /** A resumed candidate's configuration must reach a snapshot only through the log. */
  private boolean maySnapshot() {
    return !isStopped && context.tracker().getLeadership().leaderNodeId() != Leadership.NO_LEADER;
  }

  private void takeSnapshot() {
    if (!isTakingSnapshot) {
      isTakingSnapshot = true;
      long appliedBytes = context.applier().getAppliedBytes();
      Futures.completeOn(scheduler, node.takeSnapshot().thenCompose(_ -> freeLogIfSpaceIsShort()))
          .whenComplete(
              (_, failure) -> {
                isTakingSnapshot = false;
                snapshotNanos = scheduler.getNanoTime();
                snapshotAppliedBytes = failure == null ? appliedBytes : snapshotAppliedBytes;
              });
    }
  }

  private CompletableFuture<Void> freeLogIfSpaceIsShort() {
    return snapshotPolicy.isSpaceShort(context.host().spaceMonitor().getSpace())
        ? context.host().runBlocking(disk.getLog()::compactDeletedEntries)
        : CompletableFuture.completedFuture(null);
  }

  private boolean isSnapshotDue() {
    return maySnapshot()
        && snapshotPolicy.isDue(
            getBytesSinceSnapshot(),
            getSnapshotAge(),
            context.applier().getStoreSizeBytes(),
            context.host().spaceMonitor().getSpace(),
            reconciler != null && reconciler.hasLaggingJoiner());
  }

  private long getBytesSinceSnapshot() {
    return context.applier().getAppliedBytes() - snapshotAppliedBytes;
  }

  private Duration getSnapshotAge() {
    return Duration.ofNanos(scheduler.getNanoTime() - snapshotNanos);
  }

  /** Ends the leadership at once. The future completes when the log is final. */
  CompletableFuture<Void> stop() {
    changeLeadership(
        new Leadership(context.tracker().getLeadership().term(), Leadership.NO_LEADER, false));
    isStopped = true;
    proposals.failInFlight();
    return context.host().runBlocking(node::stop);
  }

  private void changeLeadership(Leadership leadership) {
    if (isStopped) {
      return;
    }
    if (reconciler != null) {
      reconciler.close();
      reconciler = null;
    }
    if (leadership.isLeader()) {
      LOG.info("Group {} has its leader here, in term={}", context.groupId(), leadership.term());
      reconciler =
          new MembershipReconciler(
              context.groupId(), scheduler, node, context.applier()::getAppliedState);
      if (context.applier().getAppliedState().getTargetVoterNodeIdsCount() == 0) {
        proposals.addTargetVoters(
            node.listVoters().stream().map(Member::getNodeId).sorted().toList());
      }
    }
    if (leadership.leaderNodeId() != Leadership.NO_LEADER) {
      lastExpectedTerm = leadership.term() + MAX_LEADERLESS_TERM_COUNT;
    }
    context.tracker().setLeadership(leadership);
    if (!leadership.isLeader()) {
      proposals.failWaiting();
      readBarrier.failAll();
    }
  }

  @Override
  public void onCommitted(List<CommittedEntry> entries) throws IOException {
    context.applier().queueEntries(entries);
  }

  @Override
  public CompletableFuture<Void> saveCheckpoint(Path directory) {
    return context.applier().saveCheckpoint(directory);
  }

  @Override
  public void loadCheckpoint(Path directory, long lastIncludedIndex) throws IOException {
    context.applier().loadCheckpoint(disk, directory, lastIncludedIndex);
  }

  @Override
  public void onLeadershipChanged(Leadership leadership) {
    scheduler.execute(() -> changeLeadership(leadership));
  }

  @Override
  public void onTimeout() {
    scheduler.execute(
        () -> {
          if (!isStopped) {
            recordTimeout();
          }
        });
  }

  @Override
  public boolean isApplyQueueFull() {
    return context.applier().isQueueFull();
  }

  @Override
  public boolean isStalled() {
    return context.stallDetector().findStall().isPresent();
  }

  @Override
  public void onFailure(Throwable failure) {
    scheduler.execute(
        () -> {
          if (!isStopped) {
            context.onFailure().accept(failure);
          }
        });
  }
}

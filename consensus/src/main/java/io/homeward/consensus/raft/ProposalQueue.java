package io.homeward.consensus.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.homeward.common.Scheduler;
import io.homeward.common.WaitStage;
import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.ConsensusException.Reason;
import io.homeward.consensus.LeaderClock;
import io.homeward.consensus.LeadershipTracker;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.jraft.RaftNode;
import io.homeward.protocol.consensus.LogBatch;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/**
 * Packs a leader's commands into log entries. An idle group proposes at once; a busy one collects
 * commands while earlier entries are in flight.
 */
final class ProposalQueue<C extends MessageLite, R> {
  static final int FORMAT_VERSION = 1;

  /** Covers the p99 of replication, so that an entry rarely waits for an earlier one. */
  private static final int MAX_ENTRIES_IN_FLIGHT = 8;

  private static final int TARGET_ENTRY_BYTES = 256 << 10;
  private static final int MAX_WAITING_ENTRY_COUNT = 128;

  /** By {@link StateMachine#estimateRowCount}. Applying them takes about as long as the bytes. */
  private static final long TARGET_ENTRY_ROW_COUNT = 4096;

  /** A command with this many rows is costly, and is refused while others delay the cheap ones. */
  private static final long COSTLY_ROW_COUNT = 1024;

  private static final long MAX_PENDING_COSTLY_ROW_COUNT = 16_384;

  /** The commands of one entry, and those who wait for them. */
  final class Proposal implements Closure {
    private final List<C> commands = new ArrayList<>();
    private final List<ByteString> encodedCommands = new ArrayList<>();
    private final List<CompletableFuture<R>> results = new ArrayList<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private List<Integer> targetVoterNodeIds = List.of();
    private int byteCount;
    private long rowCount;
    private long costlyRowCount;
    private final long openedNanos = scheduler.getNanoTime();
    private long proposedNanos;
    private LogBatch batch = LogBatch.getDefaultInstance();

    LogBatch getBatch() {
      return batch;
    }

    List<C> getCommands() {
      return commands;
    }

    /** {@code committedNanos} is when JRaft reported that a majority has the entry. */
    void complete(List<R> values, long committedNanos) {
      replicationWait.record(committedNanos - proposedNanos, NANOSECONDS);
      applyWait.record(scheduler.getNanoTime() - committedNanos, NANOSECONDS);
      finishProposal(this);
      for (int i = 0; i < values.size(); i++) {
        results.get(i).complete(values.get(i));
      }
      completion.complete(null);
    }

    private void fail(ConsensusException failure) {
      finishProposal(this);
      results.forEach(result -> result.completeExceptionally(failure));
      completion.completeExceptionally(failure);
    }

    @Override
    public void run(Status status) {
      scheduler.execute(
          () -> fail(new ConsensusException(Reason.OUTCOME_UNKNOWN, status.toString())));
    }
  }

  private final Scheduler scheduler;
  private final LeadershipTracker tracker;
  private final RaftNode node;
  private final ToLongFunction<C> estimateRowCount;
  private final BatchPace pace;
  private final long batchIntervalNanos;
  private final Timer queueWait;
  private final Timer replicationWait;
  private final Timer applyWait;
  private final Deque<Proposal> waiting = new ArrayDeque<>();
  private final Deque<Proposal> inFlight = new ArrayDeque<>();
  private long pendingCostlyRowCount;

  private boolean isFlushScheduled;

  ProposalQueue(
      Scheduler scheduler,
      LeadershipTracker tracker,
      RaftNode node,
      HostContext host,
      ToLongFunction<C> estimateRowCount) {
    this.estimateRowCount = estimateRowCount;
    this.scheduler = scheduler;
    this.tracker = tracker;
    this.node = node;
    batchIntervalNanos = host.settings().batchInterval().toNanos();
    queueWait = WaitStage.SHARD_QUEUE.register(host.meters());
    replicationWait = WaitStage.REPLICATION.register(host.meters());
    applyWait = WaitStage.APPLY.register(host.meters());
    pace = new BatchPace(scheduler);
  }

  CompletableFuture<R> addCommand(C command) {
    if (waiting.size() >= MAX_WAITING_ENTRY_COUNT) {
      return CompletableFuture.failedFuture(
          new ConsensusException(Reason.OVERLOADED, "waitingEntryCount=" + waiting.size()));
    }
    long rowCount = estimateRowCount.applyAsLong(command);
    long costlyRowCount = rowCount >= COSTLY_ROW_COUNT ? rowCount : 0;
    if (costlyRowCount > 0 && pendingCostlyRowCount >= MAX_PENDING_COSTLY_ROW_COUNT) {
      return CompletableFuture.failedFuture(
          new ConsensusException(Reason.OVERLOADED, "pendingRowCount=" + pendingCostlyRowCount));
    }
    ByteString encoded = command.toByteString();
    try {
      // Once logged, a command with unknown content would stop every other replica.
      MessageSchema.checkKnown(command, encoded);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(new IllegalArgumentException(e.getMessage(), e));
    }
    Proposal proposal = getOpenProposal();
    var result = new CompletableFuture<R>();
    proposal.commands.add(command);
    proposal.encodedCommands.add(encoded);
    proposal.results.add(result);
    proposal.byteCount += encoded.size() + Integer.BYTES;
    proposal.rowCount += rowCount;
    proposal.costlyRowCount += costlyRowCount;
    pendingCostlyRowCount += costlyRowCount;
    return result;
  }

  CompletableFuture<Void> addTargetVoters(List<Integer> nodeIds) {
    Proposal proposal = getOpenProposal();
    proposal.targetVoterNodeIds = nodeIds;
    return proposal.completion.copy();
  }

  /** Makes the log grow by an entry, which is empty unless commands are waiting. */
  void requestEntry() {
    getOpenProposal();
  }

  /** Fails the commands that JRaft has not seen. Those in flight may still be committed. */
  void failWaiting() {
    ConsensusException failure = tracker.createNotLeaderError();
    List<Proposal> failed = List.copyOf(waiting);
    waiting.clear();
    failed.forEach(proposal -> proposal.fail(failure));
  }

  void failInFlight() {
    var failure = new ConsensusException(Reason.OUTCOME_UNKNOWN, "The replica has stopped");
    List.copyOf(inFlight).forEach(proposal -> proposal.fail(failure));
  }

  private Proposal getOpenProposal() {
    if (waiting.isEmpty()
        || waiting.getLast().byteCount >= TARGET_ENTRY_BYTES
        || waiting.getLast().rowCount >= TARGET_ENTRY_ROW_COUNT) {
      waiting.addLast(new Proposal());
      scheduleFlush();
    }
    return waiting.getLast();
  }

  private void finishProposal(Proposal proposal) {
    pendingCostlyRowCount -= proposal.costlyRowCount;
    // A proposal can fail twice.
    proposal.costlyRowCount = 0;
    inFlight.remove(proposal);
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (isFlushScheduled || waiting.isEmpty() || inFlight.size() >= MAX_ENTRIES_IN_FLIGHT) {
      return;
    }
    isFlushScheduled = true;
    if (waiting.size() == 1) {
      pace.scheduleBatch(this::flush);
    } else {
      scheduler.execute(this::flush);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    tracker.readLeaderClock().filter(_ -> !waiting.isEmpty()).ifPresent(this::proposeNext);
  }

  private void proposeNext(LeaderClock clock) {
    Proposal proposal = waiting.removeFirst();
    inFlight.addLast(proposal);
    long nowNanos = scheduler.getNanoTime();
    proposal.proposedNanos = nowNanos;
    queueWait.record(nowNanos - proposal.openedNanos, NANOSECONDS);
    pace.recordBatch(batchIntervalNanos);
    proposal.batch =
        LogBatch.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setStampMillis(clock.stampMillis())
            .setEpochMillis(scheduler.getEpochMillis())
            .addAllTargetVoterNodeIds(proposal.targetVoterNodeIds)
            .addAllCommands(proposal.encodedCommands)
            .build();
    node.propose(scheduler, clock.term(), proposal.batch.toByteArray(), proposal);
    scheduleFlush();
  }
}

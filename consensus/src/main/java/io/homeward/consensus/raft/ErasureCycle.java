package io.homeward.consensus.raft;

import static io.homeward.common.NotReadyException.checkReady;

import com.alipay.sofa.jraft.entity.LogEntry;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.UnexpectedFailures;
import io.homeward.consensus.disk.BufferedRows;
import io.homeward.consensus.disk.GroupLog;
import io.homeward.consensus.jraft.RaftNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the time for which deleted rows stay in a replica's files. Each cycle compacts the rows,
 * replaces the snapshot and erases the entries up to the snapshot before. So a deletion takes two
 * cycles, unless it is requested: that cycle takes a second snapshot. Runs on the group's
 * scheduler.
 */
final class ErasureCycle {
  /** JRaft deletes entries in the background after a snapshot, so each step has its own call. */
  private enum Step {
    COMPACT_ROWS,
    TAKE_SNAPSHOT,
    TAKE_SECOND_SNAPSHOT,
    ERASE_LOG
  }

  private static final Logger LOG = LoggerFactory.getLogger(ErasureCycle.class);

  /** Leaves time for slow compactions, and for a cycle that a restart interrupts. */
  private static final int CYCLES_PER_DEADLINE = 4;

  private final ReplicaInstance.Context<?, ?> context;
  private final HostContext host;
  private final Scheduler scheduler;
  private final RaftNode node;
  private final ProposalQueue<?, ?> proposals;
  private final GroupLog log;

  /** Keeps a group's replicas from compacting at the same time. */
  private final double periodRatio = ThreadLocalRandom.current().nextDouble(0.75, 1);

  private long nextEntryNanos;
  private boolean isStepRunning;
  private Step nextStep = Step.COMPACT_ROWS;
  private long requestedIndex;
  private long erasedIndex;

  /** The index up to which the running cycle erases, or 0 if it was not requested. */
  private long coveredIndex;

  /** The applied index when the latest step ended. */
  private long stepEndIndex;

  private @Nullable BufferedRows compactedRows;

  ErasureCycle(
      ReplicaInstance.Context<?, ?> context,
      RaftNode node,
      ProposalQueue<?, ?> proposals,
      GroupLog log) {
    this.log = log;
    this.context = context;
    this.node = node;
    this.proposals = proposals;
    host = context.host();
    scheduler = context.scheduler();
    nextEntryNanos = scheduler.getNanoTime();
  }

  void requestErasure(long logIndex) {
    requestedIndex = Math.max(requestedIndex, logIndex);
    if (logIndex > 0 && context.tracker().getLeadership().isLeader()) {
      proposals.requestEntry();
    }
  }

  long getErasedIndex() {
    return erasedIndex;
  }

  boolean isStepRunning() {
    return isStepRunning;
  }

  /** Starts the next step if one is due. Call it only while the replica may take a snapshot. */
  void advance(Duration deadline) {
    Duration period = deadline.dividedBy(CYCLES_PER_DEADLINE);
    // JRaft takes a snapshot only after a new entry, which an idle group lacks.
    if (context.tracker().getLeadership().isLeader()
        && scheduler.getNanoTime() - nextEntryNanos >= 0) {
      nextEntryNanos = scheduler.getNanoTime() + period.toNanos() / 2;
      proposals.requestEntry();
    }
    if (isStepRunning) {
      return;
    }
    switch (nextStep) {
      case COMPACT_ROWS -> compactRowsIfDue(period);
      case TAKE_SNAPSHOT -> replaceSnapshot();
      case TAKE_SECOND_SNAPSHOT -> runStep(node.takeSnapshot(), Step.ERASE_LOG);
      case ERASE_LOG -> eraseLog();
    }
  }

  private void compactRowsIfDue(Duration period) {
    long nowMillis = scheduler.getEpochMillis();
    boolean isRequested = requestedIndex > erasedIndex && getAppliedIndex() >= requestedIndex;
    if (context.applier().getRows() instanceof BufferedRows rows
        && !host.spaceMonitor().getSpace().isFull()
        && (isRequested
            || Math.abs(nowMillis - rows.getStore().loadErasureMillis(nowMillis))
                >= period.toMillis() * periodRatio)) {
      coveredIndex = isRequested ? getAppliedIndex() : 0;
      compactedRows = rows;
      runStep(
          rows.flushChanges()
              .thenCompose(
                  store ->
                      host.runBlocking(
                          () -> host.disk().join().eraseDeletedRows(store, nowMillis))),
          Step.TAKE_SNAPSHOT);
    }
  }

  /** Without an entry since the compaction, JRaft might keep a snapshot with the old tables. */
  private void replaceSnapshot() {
    if (coveredIndex == 0) {
      runStep(node.takeSnapshot(), Step.ERASE_LOG);
    } else if (getAppliedIndex() > stepEndIndex) {
      runStep(node.takeSnapshot(), Step.TAKE_SECOND_SNAPSHOT);
    }
  }

  /** Rows that another replica's snapshot has replaced meanwhile need a cycle of their own. */
  private void eraseLog() {
    long index = context.applier().getRows().equals(compactedRows) ? coveredIndex : 0;
    CompletableFuture<Void> erasure =
        host.disk()
            .thenCompose(
                disk ->
                    host.runBlocking(
                        () -> {
                          LogEntry first = log.findFirstEntry();
                          checkReady(
                              first == null || first.getId().getIndex() > index,
                              "The log still has entries up to index=%s",
                              index);
                          disk.eraseDeletedEntries();
                        }));
    runStep(
        Futures.completeOn(scheduler, erasure)
            .thenRun(() -> erasedIndex = Math.max(erasedIndex, index)),
        Step.COMPACT_ROWS);
  }

  private long getAppliedIndex() {
    return context.applier().getAppliedState().getAppliedIndex();
  }

  private void runStep(CompletableFuture<Void> step, Step successor) {
    isStepRunning = true;
    Futures.completeOn(scheduler, step)
        .whenComplete(
            (_, failure) -> {
              isStepRunning = false;
              if (failure == null) {
                nextStep = successor;
                stepEndIndex = getAppliedIndex();
              } else {
                UnexpectedFailures.report(failure);
                LOG.debug("Group {} will repeat a step of its erasure", context.groupId(), failure);
              }
            });
  }
}

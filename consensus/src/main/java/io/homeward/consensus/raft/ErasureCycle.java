package io.homeward.consensus.raft;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.disk.RocksKeyValueStore;
import io.homeward.consensus.jraft.RaftNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the time for which deleted rows stay in a replica's files. Each cycle compacts the rows,
 * replaces the snapshot and erases the entries up to the snapshot before. So a deletion takes two
 * cycles. Runs on the group's scheduler.
 */
final class ErasureCycle {
  /** JRaft deletes entries in the background after a snapshot, so each step has its own call. */
  private enum Step {
    COMPACT_ROWS,
    TAKE_SNAPSHOT,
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

  /** Keeps a group's replicas from compacting at the same time. */
  private final double periodRatio = ThreadLocalRandom.current().nextDouble(0.75, 1);

  private long nextEntryNanos;
  private boolean isStepRunning;
  private Step nextStep = Step.COMPACT_ROWS;

  ErasureCycle(
      ReplicaInstance.Context<?, ?> context, RaftNode node, ProposalQueue<?, ?> proposals) {
    this.context = context;
    this.node = node;
    this.proposals = proposals;
    host = context.host();
    scheduler = context.scheduler();
    nextEntryNanos = scheduler.getNanoTime();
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
      case TAKE_SNAPSHOT -> runStep(node.takeSnapshot(), Step.ERASE_LOG);
      case ERASE_LOG ->
          runStep(
              host.disk().thenCompose(disk -> host.runBlocking(disk::eraseDeletedEntries)),
              Step.COMPACT_ROWS);
    }
  }

  private void compactRowsIfDue(Duration period) {
    long nowMillis = scheduler.getEpochMillis();
    if (context.applier().getRows() instanceof RocksKeyValueStore rows
        && !host.spaceMonitor().getSpace().isFull()
        && Math.abs(nowMillis - rows.loadErasureMillis(nowMillis))
            >= period.toMillis() * periodRatio) {
      runStep(
          host.disk()
              .thenCompose(disk -> host.runBlocking(() -> disk.eraseDeletedRows(rows, nowMillis))),
          Step.TAKE_SNAPSHOT);
    }
  }

  private void runStep(CompletableFuture<Void> step, Step successor) {
    isStepRunning = true;
    Futures.completeOn(scheduler, step)
        .whenComplete(
            (_, failure) -> {
              isStepRunning = false;
              if (failure == null) {
                nextStep = successor;
              } else {
                LOG.debug("Group {} will repeat a step of its erasure", context.groupId(), failure);
              }
            });
  }
}

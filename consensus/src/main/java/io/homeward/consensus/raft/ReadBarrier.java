package io.homeward.consensus.raft;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.Leadership;
import io.homeward.consensus.LeadershipTracker;
import io.homeward.consensus.jraft.RaftNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Confirms the leadership for batches of reads, with one round of heartbeats at a time.
 *
 * <p>A confirmed leader need not wait for its commit index. It has applied all earlier terms, and
 * in its own term a result is visible only after this same replica has applied the command.
 */
final class ReadBarrier {
  private final Scheduler scheduler;
  private final LeadershipTracker tracker;
  private final RaftNode node;
  private final BatchPace pace;
  private final long intervalNanos;
  private List<CompletableFuture<Void>> waiting = new ArrayList<>();
  private List<CompletableFuture<Void>> confirming = new ArrayList<>();
  private long roundNumber;

  /** At most one round starts per {@code interval}. */
  ReadBarrier(Scheduler scheduler, LeadershipTracker tracker, RaftNode node, Duration interval) {
    intervalNanos = interval.toNanos();
    pace = new BatchPace(scheduler);
    this.scheduler = scheduler;
    this.tracker = tracker;
    this.node = node;
  }

  /** Completes after a round that starts after this call. */
  CompletableFuture<Void> awaitConfirmation() {
    var confirmation = new CompletableFuture<Void>();
    if (waiting.isEmpty() && confirming.isEmpty()) {
      pace.scheduleBatch(this::startRound);
    }
    waiting.add(confirmation);
    return confirmation;
  }

  void failAll() {
    roundNumber++;
    confirming.addAll(waiting);
    waiting.clear();
    finishRound(false);
  }

  private void startRound() {
    if (waiting.isEmpty() || !confirming.isEmpty()) {
      return;
    }
    confirming = waiting;
    waiting = new ArrayList<>();
    pace.recordBatch(intervalNanos);
    long startedRoundNumber = ++roundNumber;
    Leadership leadership = tracker.getLeadership();
    Futures.completeOn(scheduler, node.confirmLeadership(scheduler, leadership.term()))
        .thenAccept(
            isConfirmed -> {
              if (startedRoundNumber == roundNumber) {
                finishRound(isConfirmed && leadership.isLeader());
              }
            });
  }

  private void finishRound(boolean isConfirmed) {
    List<CompletableFuture<Void>> finished = confirming;
    confirming = new ArrayList<>();
    if (!waiting.isEmpty()) {
      pace.scheduleBatch(this::startRound);
    }
    for (CompletableFuture<Void> confirmation : finished) {
      if (isConfirmed) {
        confirmation.complete(null);
      } else {
        confirmation.completeExceptionally(tracker.createNotLeaderError());
      }
    }
  }
}

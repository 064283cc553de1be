package io.homeward.shard.leader.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.Subscription;
import io.homeward.shard.leader.outbox.Outbox;
import io.homeward.shard.leader.outbox.Outbox.Batch;
import io.homeward.shard.state.ChangeQueues;
import io.homeward.shard.state.SubscriptionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** One subscription's queue, and the sink that receives it. */
final class ChangeOutbox implements Outbox<ChangeBatch> {
  /** The objects of a parsed row, and those that a sink derives from it. */
  private static final long ROW_OVERHEAD_BYTES = 512;

  /** Younger rows are in the write buffer, or in a table that was just written. */
  private static final Duration MAX_CACHED_ROW_AGE = Duration.ofSeconds(5);

  private final SubscriptionId id;
  private final Scheduler scheduler;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final ChangeSink sink;
  private final PageBudget budget;
  private final Consumer<Throwable> onFailure;

  /** The last page ended the queue or was recent, so the rows after it are probably in memory. */
  private boolean isNearTail;

  private String budgetRegion = "";
  private long heldBytes;

  ChangeOutbox(
      SubscriptionId id,
      Scheduler scheduler,
      ReplicatedGroup<Command, CommandResult> group,
      ChangeSink sink,
      PageBudget budget,
      Consumer<Throwable> onFailure) {
    this.id = id;
    this.scheduler = scheduler;
    this.group = group;
    this.sink = sink;
    this.budget = budget;
    this.onFailure = onFailure;
  }

  /**
   * An old backlog is read on another thread, so that no write waits for the disk. Each such read
   * also waits for a round of heartbeats, which on a busy leader would limit the delivery to fewer
   * rows per second than the shard commits. See journal/decisions/change-log.md.
   */
  static <T> CompletableFuture<T> readRows(
      ReplicatedGroup<?, ?> group, boolean isNearTail, Function<KeyValueReader, T> read) {
    return isNearTail
        ? completedFuture(read.apply(group.getLocalState()))
        : group.readInBackground(ReadSize.FEW_ROWS, read);
  }

  static boolean isRecent(Scheduler scheduler, ChangeRow row) {
    return Math.abs(scheduler.getEpochMillis() - row.getTimeMillis())
        < MAX_CACHED_ROW_AGE.toMillis();
  }

  @Override
  public CompletableFuture<Optional<Batch<ChangeBatch>>> readBatch(long afterSequence) {
    retainBytes(0);
    budgetRegion = sink.getRegion();
    long maxBytes = budget.reserveBytes(budgetRegion);
    heldBytes = maxBytes;
    int maxRowCount = sink.getMaxRowCount();
    return readRows(
            group, isNearTail, store -> readBatch(store, afterSequence, maxRowCount, maxBytes))
        .thenApply(
            found -> {
              List<ChangeRow> rows = found.map(batch -> batch.content().rows()).orElse(List.of());
              retainBytes(rows.stream().mapToLong(ChangeOutbox::estimateBytes).sum());
              isNearTail =
                  found.filter(Batch::hasMore).isEmpty() || isRecent(scheduler, rows.getLast());
              return found;
            });
  }

  @Override
  public CompletableFuture<?> deliverBatch(ChangeBatch batch) {
    return sink.deliverBatch(batch)
        .whenComplete(
            (_, failure) ->
                scheduler.dispatch(
                    () -> {
                      if (failure == null) {
                        retainBytes(0);
                      } else {
                        onFailure.accept(Futures.unwrap(failure));
                      }
                    }));
  }

  @Override
  public void close() {
    retainBytes(0);
  }

  /** Releases the held bytes beyond {@code byteCount}. */
  private void retainBytes(long byteCount) {
    if (heldBytes > byteCount) {
      budget.releaseBytes(budgetRegion, heldBytes - byteCount);
      heldBytes = byteCount;
    }
  }

  private static long estimateBytes(ChangeRow row) {
    return ROW_OVERHEAD_BYTES + row.getSerializedSize();
  }

  @Override
  public CompletableFuture<?> trimRows(long firstSequence, long lastSequence) {
    var command =
        Command.newBuilder().setChangeLog(id.createCommand().setAcknowledgedSequence(lastSequence));
    return group
        .propose(command.build())
        .thenCompose(
            _ ->
                isAcknowledged(lastSequence)
                    ? completedFuture(null)
                    : trimRows(firstSequence, lastSequence).thenApply(_ -> null));
  }

  private boolean isAcknowledged(long sequence) {
    return ChangeQueues.findSubscription(group.getLocalState(), id)
        .map(subscription -> subscription.getAcknowledgedSequence() >= sequence)
        .orElse(true);
  }

  private Optional<Batch<ChangeBatch>> readBatch(
      KeyValueReader store, long afterSequence, int maxRowCount, long maxBytes) {
    Subscription subscription =
        ChangeQueues.findSubscription(store, id).orElse(Subscription.getDefaultInstance());
    long previousSequence = Math.max(afterSequence, subscription.getAcknowledgedSequence());
    if (previousSequence >= subscription.getLastSequence()) {
      return Optional.empty();
    }
    List<ChangeRow> rows = new ArrayList<>();
    try (var cursor = id.openCursor(store, previousSequence, subscription.getLastSequence())) {
      for (long bytes = 0;
          cursor.isValid() && rows.size() < maxRowCount && bytes < maxBytes;
          cursor.next()) {
        rows.add(ChangeQueues.parseRow(cursor));
        bytes += estimateBytes(rows.getLast());
      }
      return rows.isEmpty()
          ? Optional.empty()
          : Optional.of(
              new Batch<>(
                  new ChangeBatch(subscription, previousSequence, rows),
                  rows.getFirst().getSequence(),
                  rows.getLast().getSequence(),
                  cursor.isValid()));
    }
  }
}

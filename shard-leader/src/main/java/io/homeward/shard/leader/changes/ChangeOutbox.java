package io.homeward.shard.leader.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** One subscription's queue, and the sink that receives it. */
final class ChangeOutbox implements Outbox<ChangeBatch> {
  private static final int MIN_PAGE_ROW_COUNT = 256;

  /** Younger rows are in the write buffer, or in a table that was just written. */
  private static final Duration MAX_CACHED_ROW_AGE = Duration.ofSeconds(5);

  private final SubscriptionId id;
  private final Scheduler scheduler;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final ChangeSink sink;
  private final Consumer<Throwable> onFailure;

  /** The last page ended the queue or was recent, so the rows after it are probably in memory. */
  private boolean isNearTail;

  ChangeOutbox(
      SubscriptionId id,
      Scheduler scheduler,
      ReplicatedGroup<Command, CommandResult> group,
      ChangeSink sink,
      Consumer<Throwable> onFailure) {
    this.id = id;
    this.scheduler = scheduler;
    this.group = group;
    this.sink = sink;
    this.onFailure = onFailure;
  }

  @Override
  public int getMaxBatchCount() {
    return sink.getMaxBatchCount();
  }

  @Override
  public int getMinBatchCount() {
    return sink.getMinBatchCount();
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
  public CompletableFuture<Page<ChangeBatch>> readPage(long afterSequence) {
    int batchRowCount = sink.getMaxRowCount();
    return readRows(group, isNearTail, store -> readPage(store, afterSequence, batchRowCount))
        .thenApply(
            page -> {
              isNearTail =
                  !page.hasMore()
                      || isRecent(scheduler, page.batches().getLast().content().rows().getLast());
              return page;
            });
  }

  @Override
  public CompletableFuture<?> deliverBatch(ChangeBatch batch) {
    return sink.deliverBatch(batch)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                scheduler.execute(() -> onFailure.accept(Futures.unwrap(failure)));
              }
            });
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

  private Page<ChangeBatch> readPage(KeyValueReader store, long afterSequence, int batchRowCount) {
    Subscription subscription = ChangeQueues.findSubscription(store, id).orElse(null);
    if (subscription == null) {
      return new Page<>(List.of(), false);
    }
    int maxRowCount = Math.max(MIN_PAGE_ROW_COUNT, batchRowCount);
    long previousSequence = Math.max(afterSequence, subscription.getAcknowledgedSequence());
    List<ChangeRow> page =
        ChangeQueues.readChanges(store, subscription, previousSequence, maxRowCount);
    List<Batch<ChangeBatch>> batches = new ArrayList<>();
    for (List<ChangeRow> rows : Lists.partition(page, batchRowCount)) {
      var batch = new ChangeBatch(subscription, previousSequence, rows);
      previousSequence = rows.getLast().getSequence();
      batches.add(new Batch<>(batch, rows.getFirst().getSequence(), previousSequence));
    }
    return new Page<>(batches, page.size() == maxRowCount);
  }
}

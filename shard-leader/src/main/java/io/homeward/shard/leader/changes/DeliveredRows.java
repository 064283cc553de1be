package io.homeward.shard.leader.changes;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.index.ChangeDeletion;
import io.homeward.protocol.index.ChangeLogCommand;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.Subscription;
import io.homeward.shard.state.ChangeQueues;
import io.homeward.shard.state.SubscriptionId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Remembers the delivered rows of a notification target's queue, and logs their deletion. */
final class DeliveredRows implements Cancellable {
  /** Collects many deliveries into one command. */
  private static final Duration DELAY = Duration.ofMillis(100);

  private static final int MAX_RANGE_COUNT = 1024;

  private final RangeSet<Long> sequences = TreeRangeSet.create();
  private final SubscriptionId id;
  private final Scheduler scheduler;
  private final ClusterView view;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final Consumer<List<Range<Long>>> onDeleted;
  private boolean isDeleting;
  private boolean isCancelled;

  DeliveredRows(
      SubscriptionId id,
      Scheduler scheduler,
      ClusterView view,
      ReplicatedGroup<Command, CommandResult> group,
      Consumer<List<Range<Long>>> onDeleted) {
    this.id = id;
    this.scheduler = scheduler;
    this.view = view;
    this.group = group;
    this.onDeleted = onDeleted;
  }

  void addRows(Range<Long> delivered) {
    sequences.add(delivered);
    scheduleDeletion(DELAY);
  }

  /** Returns whether further deliveries should wait for a deletion. */
  boolean isFull() {
    return sequences.asRanges().size() >= MAX_RANGE_COUNT;
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }

  private void scheduleDeletion(Duration delay) {
    if (!isDeleting && !sequences.isEmpty()) {
      isDeleting = true;
      scheduler.schedule(delay, this::deleteRows);
    }
  }

  private void deleteRows() {
    if (isCancelled) {
      return;
    }
    RangeSet<Long> requested =
        TreeRangeSet.create(Iterables.limit(sequences.asRanges(), MAX_RANGE_COUNT));
    (view.getSnapshot().featureVersion() >= FeatureVersion.V5
            ? deleteRanges(requested)
            : deletePrefix(requested))
        .exceptionally(_ -> 0L)
        .thenAcceptAsync(
            reachedSequence -> {
              List<Range<Long>> deleted =
                  List.copyOf(requested.subRangeSet(Range.atMost(reachedSequence)).asRanges());
              sequences.removeAll(deleted);
              isDeleting = false;
              boolean isBehind = reachedSequence < requested.span().upperEndpoint() || isFull();
              scheduleDeletion(isBehind && !deleted.isEmpty() ? Duration.ZERO : DELAY);
              onDeleted.accept(deleted);
            },
            scheduler);
  }

  /** Returns the sequence up to which {@code ranges} have no rows any longer. */
  private CompletableFuture<Long> deleteRanges(RangeSet<Long> ranges) {
    var deletion = ChangeDeletion.newBuilder();
    for (Range<Long> range : ranges.asRanges()) {
      deletion
          .addRangesBuilder()
          .setAfterSequence(range.lowerEndpoint())
          .setLastSequence(range.upperEndpoint());
    }
    return propose(id.createCommand().setDeletion(deletion))
        .thenApply(CommandResult::getDeletedSequence);
  }

  /** Before feature version 5, the rows behind an undelivered one have to stay. */
  private CompletableFuture<Long> deletePrefix(RangeSet<Long> ranges) {
    Range<Long> first = ranges.asRanges().iterator().next();
    return first.lowerEndpoint() > readAcknowledgedSequence()
        ? CompletableFuture.completedFuture(0L)
        : propose(id.createCommand().setAcknowledgedSequence(first.upperEndpoint()))
            .thenApply(_ -> readAcknowledgedSequence());
  }

  private long readAcknowledgedSequence() {
    return ChangeQueues.findSubscription(group.getLocalState(), id)
        .map(Subscription::getAcknowledgedSequence)
        .orElse(Long.MAX_VALUE);
  }

  private CompletableFuture<CommandResult> propose(ChangeLogCommand.Builder command) {
    return group.propose(Command.newBuilder().setChangeLog(command).build());
  }
}

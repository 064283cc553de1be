package io.homeward.shard.leader.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.BucketLease;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.UnexpectedFailures;
import io.homeward.common.Units;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.index.ChangeDeletion;
import io.homeward.protocol.index.ChangeLogCommand;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.Subscription;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.state.BackfillPage;
import io.homeward.shard.state.ChangeQueues;
import io.homeward.shard.state.ShardQueries;
import io.homeward.shard.state.SubscriptionId;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs what a shard's subscriptions need apart from deliveries: detachments, the deletion of
 * discarded rows, the pages of backfills, and the removal of a deleted bucket's subscribers. It is
 * idle while the shard has no subscription.
 */
final class SubscriptionMaintenance implements Cancellable {
  private static final Logger LOG = LoggerFactory.getLogger(SubscriptionMaintenance.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration HOLD_CHECK_INTERVAL = Duration.ofSeconds(3);

  /** Every replica reads a page on the thread that applies writes, so a page is small. */
  private static final int BACKFILL_PAGE_ROW_COUNT = 256;

  private static final Duration PAGE_INTERVAL = Duration.ofMillis(20);

  /** A backfill waits while its queue is longer, so it delays new changes only briefly. */
  private static final int MAX_BACKFILL_BACKLOG_ROW_COUNT = 2048;

  /** A standby's queue has the batch that awaits its trim, the one in flight, and the next. */
  private static final int MAX_SEEDING_BACKLOG_ROW_COUNT = 3 * 2048;

  /** The events that a target has refused stop its backfill at this fraction of the byte limit. */
  private static final int REFUSED_BYTES_DIVISOR = 8;

  private static final int MAX_DISCARDED_ROW_COUNT = 1024;

  private final ShardLoop loop;
  private final Scheduler scheduler;
  private final ClusterView view;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final long configuredMaxByteCount;
  private final ToLongFunction<SubscriptionId> getAttemptedSequence;
  private final Set<SubscriptionId> pagingIds = new HashSet<>();
  private boolean isChecking;
  private boolean isCancelled;

  SubscriptionMaintenance(
      ShardLoop loop,
      ReplicatedGroup<Command, CommandResult> group,
      long configuredMaxByteCount,
      ToLongFunction<SubscriptionId> getAttemptedSequence) {
    this.loop = loop;
    this.group = group;
    this.configuredMaxByteCount = configuredMaxByteCount;
    this.getAttemptedSequence = getAttemptedSequence;
    scheduler = loop.router().getScheduler();
    view = loop.router().getClusterView();
  }

  void handleChange(Subscription subscription) {
    if (!isChecking) {
      isChecking = true;
      scheduler.schedule(CHECK_INTERVAL, this::checkSubscriptions);
    }
    SubscriptionId id = SubscriptionId.of(subscription);
    if ((hasDiscardedRows(subscription) || canContinueBackfill(subscription))
        && pagingIds.add(id)) {
      logPage(subscription)
          .whenComplete((_, failure) -> UnexpectedFailures.report(failure))
          .whenComplete((_, _) -> scheduler.schedule(PAGE_INTERVAL, () -> finishPage(id)));
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }

  private static boolean hasDiscardedRows(Subscription subscription) {
    return subscription.getTrimmedSequence() < subscription.getAcknowledgedSequence();
  }

  private boolean canContinueBackfill(Subscription subscription) {
    if (subscription.getBackfillCursor().isEmpty()) {
      return false;
    }
    if (!subscription.getSubscriber().hasEvents()) {
      return subscription.getRowCount() < MAX_SEEDING_BACKLOG_ROW_COUNT;
    }
    return subscription.getRowCount() < MAX_BACKFILL_BACKLOG_ROW_COUNT
        || (getAttemptedSequence.applyAsLong(SubscriptionId.of(subscription))
                >= Math.max(subscription.getBackfillSequence(), subscription.getAttachedSequence())
            && subscription.getByteCount() < getMaxByteCount() / REFUSED_BYTES_DIVISOR);
  }

  private CompletableFuture<CommandResult> logPage(Subscription subscription) {
    ChangeLogCommand.Builder command = SubscriptionId.of(subscription).createCommand();
    if (hasDiscardedRows(subscription)) {
      command.setAcknowledgedSequence(subscription.getAcknowledgedSequence());
      return new AwaitedHolds(loop.router(), group)
          .mayBeAwaited(subscription)
          .thenCompose(
              isAwaited ->
                  isAwaited
                      ? Futures.sleep(scheduler, HOLD_CHECK_INTERVAL)
                          .thenApply(_ -> CommandResult.getDefaultInstance())
                      : propose(command));
    }
    // The read caches the rows that the command will scan.
    return group
        .readInBackground(
            ReadSize.MANY_ROWS,
            store -> BackfillPage.read(store, subscription, BACKFILL_PAGE_ROW_COUNT))
        .thenCompose(_ -> propose(command.setBackfillRowCount(BACKFILL_PAGE_ROW_COUNT)));
  }

  private void finishPage(SubscriptionId id) {
    pagingIds.remove(id);
    if (!isCancelled) {
      ChangeQueues.findSubscription(group.getLocalState(), id).ifPresent(this::handleChange);
    }
  }

  private void checkSubscriptions() {
    if (isCancelled) {
      return;
    }
    List<Subscription> subscriptions = ChangeQueues.listSubscriptions(group.getLocalState());
    if (subscriptions.isEmpty()) {
      isChecking = false;
      return;
    }
    subscriptions.forEach(this::handleChange);
    List<Subscription> detachable =
        subscriptions.stream().filter(each -> !mayBeAbandoned(each)).toList();
    CompletableFuture.allOf(
            detachLargest(detachable), detachOverdue(detachable), removeOrphans(subscriptions))
        .whenComplete((_, failure) -> UnexpectedFailures.report(failure))
        .whenComplete((_, _) -> scheduler.schedule(CHECK_INTERVAL, this::checkSubscriptions));
  }

  /**
   * Returns whether a forced failover has, or may have, promoted the subscriber. The queue no
   * longer grows then, and a detachment would release ranges that the new primary awaits.
   */
  private boolean mayBeAbandoned(Subscription subscription) {
    if (!subscription.getSubscriber().hasStandbyBucketId()) {
      return false;
    }
    BucketSettings settings =
        ShardQueries.readBucketSettings(group.getLocalState(), subscription.getBucketId());
    boolean isRenewingLease =
        view.isConfirmedWithin(BucketLease.RENEWAL_INTERVAL.multipliedBy(2))
            && BucketLease.isHeld(view, subscription.getBucketId());
    return settings.getIsStandby()
        || (settings.getStandby().getLeaseAttachment() != 0 && !isRenewingLease);
  }

  private long getMaxByteCount() {
    long sharedCount = view.getSnapshot().getMap().getSharedSettings().getMaxChangeLogBytes();
    return sharedCount > 0 ? sharedCount : configuredMaxByteCount;
  }

  private CompletableFuture<?> detachLargest(List<Subscription> subscriptions) {
    long maxByteCount = getMaxByteCount();
    if (subscriptions.stream().mapToLong(Subscription::getByteCount).sum() <= maxByteCount) {
      return completedFuture(null);
    }
    return detach(
        SubscriptionId.of(
            Collections.max(subscriptions, Comparator.comparingLong(Subscription::getByteCount))),
        "its backlog exceeded index.max_change_log_bytes=" + Units.formatSize(maxByteCount));
  }

  /** A row has the name of its key, which must not outlast the erase deadline. */
  private CompletableFuture<?> detachOverdue(List<Subscription> subscriptions) {
    long oldestMillis =
        scheduler.findAgreedEpochMillis().orElse(0)
            - loop.catalogEnvironment().settings().eraseDeadline().toMillis() / 2;
    return Futures.collectAll(
        subscriptions.stream()
            .flatMap(
                each ->
                    ChangeQueues.readChanges(
                            group.getLocalState(), each, each.getAcknowledgedSequence(), 1)
                        .stream()
                        .filter(row -> row.getTimeMillis() < oldestMillis)
                        .map(
                            row ->
                                isRefused(each, row)
                                    ? discardRefused(each, oldestMillis)
                                    : detach(
                                        SubscriptionId.of(each),
                                        "a change waited for half of extents.erase_deadline")))
            .toList());
  }

  /** Returns whether the target has accepted other events since it could have had {@code row}. */
  private boolean isRefused(Subscription subscription, ChangeRow row) {
    SubscriptionId id = SubscriptionId.of(subscription);
    return view.getSnapshot().featureVersion() >= FeatureVersion.V5
        && (row.getSequence() < subscription.getDeliveredSequence()
            || (row.getSequence() <= getAttemptedSequence.applyAsLong(id)
                && loop.eventDispatcher()
                    .hasSucceededSince(id.subscriberId(), row.getTimeMillis())));
  }

  private CompletableFuture<CommandResult> discardRefused(
      Subscription subscription, long oldestMillis) {
    SubscriptionId id = SubscriptionId.of(subscription);
    long afterSequence = subscription.getAcknowledgedSequence();
    return group
        .readInBackground(
            ReadSize.MANY_ROWS,
            store ->
                ChangeQueues.readChanges(
                    store, subscription, afterSequence, MAX_DISCARDED_ROW_COUNT))
        .thenCompose(
            rows -> {
              long lastSequence =
                  rows.stream()
                      .takeWhile(
                          row -> row.getTimeMillis() < oldestMillis && isRefused(subscription, row))
                      .mapToLong(ChangeRow::getSequence)
                      .max()
                      .orElse(afterSequence);
              LOG.warn("Discarding the refused events of {} up to sequence={}", id, lastSequence);
              var deletion = ChangeDeletion.newBuilder().setIsDiscarded(true);
              deletion
                  .addRangesBuilder()
                  .setAfterSequence(afterSequence)
                  .setLastSequence(lastSequence);
              return propose(createLossCommand(id).setDeletion(deletion));
            });
  }

  /** A map copy that lacks a bucket or a target may only be older, unless it is refreshed. */
  private CompletableFuture<?> removeOrphans(List<Subscription> subscriptions) {
    if (subscriptions.stream().allMatch(each -> findRemoval(view.getSnapshot(), each).isEmpty())) {
      return completedFuture(null);
    }
    return Futures.completeOn(scheduler, view.refresh())
        .thenCompose(
            snapshot ->
                Futures.collectAll(
                    subscriptions.stream()
                        .flatMap(each -> findRemoval(snapshot, each).stream())
                        .map(this::propose)
                        .toList()));
  }

  private Optional<ChangeLogCommand.Builder> findRemoval(
      ClusterSnapshot snapshot, Subscription subscription) {
    ChangeLogCommand.Builder command = SubscriptionId.of(subscription).createCommand();
    if (!subscription.getIsRemoved()
        && snapshot.findBucket(subscription.getBucketId()).isEmpty()
        && Standbys.findPrimary(snapshot, subscription.getBucketId()).isEmpty()) {
      return Optional.of(command.setIsBucketDeleted(true));
    }
    if (subscription.getIsRemoved()
        && subscription.getSubscriber().hasEvents()
        && (subscription.getLossMillis() == 0
            ? !ChangeQueues.isAttached(subscription)
            : hasLossReportEnded(snapshot, subscription))
        && snapshot.getBuckets().stream()
            .noneMatch(bucket -> hasAttachment(bucket, subscription))) {
      return Optional.of(command.setIsDetachmentObsolete(true));
    }
    if (subscription.getSubscriber().hasEvents()
        && subscription.getRowCount() > 0
        && snapshot.findNotificationTarget(subscription.getSubscriber().getId()).isEmpty()) {
      return Optional.of(command.setDetachmentReason("its notification target was removed"));
    }
    return Optional.empty();
  }

  /** No rule is left to attach again, so the report ends by itself, or with the target. */
  private boolean hasLossReportEnded(ClusterSnapshot snapshot, Subscription subscription) {
    return snapshot.findNotificationTarget(subscription.getSubscriber().getId()).isEmpty()
        || scheduler.findAgreedEpochMillis().orElse(0) - subscription.getLossMillis()
            > loop.catalogEnvironment().settings().eraseDeadline().toMillis();
  }

  /** Creates a command that loses events, which a deleted rule or bucket must not hide. */
  private ChangeLogCommand.Builder createLossCommand(SubscriptionId id) {
    ClusterSnapshot snapshot = view.getSnapshot();
    return id.createCommand()
        .setReportsLoss(
            snapshot.featureVersion() >= FeatureVersion.V5
                && snapshot.findNotificationTarget(id.subscriberId()).isPresent()
                && snapshot.getBuckets().stream()
                    .filter(bucket -> Standbys.isSameBucket(bucket.getId(), id.bucketId()))
                    .flatMap(bucket -> bucket.getSettings().getSubscribersList().stream())
                    .noneMatch(subscriber -> subscriber.getId() == id.subscriberId()));
  }

  /** Returns whether {@code bucket}, in any home, has the subscriber without a later attachment. */
  private static boolean hasAttachment(Bucket bucket, Subscription subscription) {
    return Standbys.isSameBucket(bucket.getId(), subscription.getBucketId())
        && bucket.getSettings().getSubscribersList().stream()
            .anyMatch(
                each ->
                    each.getId() == subscription.getSubscriber().getId()
                        && each.getAttachment() == subscription.getSubscriber().getAttachment());
  }

  CompletableFuture<CommandResult> detach(SubscriptionId id, String reason) {
    LOG.warn("Detaching {} and discarding its queue: {}", id, reason);
    return propose(createLossCommand(id).setDetachmentReason(reason));
  }

  private CompletableFuture<CommandResult> propose(ChangeLogCommand.Builder command) {
    return isCancelled
        ? CompletableFuture.failedFuture(new CancellationException("The leader stepped down"))
        : group.propose(Command.newBuilder().setChangeLog(command).build());
  }
}

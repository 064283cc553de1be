package io.homeward.shard.state;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.protobuf.ByteString;
import io.homeward.consensus.Terms;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.Keys;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.Subscriber;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.ChangeDeletion;
import io.homeward.protocol.index.ChangeLogCommand;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.ObjectEvent;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.VersionChanges;
import io.homeward.protocol.storage.Fragment;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Queues the changes of keys for the subscribers of their bucket. Each subscriber has its own
 * queue, so a slow one holds only its own rows. {@link ChangeQueues} reads them.
 *
 * <p>Invariant: {@code trimmed_sequence <= acknowledged_sequence <= last_sequence}, and the queue
 * has no row outside {@code (trimmed_sequence, last_sequence]}.
 */
final class ChangeLog {
  /** Every replica deletes these on the thread that applies writes. */
  private static final int MAX_TRIMMED_ROW_COUNT = 1024;

  private final NumberAllocator numbers;
  private final BucketSettingsTable settings;
  private final HeldReleases heldReleases;
  private final Supplier<LogPosition> currentEntry;
  private final Consumer<SubscriptionId> onSubscriptionChanged;

  /** By bucket id and subscriber id. The order is the same on every replica. */
  private final Table<Long, Long, Subscription.Builder> subscriptions = TreeBasedTable.create();

  ChangeLog(
      NumberAllocator numbers,
      BucketSettingsTable settings,
      HeldReleases heldReleases,
      Supplier<LogPosition> currentEntry,
      Consumer<SubscriptionId> onSubscriptionChanged) {
    this.numbers = numbers;
    this.settings = settings;
    this.heldReleases = heldReleases;
    this.currentEntry = currentEntry;
    this.onSubscriptionChanged = onSubscriptionChanged;
  }

  void reloadState(KeyValueReader store) {
    subscriptions.clear();
    ChangeQueues.listSubscriptions(store)
        .forEach(
            each ->
                subscriptions.put(
                    each.getBucketId(), each.getSubscriber().getId(), each.toBuilder()));
  }

  /**
   * Attaches and removes subscribers after the bucket's settings have replaced {@code previous}.
   */
  void followSettings(KeyValueBatch batch, long bucketId, BucketSettings previous) {
    List<Subscriber> subscribers = settings.getSettings(batch, bucketId).getSubscribersList();
    for (Subscriber subscriber : subscribers) {
      Subscription.Builder retained = subscriptions.get(bucketId, subscriber.getId());
      if (previous.getIsStandby() && retained != null && hasMissedEvents(retained)) {
        // A bucket that returns to this home has the same gap.
        retained.clearIsRemoved();
      }
      attachSubscriber(batch, bucketId, subscriber);
    }
    for (Subscriber old : previous.getSubscribersList()) {
      if (subscribers.stream().noneMatch(subscriber -> subscriber.getId() == old.getId())) {
        removeSubscriber(batch, new SubscriptionId(bucketId, old.getId()));
      }
    }
  }

  /** A repetition with the same {@code attachment} has no effect, even after a detachment. */
  void attachSubscriber(KeyValueBatch batch, long bucketId, Subscriber subscriber) {
    Subscription.Builder subscription = subscriptions.get(bucketId, subscriber.getId());
    if (subscription == null) {
      // Starting here, a cursor skips no tombstone of an earlier queue.
      long sequence = numbers.allocateNumber(batch);
      subscription =
          Subscription.newBuilder()
              .setBucketId(bucketId)
              .setTrimmedSequence(sequence)
              .setAcknowledgedSequence(sequence)
              .setLastSequence(sequence);
      subscriptions.put(bucketId, subscriber.getId(), subscription);
      attach(subscription, subscriber);
    } else if (subscription.getIsRemoved()
        || subscription.getSubscriber().getAttachment() != subscriber.getAttachment()) {
      attach(subscription, subscriber);
    }
    saveSubscription(batch, subscription.setSubscriber(subscriber));
  }

  void removeSubscriber(KeyValueBatch batch, SubscriptionId id) {
    Subscription.Builder subscription = subscriptions.get(id.bucketId(), id.subscriberId());
    if (subscription != null) {
      saveSubscription(batch, markRemoved(subscription));
    }
  }

  int countSubscribers(long bucketId) {
    return subscriptions.containsRow(bucketId) ? subscriptions.row(bucketId).size() : 0;
  }

  /** Holds the ranges that the next change frees, and returns true, if a standby is attached. */
  boolean holdForStandby(KeyValueBatch batch, long bucketId, List<Fragment> fragments) {
    for (Subscription.Builder subscription : subscriptions.row(bucketId).values()) {
      if (subscription.getSubscriber().hasStandbyBucketId()
          && ChangeQueues.isAttached(subscription)) {
        heldReleases.holdRanges(batch, SubscriptionId.of(subscription), fragments);
        return true;
      }
    }
    return false;
  }

  /** Call it once the rows of {@code after} are written. */
  void recordChange(
      KeyValueBatch batch, WriteTime time, KeyRows key, KeyState before, KeyState after) {
    if (!subscriptions.containsRow(key.getBucketId())) {
      return;
    }
    BucketSettings bucket = settings.getSettings(batch, key.getBucketId());
    for (Subscription.Builder subscription : subscriptions.row(key.getBucketId()).values()) {
      Subscriber subscriber = subscription.getSubscriber();
      if (subscription.getIsRemoved() || !ChangeQueues.isAttached(subscription)) {
        continue;
      }
      ChangeRow.Builder row = createRow(time.nowMillis(), time.cause()).setKey(key.getKey());
      if (subscriber.hasEvents()) {
        ObjectEvent.Builder event =
            ObjectEvents.findEvent(
                batch, bucket, subscriber.getId(), time, key.getKey(), before, after);
        if (event == null) {
          continue;
        }
        row.setEvent(event.setResumeNumber(getResumeNumber()));
      } else if (before.equals(after)) {
        continue;
      } else {
        row.setVersions(compareVersions(before, after));
      }
      appendRow(batch, subscription, row);
      saveSubscription(batch, subscription);
    }
  }

  CommandResult applyCommand(KeyValueBatch batch, long nowMillis, ChangeLogCommand command) {
    Subscription.Builder subscription =
        subscriptions.get(command.getBucketId(), command.getSubscriberId());
    var result = CommandResult.newBuilder();
    if (subscription == null) {
      return result.build();
    }
    switch (command.getKindCase()) {
      case ACKNOWLEDGED_SEQUENCE ->
          trimRows(batch, subscription, command.getAcknowledgedSequence());
      case DELETION -> {
        result.setDeletedSequence(deleteRanges(batch, subscription, command.getDeletion()));
        skipDeletedRows(batch, subscription);
      }
      case DETACHMENT_REASON -> detach(subscription, command.getDetachmentReason());
      case BACKFILL_ROW_COUNT ->
          continueBackfill(batch, nowMillis, subscription, command.getBackfillRowCount());
      case IS_BUCKET_DELETED -> {
        if (Fences.isStoredBucketClosed(batch, command.getBucketId())) {
          markRemoved(subscription);
        }
      }
      case IS_DETACHMENT_OBSOLETE -> {
        if (subscription.getIsRemoved() && subscription.getSubscriber().hasEvents()) {
          subscription.clearDetachmentReason().clearLossMillis();
        }
      }
      case KIND_NOT_SET -> {}
    }
    if (command.getReportsLoss() && subscription.getIsRemoved()) {
      subscription.setLossMillis(nowMillis);
    }
    saveSubscription(batch, subscription);
    return result.build();
  }

  private static void attach(Subscription.Builder subscription, Subscriber subscriber) {
    if (!subscriber.hasEvents()) {
      // Each attachment of a standby is a stream of its own.
      detach(subscription, "a new attachment replaces it");
    }
    subscription
        .clearIsRemoved()
        .clearDetachmentReason()
        .clearDiscardedCount()
        .clearLossMillis()
        .setAttachedSequence(subscription.getLastSequence());
    if (subscriber.getRequestsBackfill()) {
      subscription.setBackfillCursor(
          ByteString.copyFrom(RowKeys.createKey(RowKeys.OBJECT, subscription.getBucketId())));
    } else if (subscriber.hasStandbyBucketId()) {
      // The end of an empty backfill opens the stream, even if no key ever changes.
      subscription.setBackfillCursor(
          ByteString.copyFrom(Keys.getPrefixEnd(RowKeys.createKey(RowKeys.VERSION))));
    }
  }

  private static void detach(Subscription.Builder subscription, String reason) {
    if (ChangeQueues.isAttached(subscription) && !reason.isEmpty()) {
      subscription
          .setDetachmentReason(reason)
          .setAcknowledgedSequence(subscription.getLastSequence())
          .clearRowCount()
          .clearByteCount()
          .clearBackfillCursor();
    }
  }

  /** Events that are queued already are still delivered. */
  private static Subscription.Builder markRemoved(Subscription.Builder subscription) {
    if (!subscription.getSubscriber().hasEvents()) {
      detach(subscription, "the bucket no longer has this subscriber");
    }
    return subscription.setIsRemoved(true).clearBackfillCursor();
  }

  private void trimRows(
      KeyValueBatch batch, Subscription.Builder subscription, long requestedSequence) {
    long startSequence = subscription.getTrimmedSequence();
    long acknowledgedSequence = subscription.getAcknowledgedSequence();
    long endSequence =
        Math.clamp(requestedSequence, acknowledgedSequence, subscription.getLastSequence());
    try (var cursor =
        SubscriptionId.of(subscription)
            .openCursor(batch, subscription.getTrimmedSequence(), endSequence)) {
      for (int rowCount = 0; cursor.isValid() && rowCount < MAX_TRIMMED_ROW_COUNT; rowCount++) {
        subscription.setTrimmedSequence(SubscriptionId.getSequence(cursor.getKey()));
        if (subscription.getTrimmedSequence() > acknowledgedSequence) {
          subtractRow(subscription, cursor);
        }
        batch.delete(cursor.getKey());
        cursor.next();
      }
      if (!cursor.isValid()) {
        subscription.setTrimmedSequence(endSequence);
      }
    }
    subscription.setAcknowledgedSequence(
        Math.max(acknowledgedSequence, subscription.getTrimmedSequence()));
    if (subscription.getSubscriber().hasStandbyBucketId()) {
      heldReleases.releaseRanges(
          batch, SubscriptionId.of(subscription), startSequence, subscription.getTrimmedSequence());
    }
  }

  /** Returns the sequence up to which the ranges have no rows any longer. */
  private static long deleteRanges(
      KeyValueBatch batch, Subscription.Builder subscription, ChangeDeletion deletion) {
    int rowCount = 0;
    long reachedSequence = 0;
    for (ChangeDeletion.Range range : deletion.getRangesList()) {
      reachedSequence = range.getLastSequence();
      long afterSequence =
          Math.max(range.getAfterSequence(), subscription.getAcknowledgedSequence());
      if (afterSequence >= reachedSequence) {
        continue;
      }
      try (var cursor =
          SubscriptionId.of(subscription).openCursor(batch, afterSequence, reachedSequence)) {
        for (; cursor.isValid(); cursor.next()) {
          long sequence = SubscriptionId.getSequence(cursor.getKey());
          if (deletion.getIsDiscarded()) {
            subscription.setDiscardedCount(subscription.getDiscardedCount() + 1);
          } else {
            subscription.setDeliveredSequence(
                Math.max(sequence, subscription.getDeliveredSequence()));
          }
          subtractRow(subscription, cursor);
          batch.delete(cursor.getKey());
          if (++rowCount == MAX_TRIMMED_ROW_COUNT) {
            return sequence;
          }
        }
      }
    }
    return reachedSequence;
  }

  /** Moves the queue's start to its first row, so that no later cursor passes the deleted ones. */
  private static void skipDeletedRows(KeyValueBatch batch, Subscription.Builder subscription) {
    long acknowledgedSequence = subscription.getAcknowledgedSequence();
    List<ChangeRow> first =
        ChangeQueues.readChanges(batch, subscription.build(), acknowledgedSequence, 1);
    long startSequence =
        first.isEmpty() ? subscription.getLastSequence() : first.getFirst().getSequence() - 1;
    if (subscription.getTrimmedSequence() == acknowledgedSequence) {
      subscription.setTrimmedSequence(startSequence);
    }
    subscription.setAcknowledgedSequence(startSequence);
  }

  private static void subtractRow(Subscription.Builder subscription, KeyValueCursor row) {
    subscription
        .setRowCount(subscription.getRowCount() - 1)
        .setByteCount(subscription.getByteCount() - row.getKey().length - row.getValue().length);
  }

  /** The scan is in log order with the writes, so a later change of a key gets a later row. */
  private void continueBackfill(
      KeyValueBatch batch, long nowMillis, Subscription.Builder subscription, int maxRowCount) {
    if (subscription.getBackfillCursor().isEmpty()) {
      return;
    }
    Subscriber subscriber = subscription.getSubscriber();
    BucketSettings bucket = settings.getSettings(batch, subscription.getBucketId());
    BackfillPage page = BackfillPage.read(batch, subscription, maxRowCount);
    for (BackfillPage.Entry entry : page.entries()) {
      ChangeRow.Builder row =
          createRow(nowMillis, ChangeCause.CHANGE_CAUSE_BACKFILL).setKey(entry.key());
      if (!subscriber.hasEvents()) {
        appendRow(
            batch,
            subscription,
            row.setVersions(compareVersions(KeyState.EMPTY, new KeyState(entry.row(), null))));
        continue;
      }
      ObjectEvent.Builder event =
          ObjectEvents.findCreationEvent(
              batch, bucket, subscriber.getId(), entry.key(), entry.row());
      if (event != null) {
        appendRow(batch, subscription, row.setEvent(event.setResumeNumber(getResumeNumber())));
      }
    }
    subscription.setBackfillCursor(page.nextCursor());
    if (subscriber.hasEvents()) {
      subscription.setBackfillSequence(subscription.getLastSequence());
    } else if (page.nextCursor().isEmpty()) {
      appendRow(
          batch,
          subscription,
          createRow(nowMillis, ChangeCause.CHANGE_CAUSE_BACKFILL_END)
              .setVersions(compareVersions(KeyState.EMPTY, KeyState.EMPTY)));
    }
  }

  private long getResumeNumber() {
    return Terms.getResumeNumber(currentEntry.get().getTerm());
  }

  private VersionChanges compareVersions(KeyState before, KeyState after) {
    var changes = VersionChanges.newBuilder().setPosition(currentEntry.get());
    for (ObjectRow row : after.listRows()) {
      if (!row.equals(row.equals(after.newest()) ? before.newest() : before.noncurrent())) {
        changes.addWrittenVersions(row.getInfo().getVersion());
      }
    }
    for (ObjectRow row : before.listRows()) {
      if (!after.containsVersion(row.getInfo().getVersion())) {
        changes.addDestroyedVersions(row.getInfo().getVersion());
      }
    }
    return changes.build();
  }

  private static ChangeRow.Builder createRow(long nowMillis, ChangeCause cause) {
    return ChangeRow.newBuilder().setTimeMillis(nowMillis).setCause(cause);
  }

  private void appendRow(
      KeyValueBatch batch, Subscription.Builder subscription, ChangeRow.Builder row) {
    long sequence = numbers.allocateNumber(batch);
    byte[] rowKey = SubscriptionId.of(subscription).createChangeKey(sequence);
    byte[] value = row.setSequence(sequence).build().toByteArray();
    batch.put(rowKey, value);
    subscription
        .setLastSequence(sequence)
        .setRowCount(subscription.getRowCount() + 1)
        .setByteCount(subscription.getByteCount() + rowKey.length + value.length);
  }

  private static boolean hasMissedEvents(Subscription.Builder subscription) {
    return subscription.getSubscriber().hasEvents() && !ChangeQueues.isAttached(subscription);
  }

  private void saveSubscription(KeyValueBatch batch, Subscription.Builder subscription) {
    SubscriptionId id = SubscriptionId.of(subscription);
    if (subscription.getIsRemoved()
        && subscription.getTrimmedSequence() == subscription.getLastSequence()
        && subscription.getLossMillis() == 0
        && !(hasMissedEvents(subscription)
            && settings.getSettings(batch, id.bucketId()).getIsStandby())) {
      subscriptions.remove(id.bucketId(), id.subscriberId());
      batch.delete(id.createRowKey());
    } else {
      batch.put(id.createRowKey(), subscription.build().toByteArray());
    }
    onSubscriptionChanged.accept(id);
  }
}

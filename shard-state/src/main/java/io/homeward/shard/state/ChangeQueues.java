package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.SubscriptionOrBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Reads a shard's subscriptions and their queues. It keeps no state, so any thread may call it. */
public final class ChangeQueues {
  private ChangeQueues() {}

  public static List<Subscription> listSubscriptions(KeyValueReader store) {
    return readSubscriptions(store, RowKeys.createKey(RowKeys.SUBSCRIPTION));
  }

  static List<Subscription> listSubscriptions(KeyValueReader store, long bucketId) {
    return readSubscriptions(store, RowKeys.createKey(RowKeys.SUBSCRIPTION, bucketId));
  }

  private static List<Subscription> readSubscriptions(KeyValueReader store, byte[] prefix) {
    List<Subscription> subscriptions = new ArrayList<>();
    try (var cursor = store.openPrefixCursor(prefix)) {
      for (; cursor.isValid(); cursor.next()) {
        subscriptions.add(Rows.parseRow(Subscription.parser(), cursor.getValue()));
      }
    }
    return subscriptions;
  }

  public static Optional<Subscription> findSubscription(KeyValueReader store, SubscriptionId id) {
    return Optional.ofNullable(Rows.findRow(store, Subscription.parser(), id.createRowKey()));
  }

  public static Optional<ChangeRow> findRow(
      KeyValueReader store, SubscriptionId id, long sequence) {
    return Optional.ofNullable(
        Rows.findRow(store, ChangeRow.parser(), id.createChangeKey(sequence)));
  }

  /** Returns the first rows of the queue whose sequence exceeds {@code afterSequence}. */
  public static List<ChangeRow> readChanges(
      KeyValueReader store, Subscription subscription, long afterSequence, int maxRowCount) {
    List<ChangeRow> rows = new ArrayList<>();
    if (afterSequence >= subscription.getLastSequence()) {
      return rows;
    }
    try (var cursor =
        SubscriptionId.of(subscription)
            .openCursor(store, afterSequence, subscription.getLastSequence())) {
      for (; cursor.isValid(); cursor.next()) {
        rows.add(parseRow(cursor));
        if (rows.size() >= maxRowCount) {
          // Many deleted rows may precede the next one.
          break;
        }
      }
    }
    return rows;
  }

  public static ChangeRow parseRow(KeyValueCursor cursor) {
    return Rows.parseRow(ChangeRow.parser(), cursor.getValue());
  }

  /** Returns the time of the queue's first row after {@code afterSequence}. */
  public static Optional<Long> findRowMillis(
      KeyValueReader store, Subscription subscription, long afterSequence) {
    return readChanges(store, subscription, afterSequence, 1).stream()
        .findFirst()
        .map(ChangeRow::getTimeMillis);
  }

  /** Returns the time of the oldest row of any queue, including rows that await their deletion. */
  public static Optional<Long> findOldestRowMillis(KeyValueReader store) {
    return listSubscriptions(store).stream()
        .flatMap(each -> findRowMillis(store, each, each.getTrimmedSequence()).stream())
        .min(Comparator.naturalOrder());
  }

  public static boolean isAttached(SubscriptionOrBuilder subscription) {
    return subscription.getDetachmentReason().isEmpty();
  }
}

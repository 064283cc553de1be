package io.homeward.shard.leader.changes;

import com.google.common.collect.Range;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.Subscription;
import io.homeward.shard.leader.changes.EventDispatcher.Reservation;
import io.homeward.shard.state.ChangeQueues;
import io.homeward.shard.state.SubscriptionId;
import java.util.ArrayList;
import java.util.List;

/**
 * The first rows of a queue within some ranges of sequences.
 *
 * @param endSequence the ranges have no further row up to it
 */
record EventPage(List<Entry> entries, long endSequence, boolean hasMore) {
  /** See {@link PendingEvent#sequences}. */
  record Entry(ChangeRow row, Range<Long> sequences) {}

  /** Cuts off the rows of later generations of the bucket's settings. */
  EventPage limitGeneration(long maxGeneration) {
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index).row().getEvent().getSettingsGeneration() > maxGeneration) {
        return new EventPage(
            entries.subList(0, index), entries.get(index).sequences().lowerEndpoint(), true);
      }
    }
    return this;
  }

  /** {@code ranges} are ascending, and each excludes its lower and includes its upper endpoint. */
  static EventPage read(
      KeyValueReader store, SubscriptionId id, List<Range<Long>> ranges, Reservation reservation) {
    Subscription subscription =
        ChangeQueues.findSubscription(store, id).orElse(Subscription.getDefaultInstance());
    List<Entry> entries = new ArrayList<>();
    long bytes = 0;
    long endSequence = 0;
    for (Range<Long> range : ranges) {
      long previous = Math.max(range.lowerEndpoint(), subscription.getAcknowledgedSequence());
      endSequence = Math.min(range.upperEndpoint(), subscription.getLastSequence());
      if (previous >= endSequence) {
        continue;
      }
      try (var cursor = id.openCursor(store, previous, endSequence)) {
        for (; cursor.isValid(); cursor.next()) {
          bytes += PendingEvent.estimateBytes(1, cursor.getValue().length);
          if (entries.size() == reservation.getMaxRowCount()
              || (bytes > reservation.getMaxBytes() && !entries.isEmpty())) {
            return new EventPage(entries, previous, true);
          }
          ChangeRow row = ChangeQueues.parseRow(cursor);
          entries.add(new Entry(row, Range.openClosed(previous, row.getSequence())));
          previous = row.getSequence();
        }
      }
    }
    return new EventPage(entries, endSequence, false);
  }
}

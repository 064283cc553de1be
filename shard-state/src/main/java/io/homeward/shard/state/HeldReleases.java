package io.homeward.shard.state;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.protocol.index.ReleaseRow;
import io.homeward.protocol.storage.Fragment;
import java.util.ArrayList;
import java.util.List;

/**
 * The ranges of destroyed versions that an attached standby may still await. They keep their owner
 * rows until the change that destroyed them has left the standby's queue, by an acknowledgement or
 * a detachment. So they delay no release of another bucket.
 */
final class HeldReleases {
  private final NumberAllocator numbers;
  private final RangeOwnership ownership;

  HeldReleases(NumberAllocator numbers, RangeOwnership ownership) {
    this.numbers = numbers;
    this.ownership = ownership;
  }

  /** Call it before the change is queued, so that the row's number is below its sequence. */
  void holdRanges(KeyValueBatch batch, SubscriptionId standby, List<Fragment> fragments) {
    if (!fragments.isEmpty()) {
      batch.put(
          createRowKey(standby, numbers.allocateNumber(batch)),
          ReleaseRow.newBuilder().addAllFragments(fragments).build().toByteArray());
    }
  }

  /** Releases the ranges of the changes in {@code (afterSequence, lastSequence]}. */
  void releaseRanges(
      KeyValueBatch batch, SubscriptionId standby, long afterSequence, long lastSequence) {
    List<Fragment> fragments = new ArrayList<>();
    try (var cursor =
        batch.openCursor(
            createRowKey(standby, afterSequence), createRowKey(standby, lastSequence))) {
      for (; cursor.isValid(); cursor.next()) {
        fragments.addAll(Rows.parseRow(ReleaseRow.parser(), cursor.getValue()).getFragmentsList());
        batch.delete(cursor.getKey());
      }
    }
    ownership.releaseRanges(batch, fragments);
  }

  private static byte[] createRowKey(SubscriptionId standby, long number) {
    return Bytes.concat(
        RowKeys.createKey(RowKeys.HELD_RELEASE, standby.bucketId(), standby.subscriberId()),
        Longs.toByteArray(number));
  }
}

package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.SegmentRow;
import io.homeward.protocol.index.VersionHeadRow;
import io.homeward.protocol.storage.Fragment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one place where a key changes. Whatever must follow every put, completion, delete and purge
 * is derived here from the key's state before and after, and written in the same batch.
 */
final class ObjectChanges {
  private final NumberAllocator numbers;
  private final RangeOwnership ownership;
  private final ModificationDates dates;
  private final UsageCounters usage;
  private final ChangeLog changeLog;

  ObjectChanges(
      NumberAllocator numbers,
      RangeOwnership ownership,
      ModificationDates dates,
      UsageCounters usage,
      ChangeLog changeLog) {
    this.numbers = numbers;
    this.ownership = ownership;
    this.dates = dates;
    this.usage = usage;
    this.changeLog = changeLog;
  }

  KeyState applyObjectChange(
      KeyValueBatch batch, WriteTime time, KeyRows key, KeyState before, KeyState requested) {
    return applyObjectChange(batch, time, key, before, requested, List.of());
  }

  /**
   * Replaces {@code before} by {@code requested}, and returns that as it is stored. A version that
   * only {@code before} has is destroyed. A newest version without a number is new: it gets its
   * number and {@code newSegments} here, and the caller then writes its owner rows.
   */
  KeyState applyObjectChange(
      KeyValueBatch batch,
      WriteTime time,
      KeyRows key,
      KeyState before,
      KeyState requested,
      List<SegmentRow> newSegments) {
    // Releases draw their numbers before the new version, as on a replica of release 0.3.0.
    releaseIfDestroyed(batch, key.getBucketId(), before.newest(), requested);
    releaseIfDestroyed(batch, key.getBucketId(), before.noncurrent(), requested);
    KeyState after = numberNewVersion(batch, requested);
    ObjectTable.putSegments(batch, getVersion(after.newest()), newSegments);
    writeObjectRow(batch, key, before.findCurrent(), after.findCurrent());
    // A marker keeps its row key when it becomes noncurrent or newest, so the deletions come first.
    deleteVersionRow(batch, key, before.findNewestMarker());
    deleteVersionRow(batch, key, before.noncurrent());
    putVersionRow(batch, key, after.findNewestMarker());
    putVersionRow(batch, key, after.noncurrent());
    writeHeadRow(batch, key, before, after);
    ObjectRow previous = before.newest();
    if (previous != null && getVersion(after.newest()) < getVersion(previous)) {
      // No row has the key's latest date any longer.
      dates.recordDeletion(batch, time, key.getObjectRowKey(), previous.getInfo());
    }
    changeLog.recordChange(batch, time, key, before, after);
    return after;
  }

  private KeyState numberNewVersion(KeyValueBatch batch, KeyState state) {
    ObjectRow newest = state.newest();
    if (newest == null || getVersion(newest) != 0) {
      return state;
    }
    ObjectRow.Builder numbered = newest.toBuilder();
    numbered.getInfoBuilder().setVersion(numbers.allocateNumber(batch));
    return new KeyState(numbered.build(), state.noncurrent());
  }

  private void releaseIfDestroyed(
      KeyValueBatch batch, long bucketId, @Nullable ObjectRow row, KeyState after) {
    if (row == null || after.containsVersion(getVersion(row))) {
      return;
    }
    List<Fragment> fragments = new ArrayList<>(row.getFragmentsList());
    AwaitedBytes.deleteRow(batch, bucketId, row.getAwaitedNumber());
    for (int index = 0; index < row.getSegmentCount(); index++) {
      SegmentRow segment = ObjectTable.getSegment(batch, row, index);
      fragments.addAll(segment.getFragmentsList());
      AwaitedBytes.deleteRow(batch, bucketId, segment.getAwaitedNumber());
      batch.delete(RowKeys.createSegmentKey(row, index));
    }
    if (!changeLog.holdForStandby(batch, bucketId, fragments)) {
      ownership.releaseRanges(batch, fragments);
    }
  }

  private void writeObjectRow(
      KeyValueBatch batch, KeyRows key, @Nullable ObjectRow before, @Nullable ObjectRow after) {
    if (Objects.equals(before, after)) {
      return;
    }
    if (after == null) {
      batch.delete(key.getObjectRowKey());
    } else {
      batch.put(key.getObjectRowKey(), after.toByteArray());
    }
    usage.replaceObjectRow(batch, key.getObjectRowKey(), before, after);
  }

  private void deleteVersionRow(KeyValueBatch batch, KeyRows key, @Nullable ObjectRow row) {
    if (row != null) {
      batch.delete(key.createVersionRowKey(getVersion(row)));
      usage.addVersionRows(batch, key.getBucketId(), row.getInfo(), -1);
    }
  }

  private void putVersionRow(KeyValueBatch batch, KeyRows key, @Nullable ObjectRow row) {
    if (row != null) {
      batch.put(key.createVersionRowKey(getVersion(row)), row.toByteArray());
      usage.addVersionRows(batch, key.getBucketId(), row.getInfo(), 1);
    }
  }

  private static void writeHeadRow(
      KeyValueBatch batch, KeyRows key, KeyState before, KeyState after) {
    ObjectRow marker = after.findNewestMarker();
    long removedNullVersion = getNullVersion(before.noncurrent());
    long addedNullVersion = getNullVersion(after.noncurrent());
    if (Objects.equals(before.findNewestMarker(), marker)
        && removedNullVersion == addedNullVersion) {
      return;
    }
    VersionHeadRow.Builder head = key.getHead().toBuilder().clearNewestMarker();
    if (marker != null) {
      head.setNewestMarker(marker.getInfo());
    }
    if (removedNullVersion != addedNullVersion) {
      head.setNoncurrentNullVersion(addedNullVersion);
    }
    if (head.hasNewestMarker() || head.getNoncurrentNullVersion() != 0) {
      batch.put(key.createHeadRowKey(), head.build().toByteArray());
    } else {
      batch.delete(key.createHeadRowKey());
    }
  }

  /** Returns the number of {@code row} if it is a null version, and otherwise 0. */
  private static long getNullVersion(@Nullable ObjectRow row) {
    return row == null || row.getInfo().getHasVersionId() ? 0 : getVersion(row);
  }

  private static long getVersion(@Nullable ObjectRow row) {
    return row == null ? 0 : row.getInfo().getVersion();
  }
}

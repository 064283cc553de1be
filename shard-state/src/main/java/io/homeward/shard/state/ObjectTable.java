package io.homeward.shard.state;

import com.google.common.collect.Lists;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.DeleteObjects;
import io.homeward.protocol.index.DeleteResult;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.PurgeObjects;
import io.homeward.protocol.index.PurgedVersion;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.PutTags;
import io.homeward.protocol.index.SegmentRow;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.IndexException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides how each put, completion, delete and purge changes the versions of its key, by the
 * bucket's logged settings. A method that refuses has changed nothing.
 */
final class ObjectTable {
  private static final int MAX_INLINE_FRAGMENT_COUNT = 8;
  private static final int FRAGMENTS_PER_SEGMENT = 256;

  private final RangeOwnership ownership;
  private final ModificationDates dates;
  private final BucketSettingsTable settings;
  private final ObjectChanges changes;

  ObjectTable(
      NumberAllocator numbers,
      RangeOwnership ownership,
      ModificationDates dates,
      BucketSettingsTable settings,
      UsageCounters usage,
      ChangeLog changeLog) {
    this.dates = dates;
    this.ownership = ownership;
    this.settings = settings;
    changes = new ObjectChanges(numbers, ownership, dates, usage, changeLog);
  }

  ObjectChanges getChanges() {
    return changes;
  }

  CommandResult putObject(
      KeyValueBatch batch, WriteTime time, long bucketId, PutObject put, boolean isNewKey) {
    var row = ObjectRow.newBuilder().setInfo(put.getInfo());
    if (put.hasSecret()) {
      row.setSecret(put.getSecret());
    }
    List<SegmentRow> segments = addFragments(row, put.getFragmentsList());
    KeyRows key = readKey(batch, bucketId, put.getKey(), isNewKey);
    ObjectInfo info = addObject(batch, time, key, put.getCondition(), row, segments);
    ownership.acquireRanges(batch, put.getFragmentsList());
    return CommandResult.newBuilder()
        .setVersion(info.getVersion())
        .setHasVersionId(info.getHasVersionId())
        .setIsDateAmbiguous(info.getIsDateAmbiguous())
        .setModifiedMillis(info.getLastModifiedMillis())
        .build();
  }

  /** Adds a few fragments to {@code row}. Returns the segment rows for more. */
  static List<SegmentRow> addFragments(ObjectRow.Builder row, List<Fragment> fragments) {
    if (fragments.size() <= MAX_INLINE_FRAGMENT_COUNT) {
      row.addAllFragments(fragments);
      return List.of();
    }
    return Lists.partition(fragments, FRAGMENTS_PER_SEGMENT).stream()
        .map(run -> SegmentRow.newBuilder().addAllFragments(run).build())
        .toList();
  }

  KeyRows readKey(KeyValueReader store, long bucketId, String key) {
    return readKey(store, bucketId, key, /* isNewKey= */ false);
  }

  /**
   * A versioned bucket ignores {@code isNewKey}: a pending delete of a marker, which the leader's
   * mark does not allow for, may have restored an object.
   */
  private KeyRows readKey(KeyValueReader store, long bucketId, String key, boolean isNewKey) {
    return isVersioned(store, bucketId)
        ? KeyRows.read(store, bucketId, key)
        : KeyRows.readUnversioned(store, bucketId, key, isNewKey);
  }

  /** Stores {@code row} as the current version. The caller is responsible for its owner rows. */
  ObjectInfo addObject(
      KeyValueBatch batch,
      WriteTime time,
      KeyRows key,
      WriteCondition condition,
      ObjectRow.Builder row,
      List<SegmentRow> segments) {
    IndexStatus status = WriteConditions.evaluateOnCurrent(condition, key);
    if (status != IndexStatus.INDEX_STATUS_OK) {
      throw new IndexException(
          status,
          switch (status) {
            case INDEX_STATUS_NO_SUCH_KEY -> "The key of an If-Match write does not exist";
            case INDEX_STATUS_SOURCE_CHANGED -> "The source changed during the copy";
            default -> "The key's current version does not meet If-Match or If-None-Match";
          });
    }
    return addVersion(batch, time, key, row, segments);
  }

  /** Adds an object or a delete marker as the key's newest version. */
  private ObjectInfo addVersion(
      KeyValueBatch batch,
      WriteTime time,
      KeyRows key,
      ObjectRow.Builder row,
      List<SegmentRow> segments) {
    boolean hasVersionId =
        settings.getSettings(batch, key.getBucketId()).getVersioning()
            == VersioningState.VERSIONING_STATE_ENABLED;
    ObjectRow previous = key.findNewest();
    // A new null version destroys the old one, whether that is the newest version or not.
    var before = new KeyState(previous, hasVersionId ? null : key.findNoncurrentNullVersion());
    ObjectInfo.Builder info = row.getInfoBuilder().clearVersion().setHasVersionId(hasVersionId);
    dates.assignDate(batch, time, key.getObjectRowKey(), previous, info);
    ObjectRow added = row.setSegmentCount(segments.size()).build();
    ObjectRow noncurrent =
        previous != null && (hasVersionId || previous.getInfo().getHasVersionId())
            ? ModificationDates.markSuperseded(previous, added)
            : null;
    KeyState after =
        changes.applyObjectChange(
            batch, time, key, before, new KeyState(added, noncurrent), segments);
    return Objects.requireNonNull(after.newest()).getInfo();
  }

  static void putSegments(KeyValueBatch batch, long number, List<SegmentRow> segments) {
    long offset = 0;
    for (int index = 0; index < segments.size(); index++) {
      SegmentRow segment = segments.get(index).toBuilder().setOffset(offset).build();
      batch.put(RowKeys.createKey(RowKeys.SEGMENT, number, index), segment.toByteArray());
      offset += segment.getFragmentsList().stream().mapToLong(Fragment::getLength).sum();
    }
  }

  CommandResult deleteObjects(
      KeyValueBatch batch, WriteTime time, long bucketId, DeleteObjects deletes) {
    var result = CommandResult.newBuilder();
    for (DeleteObject delete : deletes.getObjectsList()) {
      var changed = DeleteResult.newBuilder();
      result.addDeleteStatuses(
          deleteObject(batch, time, readKey(batch, bucketId, delete.getKey()), delete, changed));
      if (isVersioned(batch, bucketId)) {
        result.addDeleteResults(changed);
      }
    }
    return result.build();
  }

  /** Sets {@code changed} to the marker that it adds or the version that it destroys. */
  IndexStatus deleteObject(
      KeyValueBatch batch,
      WriteTime time,
      KeyRows key,
      DeleteObject delete,
      DeleteResult.Builder changed) {
    boolean isVersioned = isVersioned(batch, key.getBucketId());
    if (isVersioned && delete.getRequiresUnversionedBucket()) {
      return IndexStatus.INDEX_STATUS_BUCKET_VERSIONED;
    }
    ObjectRow row = delete.hasVersionId() ? key.findById(delete.getVersionId()) : key.findCurrent();
    IndexStatus status =
        delete.hasVersionId()
            ? WriteConditions.evaluateOnVersion(delete.getCondition(), key, row)
            : WriteConditions.evaluateOnCurrent(delete.getCondition(), key);
    if (status != IndexStatus.INDEX_STATUS_OK) {
      return status;
    }
    if (isVersioned && !delete.hasVersionId()) {
      var marker = ObjectRow.newBuilder().setInfo(ObjectInfo.newBuilder().setIsDeleteMarker(true));
      describeVersion(addVersion(batch, time, key, marker, List.of()), changed);
    } else if (row != null) {
      destroyVersion(batch, time, key, row);
      describeVersion(row.getInfo(), changed);
    } else if (!isVersioned
        && (key.findCurrent() == null || time.featureVersion() < FeatureVersion.V5)) {
      // As in Amazon S3, the delete of a missing key causes an event. Before feature version 5, so
      // did that of a missing version of a live key.
      changes.applyObjectChange(batch, time, key, KeyState.EMPTY, KeyState.EMPTY);
    }
    return status;
  }

  /** The version keeps its number, date and ETag. */
  CommandResult putTags(KeyValueBatch batch, WriteTime time, long bucketId, PutTags put) {
    KeyRows key = readKey(batch, bucketId, put.getKey());
    ObjectRow unnamed =
        time.featureVersion() >= FeatureVersion.V5 ? key.findNewest() : key.findCurrent();
    ObjectRow row = put.hasVersionId() ? key.findById(put.getVersionId()) : unnamed;
    if (row == null) {
      throw ObjectLookup.createNotFound(put.hasVersionId());
    }
    if (row.getInfo().getIsDeleteMarker()) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_VERSION_IS_DELETE_MARKER, "A delete marker has no tags");
    }
    ObjectRow.Builder tagged = row.toBuilder();
    tagged.getInfoBuilder().getMetadataBuilder().clearTags().addAllTags(put.getTagsList());
    replaceVersion(batch, time, key, row, tagged.build());
    return CommandResult.newBuilder()
        .setVersion(row.getInfo().getVersion())
        .setHasVersionId(row.getInfo().getHasVersionId())
        .build();
  }

  /** {@code before} and {@code after} have the same number and bytes. */
  void replaceVersion(
      KeyValueBatch batch, WriteTime time, KeyRows key, ObjectRow before, ObjectRow after) {
    ObjectRow newest = key.findNewest();
    boolean isNewest = key.isNewest(before);
    changes.applyObjectChange(
        batch,
        time,
        key,
        new KeyState(newest, isNewest ? null : before),
        isNewest ? new KeyState(after, null) : new KeyState(newest, after));
  }

  /** Every step leaves a valid key, because a resume of the map may bring the bucket back. */
  void purgeObjects(KeyValueBatch batch, long nowMillis, PurgeObjects purge) {
    var time = new WriteTime(nowMillis, true);
    for (PurgedVersion version : purge.getVersionsList()) {
      KeyRows key = readKey(batch, purge.getBucketId(), version.getKey());
      destroyVersion(batch, time, key, key.findByNumber(version.getVersion()));
    }
    for (String name : purge.getKeysList()) {
      KeyRows key = readKey(batch, purge.getBucketId(), name);
      destroyVersion(batch, time, key, key.findCurrent());
    }
  }

  /** If {@code row} is the key's newest version, its predecessor takes over. */
  void destroyVersion(KeyValueBatch batch, WriteTime time, KeyRows key, @Nullable ObjectRow row) {
    if (row == null) {
      return;
    }
    if (!key.isNewest(row)) {
      ObjectRow newest = key.findNewest();
      changes.applyObjectChange(
          batch, time, key, new KeyState(newest, row), new KeyState(newest, null));
      return;
    }
    ObjectRow predecessor = isVersioned(batch, key.getBucketId()) ? key.findPredecessor(row) : null;
    ObjectRow restored =
        predecessor == null
            ? null
            : ModificationDates.markSuccessorDestroyed(predecessor, row, time);
    changes.applyObjectChange(
        batch, time, key, new KeyState(row, predecessor), new KeyState(restored, null));
  }

  private boolean isVersioned(KeyValueReader store, long bucketId) {
    return BucketSettingsTable.isVersioned(settings.getSettings(store, bucketId));
  }

  private static void describeVersion(ObjectInfo info, DeleteResult.Builder result) {
    result
        .setVersion(info.getVersion())
        .setHasVersionId(info.getHasVersionId())
        .setIsDeleteMarker(info.getIsDeleteMarker());
  }

  static SegmentRow getSegment(KeyValueReader store, ObjectRow row, int index) {
    byte[] rowKey = RowKeys.createSegmentKey(row, index);
    return Objects.requireNonNull(
        Rows.findRow(store, SegmentRow.parser(), rowKey), "An object lacks a segment row");
  }

  static List<Fragment> readAllFragments(KeyValueReader store, ObjectRow row) {
    List<Fragment> fragments = new ArrayList<>(row.getFragmentsList());
    for (int index = 0; index < row.getSegmentCount(); index++) {
      fragments.addAll(getSegment(store, row, index).getFragmentsList());
    }
    return fragments;
  }
}

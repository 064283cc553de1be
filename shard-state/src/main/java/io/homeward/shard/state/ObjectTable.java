package io.homeward.shard.state;

import com.google.common.collect.Lists;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.DeleteObjects;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.PurgeObjects;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.SegmentRow;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.IndexException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Changes which version of a key is current. A method that refuses has changed nothing. */
final class ObjectTable {
  private static final int MAX_INLINE_FRAGMENT_COUNT = 8;
  private static final int FRAGMENTS_PER_SEGMENT = 256;

  private final NumberAllocator numbers;
  private final RangeOwnership ownership;
  private final ModificationDates dates;

  ObjectTable(NumberAllocator numbers, RangeOwnership ownership, ModificationDates dates) {
    this.dates = dates;
    this.numbers = numbers;
    this.ownership = ownership;
  }

  CommandResult putObject(
      KeyValueBatch batch, WriteTime time, long bucketId, PutObject put, boolean isNewKey) {
    var row = ObjectRow.newBuilder().setInfo(put.getInfo());
    List<SegmentRow> segments = new ArrayList<>();
    if (put.getFragmentsCount() <= MAX_INLINE_FRAGMENT_COUNT) {
      row.addAllFragments(put.getFragmentsList());
    } else {
      for (List<Fragment> run : Lists.partition(put.getFragmentsList(), FRAGMENTS_PER_SEGMENT)) {
        segments.add(SegmentRow.newBuilder().addAllFragments(run).build());
      }
    }
    byte[] rowKey = RowKeys.createObjectKey(bucketId, put.getKey());
    ObjectRow previous = isNewKey ? null : Rows.findRow(batch, ObjectRow.parser(), rowKey);
    ObjectInfo info =
        replaceVersion(batch, time, rowKey, put.getCondition(), row, segments, previous);
    ownership.acquireRanges(batch, put.getFragmentsList());
    return CommandResult.newBuilder()
        .setVersion(info.getVersion())
        .setIsDateAmbiguous(info.getIsDateAmbiguous())
        .setModifiedMillis(info.getLastModifiedMillis())
        .build();
  }

  /** Stores {@code row} with a new version. The caller is responsible for its owner rows. */
  ObjectInfo replaceVersion(
      KeyValueBatch batch,
      WriteTime time,
      byte[] rowKey,
      WriteCondition condition,
      ObjectRow.Builder row,
      List<SegmentRow> segments) {
    ObjectRow previous = Rows.findRow(batch, ObjectRow.parser(), rowKey);
    return replaceVersion(batch, time, rowKey, condition, row, segments, previous);
  }

  private ObjectInfo replaceVersion(
      KeyValueBatch batch,
      WriteTime time,
      byte[] rowKey,
      WriteCondition condition,
      ObjectRow.Builder row,
      List<SegmentRow> segments,
      @Nullable ObjectRow previous) {
    IndexStatus status = evaluateCondition(condition, previous);
    if (status != IndexStatus.INDEX_STATUS_OK) {
      throw new IndexException(
          status,
          previous == null
              ? "The key of an If-Match write does not exist"
              : "The key's current version does not meet If-Match or If-None-Match");
    }
    if (previous != null) {
      releaseVersion(batch, previous);
    }
    long version = numbers.allocateNumber(batch);
    long offset = 0;
    for (int index = 0; index < segments.size(); index++) {
      SegmentRow segment = segments.get(index).toBuilder().setOffset(offset).build();
      batch.put(RowKeys.createKey(RowKeys.SEGMENT, version, index), segment.toByteArray());
      offset += segment.getFragmentsList().stream().mapToLong(Fragment::getLength).sum();
    }
    dates.assignDate(batch, time, rowKey, previous, row.getInfoBuilder().setVersion(version));
    batch.put(rowKey, row.setSegmentCount(segments.size()).build().toByteArray());
    return row.getInfo();
  }

  CommandResult deleteObjects(
      KeyValueBatch batch, WriteTime time, long bucketId, DeleteObjects deletes) {
    var result = CommandResult.newBuilder();
    for (DeleteObject delete : deletes.getObjectsList()) {
      byte[] rowKey = RowKeys.createObjectKey(bucketId, delete.getKey());
      ObjectRow row = Rows.findRow(batch, ObjectRow.parser(), rowKey);
      IndexStatus status = evaluateCondition(delete.getCondition(), row);
      if (row != null && status == IndexStatus.INDEX_STATUS_OK) {
        releaseVersion(batch, row);
        batch.delete(rowKey);
        dates.recordDeletion(batch, time, rowKey, row.getInfo());
      }
      result.addDeleteStatuses(status);
    }
    return result.build();
  }

  void purgeObjects(KeyValueBatch batch, long nowMillis, PurgeObjects purge) {
    var deletes = DeleteObjects.newBuilder();
    purge.getKeysList().forEach(key -> deletes.addObjectsBuilder().setKey(key));
    deleteObjects(batch, new WriteTime(nowMillis, true), purge.getBucketId(), deletes.build());
  }

  static SegmentRow getSegment(KeyValueReader store, ObjectRow row, int index) {
    byte[] rowKey = RowKeys.createKey(RowKeys.SEGMENT, row.getInfo().getVersion(), index);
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

  private void releaseVersion(KeyValueBatch batch, ObjectRow row) {
    ownership.releaseRanges(batch, readAllFragments(batch, row));
    for (int index = 0; index < row.getSegmentCount(); index++) {
      batch.delete(RowKeys.createKey(RowKeys.SEGMENT, row.getInfo().getVersion(), index));
    }
  }

  private static IndexStatus evaluateCondition(WriteCondition condition, @Nullable ObjectRow row) {
    List<String> etags = condition.getIfMatchEtagsList();
    long requiredVersion = condition.getRequiredVersion();
    if (row == null) {
      return etags.isEmpty() && requiredVersion == 0
          ? IndexStatus.INDEX_STATUS_OK
          : IndexStatus.INDEX_STATUS_NO_SUCH_KEY;
    }
    boolean matches =
        etags.isEmpty() || etags.contains("*") || etags.contains(formatEtag(row.getInfo()));
    boolean hasRequiredVersion =
        requiredVersion == 0 || requiredVersion == row.getInfo().getVersion();
    return matches && hasRequiredVersion && !condition.getIfAbsent()
        ? IndexStatus.INDEX_STATUS_OK
        : IndexStatus.INDEX_STATUS_PRECONDITION_FAILED;
  }

  private static String formatEtag(ObjectInfo info) {
    String md5 = HexFormat.of().formatHex(info.getMd5().toByteArray());
    return info.getPartCount() == 0 ? md5 : md5 + "-" + info.getPartCount();
  }
}

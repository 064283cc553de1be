package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.Keys;
import io.homeward.protocol.index.BucketUsage;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.ShardUsage;
import io.homeward.protocol.index.UsageRequest;
import io.homeward.protocol.object.ObjectInfo;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The usage of each bucket in one shard.
 *
 * <p>Invariant: the counters cover all version rows, and exactly the object rows before a cursor.
 * Only {@link #countRows} advances the cursor, in log order with the writes, so a row is counted
 * once whichever comes first. Until feature version 4 it stays at the start, and no row is written.
 */
public final class UsageCounters {
  private static final byte[] CURSOR_KEY = RowKeys.createKey(RowKeys.USAGE_CURSOR);
  private static final byte[] FIRST_ROW_KEY = RowKeys.createKey(RowKeys.OBJECT, 0);
  private static final byte[] END_ROW_KEY = Keys.getPrefixEnd(RowKeys.createKey(RowKeys.OBJECT));

  private final Map<Long, BucketUsage> usagesByBucketId = new HashMap<>();
  private byte[] uncountedRowKey = FIRST_ROW_KEY;

  UsageCounters() {}

  void reloadState(KeyValueReader store) {
    usagesByBucketId.clear();
    uncountedRowKey = readCursor(store);
  }

  void replaceObjectRow(
      KeyValueBatch batch, byte[] rowKey, @Nullable ObjectRow before, @Nullable ObjectRow after) {
    if (Arrays.compareUnsigned(rowKey, uncountedRowKey) < 0) {
      long addedCount = (after == null ? 0L : 1L) - (before == null ? 0L : 1L);
      addObjects(
          batch, RowKeys.getFirstNumber(rowKey), addedCount, getSize(after) - getSize(before));
    }
  }

  /** {@code rowCount} is 1 for a new row of the version table, and -1 for a deleted one. */
  void addVersionRows(KeyValueBatch batch, long bucketId, ObjectInfo info, int rowCount) {
    BucketUsage.Builder usage = getUsage(batch, bucketId).toBuilder();
    if (info.getIsDeleteMarker()) {
      usage.setDeleteMarkerCount(usage.getDeleteMarkerCount() + rowCount);
    } else {
      usage
          .setVersionCount(usage.getVersionCount() + rowCount)
          .setBytes(usage.getBytes() + rowCount * info.getSize());
    }
    putUsage(batch, bucketId, usage.build());
  }

  /** Counts the next object rows. */
  void countRows(KeyValueBatch batch, int maxRowCount) {
    if (Arrays.equals(uncountedRowKey, END_ROW_KEY)) {
      return;
    }
    try (var cursor = batch.openCursor(uncountedRowKey, END_ROW_KEY)) {
      for (int rowCount = 0; cursor.isValid() && rowCount < maxRowCount; rowCount++) {
        long size = getSize(Rows.parseRow(ObjectRow.parser(), cursor.getValue()));
        addObjects(batch, RowKeys.getFirstNumber(cursor.getKey()), 1, size);
        cursor.next();
      }
      uncountedRowKey = cursor.isValid() ? cursor.getKey() : END_ROW_KEY;
    }
    batch.put(CURSOR_KEY, uncountedRowKey);
  }

  /** Returns whether all object rows are counted. */
  public static boolean isComplete(KeyValueReader store) {
    return Arrays.equals(readCursor(store), END_ROW_KEY);
  }

  /** Caches the rows that the next {@link #countRows} will read, and returns their number. */
  public static int prefetchUncountedRows(KeyValueReader store, int maxRowCount) {
    int rowCount = 0;
    try (var cursor = store.openCursor(readCursor(store), END_ROW_KEY)) {
      for (; cursor.isValid() && rowCount < maxRowCount; cursor.next()) {
        rowCount++;
      }
    }
    return rowCount;
  }

  static ShardUsage readUsage(KeyValueReader store, UsageRequest request) {
    var usage = ShardUsage.newBuilder();
    byte[] prefix =
        request.getBucketId() == 0
            ? RowKeys.createKey(RowKeys.USAGE)
            : createRowKey(request.getBucketId());
    try (var cursor = store.openPrefixCursor(prefix)) {
      for (; cursor.isValid(); cursor.next()) {
        usage.putUsagesByBucketId(
            RowKeys.getFirstNumber(cursor.getKey()),
            Rows.parseRow(BucketUsage.parser(), cursor.getValue()));
      }
    }
    byte[] uncountedKey = readCursor(store);
    if (!Arrays.equals(uncountedKey, END_ROW_KEY)) {
      usage.setFirstUncountedBucketId(RowKeys.getFirstNumber(uncountedKey));
    }
    return usage.build();
  }

  private void addObjects(KeyValueBatch batch, long bucketId, long objectCount, long byteCount) {
    BucketUsage usage = getUsage(batch, bucketId);
    putUsage(
        batch,
        bucketId,
        usage.toBuilder()
            .setObjectCount(usage.getObjectCount() + objectCount)
            .setVersionCount(usage.getVersionCount() + objectCount)
            .setBytes(usage.getBytes() + byteCount)
            .build());
  }

  private BucketUsage getUsage(KeyValueReader store, long bucketId) {
    BucketUsage usage = usagesByBucketId.get(bucketId);
    if (usage == null) {
      usage = Rows.findRow(store, BucketUsage.parser(), createRowKey(bucketId));
    }
    return Objects.requireNonNullElse(usage, BucketUsage.getDefaultInstance());
  }

  /** An empty bucket has no row, so a deleted one leaves none. */
  private void putUsage(KeyValueBatch batch, long bucketId, BucketUsage usage) {
    if (usage.getSerializedSize() == 0) {
      usagesByBucketId.remove(bucketId);
      batch.delete(createRowKey(bucketId));
    } else {
      usagesByBucketId.put(bucketId, usage);
      batch.put(createRowKey(bucketId), usage.toByteArray());
    }
  }

  static byte[] readCursor(KeyValueReader store) {
    return Objects.requireNonNullElse(store.get(CURSOR_KEY), FIRST_ROW_KEY);
  }

  private static byte[] createRowKey(long bucketId) {
    return RowKeys.createKey(RowKeys.USAGE, bucketId);
  }

  private static long getSize(@Nullable ObjectRow row) {
    return row == null ? 0 : row.getInfo().getSize();
  }
}

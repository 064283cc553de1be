package io.homeward.shard.state;

import com.google.protobuf.ByteString;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.SubscriptionOrBuilder;
import java.util.ArrayList;
import java.util.List;

/**
 * The next rows of a subscription's backfill: the bucket's current objects and then, for a standby,
 * its other versions and delete markers.
 *
 * @param nextCursor empty after the last page
 */
public record BackfillPage(List<Entry> entries, ByteString nextCursor) {
  /** A version or delete marker of {@code key}. */
  public record Entry(String key, ObjectRow row) {}

  public static BackfillPage read(
      KeyValueReader store, SubscriptionOrBuilder subscription, int maxRowCount) {
    List<Byte> tables =
        subscription.getSubscriber().hasEvents()
            ? List.of(RowKeys.OBJECT)
            : List.of(RowKeys.OBJECT, RowKeys.VERSION);
    return readTables(
        store, tables, subscription.getBucketId(), subscription.getBackfillCursor(), maxRowCount);
  }

  /** Reads both tables from {@code startCursor} on, which is empty at the start. */
  public static BackfillPage readVersions(
      KeyValueReader store, long bucketId, ByteString startCursor, int maxRowCount) {
    return readTables(
        store, List.of(RowKeys.OBJECT, RowKeys.VERSION), bucketId, startCursor, maxRowCount);
  }

  private static BackfillPage readTables(
      KeyValueReader store,
      List<Byte> tables,
      long bucketId,
      ByteString startCursor,
      int maxRowCount) {
    List<Entry> entries = new ArrayList<>();
    for (byte table : tables) {
      byte[] prefix = RowKeys.createKey(table, bucketId);
      try (var cursor = Rows.openPrefixCursor(store, prefix, startCursor.toByteArray())) {
        for (; cursor.isValid(); cursor.next()) {
          byte[] rowKey = cursor.getKey();
          if (entries.size() == maxRowCount) {
            return new BackfillPage(entries, ByteString.copyFrom(rowKey));
          }
          String key =
              table == RowKeys.OBJECT
                  ? RowKeys.getObjectKey(rowKey)
                  : RowKeys.getVersionedKey(rowKey);
          entries.add(new Entry(key, Rows.parseRow(ObjectRow.parser(), cursor.getValue())));
        }
      }
    }
    return new BackfillPage(entries, ByteString.EMPTY);
  }
}

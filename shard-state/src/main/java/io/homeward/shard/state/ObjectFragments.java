package io.homeward.shard.state;

import com.google.protobuf.ByteString;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.FoundKey;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.storage.Fragment;
import java.util.ArrayList;
import java.util.List;

/**
 * A page of a scan over all objects of a shard, with their fragments.
 *
 * @param nextCursor empty at the end
 */
public record ObjectFragments(List<Version> versions, ByteString nextCursor) {
  /** An object weighs its number of fragments, and at least 1. */
  private static final int MAX_PAGE_WEIGHT = 2000;

  /** An object's current version. */
  public record Version(FoundKey key, long number, List<Fragment> fragments) {
    public boolean isCurrent(KeyValueReader store) {
      byte[] rowKey = RowKeys.createObjectKey(key.getBucketId(), key.getKey());
      ObjectRow row = Rows.findRow(store, ObjectRow.parser(), rowKey);
      return row != null && row.getInfo().getVersion() == number;
    }
  }

  /** Reads the objects from {@code startCursor} on, which is empty at the start. */
  public static ObjectFragments readPage(KeyValueReader store, ByteString startCursor) {
    List<Version> versions = new ArrayList<>();
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.OBJECT))) {
      cursor.seek(startCursor.toByteArray());
      for (int weight = 0; cursor.isValid() && weight < MAX_PAGE_WEIGHT; cursor.next()) {
        ObjectRow row = Rows.parseRow(ObjectRow.parser(), cursor.getValue());
        FoundKey key =
            FoundKey.newBuilder()
                .setBucketId(RowKeys.getFirstNumber(cursor.getKey()))
                .setKey(RowKeys.getObjectKey(cursor.getKey()))
                .build();
        List<Fragment> fragments = ObjectTable.readAllFragments(store, row);
        versions.add(new Version(key, row.getInfo().getVersion(), fragments));
        weight += Math.max(1, fragments.size());
      }
      return new ObjectFragments(
          versions, cursor.isValid() ? ByteString.copyFrom(cursor.getKey()) : ByteString.EMPTY);
    }
  }
}

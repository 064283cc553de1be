package io.homeward.shard.state;

import com.google.protobuf.ByteString;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.FoundKey;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.SegmentRow;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.storage.Fragment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * A current or noncurrent version with its fragments, as a scan of a whole shard finds it.
 *
 * @param masterKeyIds of its own secret and its parts' secrets, with 0 for none
 * @param lacksParts the rows of its last parts have not arrived from another home
 */
public record StoredVersion(
    FoundKey key,
    long number,
    List<Fragment> fragments,
    Set<Long> masterKeyIds,
    boolean lacksParts) {
  /** In ascending order, so that one cursor covers both. */
  private static final byte[] TABLES = {RowKeys.OBJECT, RowKeys.VERSION};

  public boolean exists(KeyValueReader store) {
    return KeyRows.read(store, key.getBucketId(), key.getKey()).findByNumber(number) != null;
  }

  /**
   * Passes the versions from {@code startCursor} on to {@code visit}, until the weights that it
   * returns reach {@code maxWeight}. Returns the next cursor. The first and the last are empty.
   */
  static ByteString scanPage(
      KeyValueReader store,
      ByteString startCursor,
      int maxWeight,
      ToIntFunction<StoredVersion> visit) {
    int weight = 0;
    for (byte table : TABLES) {
      try (var cursor =
          Rows.openPrefixCursor(store, RowKeys.createKey(table), startCursor.toByteArray())) {
        for (; cursor.isValid(); cursor.next()) {
          if (weight >= maxWeight) {
            return ByteString.copyFrom(cursor.getKey());
          }
          weight += visit.applyAsInt(readVersion(store, cursor.getKey(), cursor.getValue()));
        }
      }
    }
    return ByteString.EMPTY;
  }

  private static StoredVersion readVersion(KeyValueReader store, byte[] rowKey, byte[] value) {
    ObjectRow row = Rows.parseRow(ObjectRow.parser(), value);
    ObjectInfo info = row.getInfo();
    boolean isCurrent = rowKey[0] == RowKeys.OBJECT;
    FoundKey.Builder key =
        FoundKey.newBuilder()
            .setBucketId(RowKeys.getFirstNumber(rowKey))
            .setKey(isCurrent ? RowKeys.getObjectKey(rowKey) : RowKeys.getVersionedKey(rowKey))
            .setIsNoncurrent(!isCurrent);
    if (info.getHasVersionId() || !isCurrent) {
      key.getVersionIdBuilder().setNumber(info.getHasVersionId() ? info.getVersion() : 0);
    }
    List<Fragment> fragments = new ArrayList<>(row.getFragmentsList());
    Set<Long> masterKeyIds = new HashSet<>(Set.of(row.getSecret().getMasterKeyId()));
    for (int index = 0; index < row.getSegmentCount(); index++) {
      SegmentRow segment = ObjectTable.getSegment(store, row, index);
      fragments.addAll(segment.getFragmentsList());
      masterKeyIds.add(segment.getSecret().getMasterKeyId());
    }
    return new StoredVersion(
        key.build(),
        info.getVersion(),
        fragments,
        masterKeyIds,
        VersionCopies.lacksParts(store, row));
  }
}

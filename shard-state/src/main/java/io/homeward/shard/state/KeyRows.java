package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.Keys;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.VersionHeadRow;
import io.homeward.protocol.object.VersionId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the versions of one key. The newest is in the object table, unless it is a delete marker.
 * All others, and all markers, are in the version table. Only {@link #findPredecessor} seeks, so
 * the cost of the other methods is independent of how many versions the key has or had.
 *
 * <p>An instance is outdated after a change of its key.
 */
final class KeyRows {
  private final KeyValueReader store;
  private final long bucketId;
  private final String key;
  private final byte[] objectRowKey;
  private final @Nullable ObjectRow current;

  /** Null until it is needed. */
  private @Nullable VersionHeadRow head;

  private KeyRows(KeyValueReader store, long bucketId, String key, boolean readsObjectRow) {
    this.store = store;
    this.bucketId = bucketId;
    this.key = key;
    objectRowKey = RowKeys.createObjectKey(bucketId, key);
    current = readsObjectRow ? Rows.findRow(store, ObjectRow.parser(), objectRowKey) : null;
  }

  static KeyRows read(KeyValueReader store, long bucketId, String key) {
    return new KeyRows(store, bucketId, key, /* readsObjectRow= */ true);
  }

  /** Reads at most the object row, and not even that if {@code isNewKey} says that it is absent. */
  static KeyRows readUnversioned(
      KeyValueReader store, long bucketId, String key, boolean isNewKey) {
    var rows = new KeyRows(store, bucketId, key, /* readsObjectRow= */ !isNewKey);
    rows.head = VersionHeadRow.getDefaultInstance();
    return rows;
  }

  long getBucketId() {
    return bucketId;
  }

  String getKey() {
    return key;
  }

  byte[] getObjectRowKey() {
    return objectRowKey;
  }

  byte[] createVersionRowKey(long version) {
    return RowKeys.createVersionKey(bucketId, key, version);
  }

  byte[] createHeadRowKey() {
    return RowKeys.createVersionHeadKey(bucketId, key);
  }

  VersionHeadRow getHead() {
    if (head == null) {
      head = readHead(store, bucketId, key);
    }
    return head;
  }

  static VersionHeadRow readHead(KeyValueReader store, long bucketId, String key) {
    return Objects.requireNonNullElse(
        Rows.findRow(store, VersionHeadRow.parser(), RowKeys.createVersionHeadKey(bucketId, key)),
        VersionHeadRow.getDefaultInstance());
  }

  /** Returns the newest version, unless it is a delete marker. */
  @Nullable ObjectRow findCurrent() {
    return current;
  }

  /** Returns the newest version or delete marker. */
  @Nullable ObjectRow findNewest() {
    return current == null && getHead().hasNewestMarker()
        ? ObjectRow.newBuilder().setInfo(getHead().getNewestMarker()).build()
        : current;
  }

  boolean isNewest(ObjectRow row) {
    ObjectRow newest = findNewest();
    return newest != null && newest.getInfo().getVersion() == row.getInfo().getVersion();
  }

  /** Returns the version or marker with this {@code ObjectInfo.version}, null version or not. */
  @Nullable ObjectRow findByNumber(long version) {
    return current != null && current.getInfo().getVersion() == version
        ? current
        : Rows.findRow(store, ObjectRow.parser(), createVersionRowKey(version));
  }

  @Nullable ObjectRow findById(VersionId id) {
    if (id.getNumber() == 0) {
      ObjectRow newest = findNewest();
      return newest == null || !newest.getInfo().getHasVersionId()
          ? newest
          : findNoncurrentNullVersion();
    }
    ObjectRow row = findByNumber(id.getNumber());
    return row != null && row.getInfo().getHasVersionId() ? row : null;
  }

  boolean hasNullVersionAbove(long version) {
    ObjectRow row = findById(VersionId.getDefaultInstance());
    return row != null && row.getInfo().getVersion() > version;
  }

  @Nullable ObjectRow findNoncurrentNullVersion() {
    long version = getHead().getNoncurrentNullVersion();
    return version == 0 ? null : findByNumber(version);
  }

  /** Returns the newest version or marker that is older than {@code row}. */
  @Nullable ObjectRow findPredecessor(ObjectRow row) {
    // Starting here, the cursor skips no tombstone of a newer version.
    byte[] start = Keys.getSuccessor(createVersionRowKey(row.getInfo().getVersion()));
    byte[] end = Keys.getPrefixEnd(RowKeys.createKeyVersionsPrefix(bucketId, key));
    try (var cursor = store.openCursor(start, end)) {
      return cursor.isValid() ? Rows.parseRow(ObjectRow.parser(), cursor.getValue()) : null;
    }
  }
}

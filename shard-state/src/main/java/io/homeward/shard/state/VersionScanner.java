package io.homeward.shard.state;

import com.google.protobuf.ByteString;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.Keys;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.ScanEntry;
import io.homeward.protocol.index.ScanResult;
import io.homeward.protocol.index.ScannedObject;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ObjectInfo;
import java.util.Arrays;
import java.util.Optional;

/**
 * Reads one shard's share of a listing of versions and delete markers. It merges the object table
 * with the version table, whose rows follow the object row of their key.
 */
final class VersionScanner {
  private final KeyValueReader store;
  private final long bucketId;
  private final ListQuery query;
  private final KeyValueCursor objects;
  private final KeyValueCursor versions;

  private VersionScanner(
      KeyValueReader store,
      long bucketId,
      ListQuery query,
      KeyValueCursor objects,
      KeyValueCursor versions) {
    this.store = store;
    this.bucketId = bucketId;
    this.query = query;
    this.objects = objects;
    this.versions = versions;
  }

  static ScanResult scanVersions(KeyValueReader store, long bucketId, ListQuery query) {
    StartKeys start = findStartKeys(store, bucketId, query);
    try (var objects =
            Rows.openPrefixCursor(
                store, RowKeys.createObjectKey(bucketId, query.getPrefix()), start.objectKey());
        var versions =
            Rows.openPrefixCursor(
                store,
                RowKeys.createVersionPrefix(bucketId, query.getPrefix()),
                start.versionKey())) {
      KeyScanner.announceSeeks(
          objects,
          query,
          RowKeys::getObjectKey,
          prefix -> RowKeys.createObjectKey(bucketId, prefix));
      KeyScanner.announceSeeks(
          versions,
          query,
          RowKeys::getVersionedKey,
          prefix -> RowKeys.createVersionPrefix(bucketId, prefix));
      return new VersionScanner(store, bucketId, query, objects, versions).readEntries();
    }
  }

  /** The row keys from which a scan continues in the object table and in the version table. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record StartKeys(byte[] objectKey, byte[] versionKey) {
    static StartKeys afterPrefix(long bucketId, String prefix) {
      return new StartKeys(
          Keys.getPrefixEnd(RowKeys.createObjectKey(bucketId, prefix)),
          Keys.getPrefixEnd(RowKeys.createVersionPrefix(bucketId, prefix)));
    }
  }

  private static StartKeys findStartKeys(KeyValueReader store, long bucketId, ListQuery query) {
    String key = query.getStartAfter();
    Optional<String> commonPrefix = KeyScanner.findCommonPrefix(query, key);
    if (commonPrefix.isPresent()) {
      return StartKeys.afterPrefix(bucketId, commonPrefix.get());
    }
    byte[] objectKey = RowKeys.createObjectKey(bucketId, key);
    byte[] versionsPrefix = RowKeys.createKeyVersionsPrefix(bucketId, key);
    if (!query.hasStartAfterVersion()) {
      return new StartKeys(Keys.getSuccessor(objectKey), Keys.getPrefixEnd(versionsPrefix));
    }
    KeyRows rows = KeyRows.read(store, bucketId, key);
    long version = query.getStartAfterVersion().getNumber();
    if (version == 0) {
      ObjectRow nullVersion = rows.findById(query.getStartAfterVersion());
      if (nullVersion == null) {
        return new StartKeys(objectKey, versionsPrefix);
      }
      version = nullVersion.getInfo().getVersion();
    }
    // The deletion of the previous page's versions may have made an older one current.
    ObjectRow current = rows.findCurrent();
    boolean listsCurrent =
        current != null && Long.compareUnsigned(current.getInfo().getVersion(), version) < 0;
    return new StartKeys(
        listsCurrent ? objectKey : Keys.getSuccessor(objectKey),
        Keys.getSuccessor(rows.createVersionRowKey(version)));
  }

  private ScanResult readEntries() {
    var result = ScanResult.newBuilder();
    while (hasMoreRows() && result.getEntriesCount() < query.getMaxEntryCount()) {
      result.addEntries(readEntry());
    }
    return result.setHasMore(hasMoreRows()).build();
  }

  private boolean hasMoreRows() {
    return objects.isValid() || versions.isValid();
  }

  /** Returns the next entry, and moves the cursors past the rows that it covers. */
  private ScanEntry.Builder readEntry() {
    boolean isCurrent = isObjectRowNext();
    KeyValueCursor cursor = isCurrent ? objects : versions;
    String key =
        isCurrent
            ? RowKeys.getObjectKey(cursor.getKey())
            : RowKeys.getVersionedKey(cursor.getKey());
    Optional<String> commonPrefix = KeyScanner.findCommonPrefix(query, key);
    if (commonPrefix.isPresent()) {
      StartKeys next = StartKeys.afterPrefix(bucketId, commonPrefix.get());
      skipRowsBefore(objects, next.objectKey());
      skipRowsBefore(versions, next.versionKey());
      return ScanEntry.newBuilder().setCommonPrefix(commonPrefix.get());
    }
    ObjectInfo info = Rows.parseRow(ObjectRow.parser(), cursor.getValue()).getInfo();
    cursor.next();
    boolean isNewest = isCurrent || (info.getIsDeleteMarker() && isNewestMarker(key, info));
    ObjectInfo listed = info.toBuilder().clearMetadata().setIsNoncurrent(!isNewest).build();
    return ScanEntry.newBuilder()
        .setObject(
            ScannedObject.newBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .setVersion(info.getVersion())
                .setInfo(listed.toByteString()));
  }

  private boolean isObjectRowNext() {
    if (!objects.isValid() || !versions.isValid()) {
      return objects.isValid();
    }
    byte[] objectRowKey = objects.getKey();
    byte[] objectKey = Arrays.copyOfRange(objectRowKey, RowKeys.PREFIX_SIZE, objectRowKey.length);
    return Arrays.compareUnsigned(objectKey, RowKeys.getVersionedKeyBytes(versions.getKey())) <= 0;
  }

  private boolean isNewestMarker(String key, ObjectInfo marker) {
    return KeyRows.readHead(store, bucketId, key).getNewestMarker().getVersion()
        == marker.getVersion();
  }

  /** A needless seek would pass the same tombstones again. */
  private static void skipRowsBefore(KeyValueCursor cursor, byte[] rowKey) {
    if (cursor.isValid() && Arrays.compareUnsigned(cursor.getKey(), rowKey) < 0) {
      cursor.seek(rowKey);
    }
  }
}

package io.homeward.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.Keys;
import io.homeward.protocol.cluster.Abandonment;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.DeleteObjects;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.TombstoneKeys;
import io.homeward.protocol.object.ObjectInfo;
import java.util.Arrays;
import java.util.Optional;

/**
 * Remembers what is deleted while a former primary may have versions that the bucket lacks, so that
 * a recovery revives none. A row holds only a hash, and is deleted after the abandonment.
 */
public final class DeletionTombstones {
  /** The number that stands for every null version of a key, as in a {@code VersionId}. */
  static final long NULL_VERSION = 0;

  private static final int HASH_BYTE_COUNT = 16;
  private static final int PAGE_ROW_COUNT = 1000;

  private DeletionTombstones() {}

  /** Also records a delete that found nothing, since only the former primary may have it. */
  static void recordDeletes(
      KeyValueBatch batch,
      long bucketId,
      BucketSettings settings,
      DeleteObjects deletes,
      CommandResult result) {
    if (!needsTombstones(settings)) {
      return;
    }
    for (int index = 0; index < deletes.getObjectsCount(); index++) {
      DeleteObject delete = deletes.getObjects(index);
      // Any other delete adds a marker, below which a recovered version stays.
      if (result.getDeleteStatuses(index) == IndexStatus.INDEX_STATUS_OK
          && (delete.hasVersionId() || !BucketSettingsTable.isVersioned(settings))) {
        batch.put(
            createRowKey(bucketId, settings, delete.getKey(), delete.getVersionId().getNumber()),
            new byte[0]);
      }
    }
  }

  /**
   * A null version from since the failover has replaced every lost one. An earlier one must not
   * hide a lost overwrite.
   */
  static void recordExpiry(
      KeyValueBatch batch, long bucketId, BucketSettings settings, String key, ObjectInfo info) {
    if (needsTombstones(settings)) {
      boolean replacesLostVersions =
          !info.getHasVersionId() && info.getVersion() >= settings.getMinimumNumber();
      long number = replacesLostVersions ? NULL_VERSION : info.getVersion();
      batch.put(createRowKey(bucketId, settings, key, number), new byte[0]);
    }
  }

  /** Returns whether the former primary's version {@code info} must stay absent. */
  static boolean isDeleted(
      KeyValueReader store, long bucketId, BucketSettings settings, String key, ObjectInfo info) {
    return hasTombstone(store, bucketId, settings, key, info.getVersion())
        || (!info.getHasVersionId() && hasTombstone(store, bucketId, settings, key, NULL_VERSION));
  }

  /** {@code number} is that of a version, or {@link #NULL_VERSION}. */
  static boolean hasTombstone(
      KeyValueReader store, long bucketId, BucketSettings settings, String key, long number) {
    return needsTombstones(settings)
        && store.get(createRowKey(bucketId, settings, key, number)) != null;
  }

  /** Returns whether the shard has any tombstone, needed or not. */
  public static boolean hasRows(KeyValueReader store) {
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.DELETION_TOMBSTONE))) {
      return cursor.isValid();
    }
  }

  /** Returns the command that deletes the next rows whose abandonment has ended. */
  public static Optional<StandbyCommand> createCleanup(KeyValueReader store) {
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.DELETION_TOMBSTONE))) {
      var keys = TombstoneKeys.newBuilder();
      while (cursor.isValid() && keys.getRowKeysCount() < PAGE_ROW_COUNT) {
        long bucketId = RowKeys.getFirstNumber(cursor.getKey());
        long generation = RowKeys.getSecondNumber(cursor.getKey());
        BucketSettings settings = BucketSettingsTable.readSettings(store, bucketId);
        if (needsTombstones(settings)
            && settings.getFailoverGeneration() == generation
            && !Fences.isStoredBucketClosed(store, bucketId)) {
          cursor.seek(Keys.getPrefixEnd(createPrefix(bucketId, generation)));
        } else {
          keys.addRowKeys(ByteString.copyFrom(cursor.getKey()).substring(1));
          cursor.next();
        }
      }
      return keys.getRowKeysCount() == 0
          ? Optional.empty()
          : Optional.of(StandbyCommand.newBuilder().setObsoleteTombstones(keys).build());
    }
  }

  static void deleteRows(KeyValueBatch batch, TombstoneKeys keys) {
    for (ByteString key : keys.getRowKeysList()) {
      batch.delete(Bytes.concat(RowKeys.createKey(RowKeys.DELETION_TOMBSTONE), key.toByteArray()));
    }
  }

  /** Both fields are set only from feature version 5 on. */
  static boolean needsTombstones(BucketSettings settings) {
    Abandonment abandonment = settings.getStandby().getAbandonment();
    return abandonment.getHasDisjointNumbers() || abandonment.getHasLateTombstones();
  }

  private static byte[] createPrefix(long bucketId, long failoverGeneration) {
    return RowKeys.createKey(RowKeys.DELETION_TOMBSTONE, bucketId, failoverGeneration);
  }

  private static byte[] createRowKey(
      long bucketId, BucketSettings settings, String key, long number) {
    byte[] hash =
        Hashing.sha256().newHasher().putLong(number).putString(key, UTF_8).hash().asBytes();
    return Bytes.concat(
        createPrefix(bucketId, settings.getFailoverGeneration()),
        Arrays.copyOf(hash, HASH_BYTE_COUNT));
  }
}

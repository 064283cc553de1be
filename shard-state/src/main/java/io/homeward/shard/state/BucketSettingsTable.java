package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.VersioningState;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The logged settings of buckets. Every write evaluates them, so they are also held in memory. */
final class BucketSettingsTable {
  private final Map<Long, BucketSettings> settingsByBucketId = new HashMap<>();

  void clearCache() {
    settingsByBucketId.clear();
  }

  BucketSettings getSettings(KeyValueReader store, long bucketId) {
    return settingsByBucketId.computeIfAbsent(bucketId, id -> readSettings(store, id));
  }

  void putSettings(KeyValueBatch batch, long bucketId, BucketSettings next) {
    BucketSettings stored = getSettings(batch, bucketId);
    // Invariant: an unversioned bucket has no version rows, so its writes need not read them.
    if (isVersioned(stored) && !isVersioned(next)) {
      next = next.toBuilder().setVersioning(VersioningState.VERSIONING_STATE_SUSPENDED).build();
    }
    if (!next.getLifecycle().equals(stored.getLifecycle())) {
      Expiries.deleteProgress(batch, bucketId);
    }
    settingsByBucketId.put(bucketId, next);
    batch.put(createRowKey(bucketId), next.toByteArray());
  }

  static BucketSettings readSettings(KeyValueReader store, long bucketId) {
    return Objects.requireNonNullElse(
        Rows.findRow(store, BucketSettings.parser(), createRowKey(bucketId)),
        BucketSettings.getDefaultInstance());
  }

  /** Returns whether versioning is enabled or suspended. */
  static boolean isVersioned(BucketSettings settings) {
    return settings.getVersioning() != VersioningState.VERSIONING_STATE_UNVERSIONED;
  }

  private static byte[] createRowKey(long bucketId) {
    return RowKeys.createKey(RowKeys.BUCKET_SETTINGS, bucketId);
  }
}

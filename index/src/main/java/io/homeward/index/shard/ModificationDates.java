package io.homeward.index.shard;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.object.ObjectInfo;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each version a Last-Modified that is not before that of the key's previous version,
 * whatever the leaders' clocks read, and marks a date that does not tell the two apart. Deleted
 * keys share a bounded number of rows; a collision can only raise a date or mark it needlessly.
 */
final class ModificationDates {
  private static final byte[] LATEST_DATE_KEY = RowKeys.createKey(RowKeys.DELETED_DATE);
  private static final int HASH_MASK = 0xFFFF;

  /** The maximum over all rows, which saves a put the read of its own. */
  private long latestDeletedMillis;

  void reloadState(KeyValueReader store) {
    latestDeletedMillis = readMillis(store, LATEST_DATE_KEY);
  }

  /** Dates {@code info}, which replaces {@code previous} in the row {@code rowKey}. */
  void assignDate(
      KeyValueReader store,
      WriteTime time,
      byte[] rowKey,
      @Nullable ObjectRow previous,
      ObjectInfo.Builder info) {
    long previousMillis = 0;
    if (previous != null) {
      previousMillis = previous.getInfo().getLastModifiedMillis();
    } else if (!isLaterSecond(time.nowMillis(), latestDeletedMillis)) {
      previousMillis = readMillis(store, createDateKey(rowKey));
    }
    info.setLastModifiedMillis(Math.max(time.nowMillis(), previousMillis))
        .setIsDateAmbiguous(time.tracksDates() && !isLaterSecond(time.nowMillis(), previousMillis));
  }

  void recordDeletion(KeyValueBatch batch, WriteTime time, byte[] rowKey, ObjectInfo deleted) {
    byte[] dateKey = createDateKey(rowKey);
    long modifiedMillis = deleted.getLastModifiedMillis();
    if (!time.tracksDates() || modifiedMillis <= readMillis(batch, dateKey)) {
      return;
    }
    batch.put(dateKey, Longs.toByteArray(modifiedMillis));
    if (modifiedMillis > latestDeletedMillis) {
      latestDeletedMillis = modifiedMillis;
      batch.put(LATEST_DATE_KEY, Longs.toByteArray(modifiedMillis));
    }
  }

  private static boolean isLaterSecond(long millis, long otherMillis) {
    return millis / 1000 > otherMillis / 1000;
  }

  private static byte[] createDateKey(byte[] rowKey) {
    int hash = Hashing.murmur3_32_fixed().hashBytes(rowKey).asInt();
    return RowKeys.createKey(RowKeys.DELETED_DATE, hash & HASH_MASK);
  }

  private static long readMillis(KeyValueReader store, byte[] dateKey) {
    byte[] value = store.get(dateKey);
    return value == null ? 0 : Longs.fromByteArray(value);
  }
}

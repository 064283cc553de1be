package io.homeward.shard.state;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.DeletedDatesRow;
import io.homeward.protocol.index.DeletedDatesRow.Deletion;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.object.NoncurrentPeriod;
import io.homeward.protocol.object.ObjectInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each version a Last-Modified that is not before that of the key's previous version,
 * whatever the leaders' clocks read, and marks a date that does not tell the two apart. Deleted
 * keys share a bounded number of rows. Each row has the dates of its latest deletions by
 * fingerprint, and one upper bound for all earlier ones.
 */
final class ModificationDates {
  private static final byte[] LATEST_DATE_KEY = RowKeys.createKey(RowKeys.DELETED_DATE);
  private static final int HASH_MASK = 0xFFFF;
  private static final int MAX_DELETIONS_PER_ROW = 8;
  private static final int MAX_NONCURRENT_PERIOD_COUNT = 16;

  /** Far exceeds the difference between two leaders' clocks. */
  private static final long MAX_DELETION_AGE_MILLIS = 60_000;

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
      previousMillis = getLatestMillis(previous.getInfo());
    } else if (!isLaterSecond(time.nowMillis(), latestDeletedMillis)) {
      previousMillis = getDeletedMillis(readRow(store, rowKey), rowKey);
    }
    previousMillis = Math.max(previousMillis, time.minimumDateMillis());
    info.setLastModifiedMillis(Math.max(time.nowMillis(), previousMillis))
        .setIsDateAmbiguous(time.tracksDates() && !isLaterSecond(time.nowMillis(), previousMillis));
  }

  /** Returns {@code row} as it is stored once {@code successor} has made it noncurrent. */
  static ObjectRow markSuperseded(ObjectRow row, ObjectRow successor) {
    ObjectRow.Builder marked = row.toBuilder();
    ObjectInfo.Builder info = marked.getInfoBuilder().clearRestoredMillis();
    info.setSupersededMillis(successor.getInfo().getLastModifiedMillis());
    if (!isLaterSecond(info.getSupersededMillis(), info.getLastModifiedMillis())) {
      info.setIsDateAmbiguous(true);
    }
    return marked.build();
  }

  /** Returns {@code row} as it is stored once {@code successor} is destroyed. It keeps its date. */
  static ObjectRow markRestored(ObjectRow row, ObjectRow successor, WriteTime time) {
    ObjectRow.Builder marked = row.toBuilder();
    marked
        .getInfoBuilder()
        .clearSupersededMillis()
        .setRestoredMillis(Math.max(time.nowMillis(), getLatestMillis(successor.getInfo())));
    return marked.build();
  }

  /** Like {@link #markRestored}, and records what was current in place of {@code row}. */
  static ObjectRow markSuccessorDestroyed(ObjectRow row, ObjectRow successor, WriteTime time) {
    ObjectRow restored = markRestored(row, successor, time);
    if (time.featureVersion() < FeatureVersion.V5) {
      return restored;
    }
    ObjectInfo destroyed = successor.getInfo();
    long destroyedMillis = destroyed.getLastModifiedMillis();
    List<NoncurrentPeriod> periods = new ArrayList<>(row.getInfo().getNoncurrentPeriodsList());
    // Versions between the two were destroyed while noncurrent, and have left no other trace.
    addPeriod(
        periods, row.getInfo().getSupersededMillis(), destroyedMillis, /* hasOnlyMarkers= */ false);
    addPeriod(
        periods,
        destroyedMillis,
        restored.getInfo().getRestoredMillis(),
        destroyed.getIsDeleteMarker()
            && destroyed.getNoncurrentPeriodsList().stream()
                .allMatch(NoncurrentPeriod::getHasOnlyMarkers));
    ObjectRow.Builder marked = restored.toBuilder();
    marked.getInfoBuilder().clearNoncurrentPeriods().addAllNoncurrentPeriods(periods);
    return marked.build();
  }

  /** Above the limit, the two oldest periods and the time between them become one. */
  private static void addPeriod(
      List<NoncurrentPeriod> periods, long startMillis, long endMillis, boolean hasOnlyMarkers) {
    if (startMillis < endMillis) {
      periods.add(
          NoncurrentPeriod.newBuilder()
              .setStartMillis(startMillis)
              .setEndMillis(endMillis)
              .setHasOnlyMarkers(hasOnlyMarkers)
              .build());
    }
    if (periods.size() > MAX_NONCURRENT_PERIOD_COUNT) {
      long oldestMillis = periods.removeFirst().getStartMillis();
      periods.set(
          0,
          periods.getFirst().toBuilder()
              .setStartMillis(oldestMillis)
              .clearHasOnlyMarkers()
              .build());
    }
  }

  /** Returns a time that is not before any date of the key whose newest version is {@code info}. */
  private static long getLatestMillis(ObjectInfo info) {
    return Math.max(info.getLastModifiedMillis(), info.getRestoredMillis());
  }

  void recordDeletion(KeyValueBatch batch, WriteTime time, byte[] rowKey, ObjectInfo deleted) {
    if (!time.tracksDates()) {
      return;
    }
    long modifiedMillis = deleted.getLastModifiedMillis();
    long bucketId = RowKeys.getFirstNumber(rowKey);
    if (modifiedMillis > readBucketMillis(batch, bucketId)) {
      batch.put(
          RowKeys.createKey(RowKeys.BUCKET_DATE, bucketId), Longs.toByteArray(modifiedMillis));
    }
    DeletedDatesRow row = readRow(batch, rowKey);
    if (modifiedMillis <= getDeletedMillis(row, rowKey)) {
      return;
    }
    batch.put(createDateKey(rowKey), addDeletion(row, time, rowKey, modifiedMillis).toByteArray());
    if (modifiedMillis > latestDeletedMillis) {
      latestDeletedMillis = modifiedMillis;
      batch.put(LATEST_DATE_KEY, Longs.toByteArray(modifiedMillis));
    }
  }

  /** Returns the latest date of the bucket's deleted objects, which bounds its successor's. */
  static long readBucketMillis(KeyValueReader store, long bucketId) {
    return readMillis(store, RowKeys.createKey(RowKeys.BUCKET_DATE, bucketId));
  }

  private static DeletedDatesRow addDeletion(
      DeletedDatesRow row, WriteTime time, byte[] rowKey, long modifiedMillis) {
    long fingerprint = computeFingerprint(rowKey);
    List<Deletion> deletions = new ArrayList<>(row.getDeletionsList());
    deletions.removeIf(deletion -> deletion.getFingerprint() == fingerprint);
    deletions.add(
        Deletion.newBuilder()
            .setFingerprint(fingerprint)
            .setModifiedMillis(modifiedMillis)
            .build());
    deletions.sort(Comparator.comparingLong(Deletion::getModifiedMillis));
    long earlierMillis = row.getEarlierMillis();
    while (!deletions.isEmpty()
        && (deletions.size() > MAX_DELETIONS_PER_ROW
            || deletions.getFirst().getModifiedMillis()
                < time.nowMillis() - MAX_DELETION_AGE_MILLIS)) {
      earlierMillis = Math.max(earlierMillis, deletions.removeFirst().getModifiedMillis());
    }
    return DeletedDatesRow.newBuilder()
        .setEarlierMillis(earlierMillis)
        .addAllDeletions(deletions)
        .build();
  }

  /** Returns a time that is not before the date of the key's last deleted version. */
  private static long getDeletedMillis(DeletedDatesRow row, byte[] rowKey) {
    long fingerprint = computeFingerprint(rowKey);
    return row.getDeletionsList().stream()
        .filter(deletion -> deletion.getFingerprint() == fingerprint)
        .mapToLong(Deletion::getModifiedMillis)
        .findFirst()
        .orElse(row.getEarlierMillis());
  }

  private static DeletedDatesRow readRow(KeyValueReader store, byte[] rowKey) {
    DeletedDatesRow row = Rows.findRow(store, DeletedDatesRow.parser(), createDateKey(rowKey));
    return row == null ? DeletedDatesRow.getDefaultInstance() : row;
  }

  private static long computeFingerprint(byte[] rowKey) {
    return Hashing.farmHashFingerprint64().hashBytes(rowKey).asLong();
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

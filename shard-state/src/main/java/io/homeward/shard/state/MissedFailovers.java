package io.homeward.shard.state;

import io.homeward.consensus.Terms;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.index.MissedFailoverRow;
import org.jspecify.annotations.Nullable;

/**
 * Marks the copies of buckets whose last failover this shard had no part in, as after a restore. A
 * marked primary serves no client and feeds no standby until the map's leader has compared it with
 * the bucket's other copies. A marked standby needs a backfill.
 */
final class MissedFailovers {
  private MissedFailovers() {}

  /** Returns whether the copy is marked once {@code next} has replaced {@code previous}. */
  static boolean followSettings(
      KeyValueBatch batch, long bucketId, BucketSettings previous, BucketSettings next) {
    if (next.getFailoverGeneration() == 0) {
      return false;
    }
    MissedFailoverRow row = findRow(batch, bucketId);
    if (previous.getGeneration() < next.getFailoverGeneration()
        || isRestoredIntoAttempt(batch, previous, next)) {
      // An earlier mark says what the copy was, but a reconciliation of that one does not cover
      // this failover.
      MissedFailoverRow.Builder marked =
          row != null
              ? row.toBuilder()
              : MissedFailoverRow.newBuilder()
                  .setPreviousGeneration(previous.getGeneration())
                  .setWasStandby(previous.getIsStandby());
      batch.put(
          createRowKey(bucketId),
          marked.setDetectedGeneration(next.getGeneration()).build().toByteArray());
      return true;
    }
    if (row == null) {
      return false;
    }
    if (next.getReconciledVersion() > row.getDetectedGeneration()) {
      deleteRow(batch, bucketId);
      return false;
    }
    return true;
  }

  /** Returns {@code next} as the shard stores it. */
  static BucketSettings recordAttempt(
      KeyValueReader store, BucketSettings previous, BucketSettings next) {
    if (!next.getIsFailingOver()) {
      return next;
    }
    long resumeNumber =
        previous.getIsFailingOver()
            ? previous.getAttemptResumeNumber()
            : Fences.readHeader(store).getResumeNumber();
    return next.toBuilder().setAttemptResumeNumber(resumeNumber).build();
  }

  /** A backup from between an attempt and its swap may lack the standby's last batches. */
  private static boolean isRestoredIntoAttempt(
      KeyValueReader store, BucketSettings previous, BucketSettings next) {
    return previous.getIsFailingOver()
        && previous.getFailoverGeneration() < next.getFailoverGeneration()
        && Terms.hasForcedResumeBetween(
            previous.getAttemptResumeNumber(), Fences.readHeader(store).getResumeNumber());
  }

  static boolean isMarked(KeyValueReader store, long bucketId) {
    return store.get(createRowKey(bucketId)) != null;
  }

  static @Nullable MissedFailoverRow findRow(KeyValueReader store, long bucketId) {
    return Rows.findRow(store, MissedFailoverRow.parser(), createRowKey(bucketId));
  }

  static void deleteRow(KeyValueBatch batch, long bucketId) {
    if (isMarked(batch, bucketId)) {
      batch.delete(createRowKey(bucketId));
    }
  }

  private static byte[] createRowKey(long bucketId) {
    return RowKeys.createKey(RowKeys.MISSED_FAILOVER, bucketId);
  }
}

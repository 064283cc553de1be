package io.homeward.shard.state;

import com.google.common.primitives.Ints;
import io.homeward.cluster.view.Revocations;
import io.homeward.consensus.Terms;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.RecentRevocations;
import io.homeward.protocol.index.BucketAttempt;
import io.homeward.protocol.index.BucketRow;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ShardHeader;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.SessionIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows that make a shard refuse requests: fenced sessions, closed buckets, and the header with
 * the minimum map version. Every write checks them, so they are also held in memory.
 */
final class Fences {
  private static final int FORMAT_VERSION = 1;
  private static final byte[] HEADER_KEY = RowKeys.createKey(RowKeys.HEADER);

  /** Apart from the header, which every query parses. */
  private static final byte[] WITHDRAWALS_KEY = RowKeys.createKey(RowKeys.HEADER, 1);

  private final Map<Integer, Integer> fencedSessionEpochsBySlot = new HashMap<>();
  private final Set<Long> closedBucketIds = new HashSet<>();
  private final Set<Long> fencedBucketIds = new HashSet<>();
  private final Set<Long> leasedBucketIds = new HashSet<>();
  private ShardHeader header = ShardHeader.getDefaultInstance();

  void reloadState(KeyValueReader store) {
    header = readHeader(store);
    if (header.getFormatVersion() > FORMAT_VERSION) {
      throw new IllegalStateException(
          "The shard has format_version=%d, but this release reads up to %d"
              .formatted(header.getFormatVersion(), FORMAT_VERSION));
    }
    fencedSessionEpochsBySlot.clear();
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.FENCE))) {
      for (; cursor.isValid(); cursor.next()) {
        fencedSessionEpochsBySlot.put(
            (int) RowKeys.getFirstNumber(cursor.getKey()), Ints.fromByteArray(cursor.getValue()));
      }
    }
    closedBucketIds.clear();
    listClosingAttempts(store).forEach(attempt -> closedBucketIds.add(attempt.getBucketId()));
    fencedBucketIds.clear();
    leasedBucketIds.clear();
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.BUCKET))) {
      for (; cursor.isValid(); cursor.next()) {
        cacheRole(
            RowKeys.getFirstNumber(cursor.getKey()),
            Rows.parseRow(BucketRow.parser(), cursor.getValue()));
      }
    }
  }

  static List<BucketAttempt> listClosingAttempts(KeyValueReader store) {
    List<BucketAttempt> attempts = new ArrayList<>();
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.BUCKET))) {
      for (; cursor.isValid(); cursor.next()) {
        BucketRow row = Rows.parseRow(BucketRow.parser(), cursor.getValue());
        if (row.getIsClosed()) {
          attempts.add(
              BucketAttempt.newBuilder()
                  .setBucketId(RowKeys.getFirstNumber(cursor.getKey()))
                  .setAttempt(row.getAttempt())
                  .build());
        }
      }
    }
    return attempts;
  }

  void createHeaderIfAbsent(KeyValueBatch batch) {
    if (header.getFormatVersion() == 0) {
      putHeader(batch, header.toBuilder().setFormatVersion(FORMAT_VERSION).build());
    }
  }

  /**
   * Without entries in {@code recent}, which exist only from feature version 3, {@code version}
   * applies to every principal. No earlier or later withdrawal lifts that.
   */
  void raiseMinimumMapVersion(KeyValueBatch batch, long version, RecentRevocations recent) {
    RecentRevocations stored = readRevocations(batch);
    long storedVersion = header.getMinimumMapVersion();
    RecentRevocations next = version > storedVersion ? recent : stored;
    if (next.getEntriesCount() > 0) {
      long baseVersion =
          Math.max(getBaseVersion(stored, storedVersion), getBaseVersion(recent, version));
      next = next.toBuilder().setBaseVersion(baseVersion).build();
    }
    if (!next.equals(stored)) {
      batch.put(WITHDRAWALS_KEY, next.toByteArray());
    }
    if (version > storedVersion) {
      putHeader(batch, header.toBuilder().setMinimumMapVersion(version).build());
    }
  }

  /** Returns the map version below which every principal is refused. */
  private static long getBaseVersion(RecentRevocations recent, long minimumVersion) {
    return recent.getEntriesCount() > 0 ? recent.getBaseVersion() : minimumVersion;
  }

  /** Returns false if the resume that began {@code term} has been started before. */
  boolean startResume(KeyValueBatch batch, long term) {
    long resumeNumber = Terms.getResumeNumber(term);
    if (resumeNumber == header.getResumeNumber()) {
      return false;
    }
    putHeader(batch, header.toBuilder().setResumeNumber(resumeNumber).setIsResuming(true).build());
    return true;
  }

  boolean isResuming() {
    return header.getIsResuming();
  }

  /** Returns whether a forced resume up to {@code term} may have lost commits of the session. */
  boolean mayHaveLostCommits(long sessionId, long term) {
    return Terms.getForcedResumeCount(term) > 0
        && (isRecovering(header, term)
            || SessionIds.getSessionEpoch(sessionId) < header.getMinimumSessionEpoch());
  }

  /** Returns whether the shard has yet to finish the last resume before {@code term}. */
  static boolean isRecovering(ShardHeader header, long term) {
    return header.getIsResuming() || header.getResumeNumber() != Terms.getResumeNumber(term);
  }

  void finishResume(KeyValueBatch batch) {
    putHeader(batch, header.toBuilder().clearIsResuming().build());
  }

  void fenceSessionsBelow(KeyValueBatch batch, int sessionEpoch) {
    if (sessionEpoch > header.getMinimumSessionEpoch()) {
      putHeader(batch, header.toBuilder().setMinimumSessionEpoch(sessionEpoch).build());
    }
  }

  /** Returns the highest session epoch that is fenced in any slot. */
  int getHighestSessionEpoch() {
    return fencedSessionEpochsBySlot.values().stream()
        .reduce(header.getMinimumSessionEpoch(), Math::max);
  }

  void fenceSession(KeyValueBatch batch, long sessionId) {
    int slot = SessionIds.getSlot(sessionId);
    int sessionEpoch =
        fencedSessionEpochsBySlot.merge(slot, SessionIds.getSessionEpoch(sessionId), Math::max);
    batch.put(RowKeys.createKey(RowKeys.FENCE, slot), Ints.toByteArray(sessionEpoch));
  }

  /** Within one attempt a reopen is final, so that a late close has no effect. */
  void setBucketClosed(KeyValueBatch batch, BucketAttempt attempt, boolean isClosed) {
    byte[] rowKey = RowKeys.createKey(RowKeys.BUCKET, attempt.getBucketId());
    BucketRow row = Rows.findRow(batch, BucketRow.parser(), rowKey);
    if (row != null
        && (attempt.getAttempt() < row.getAttempt()
            || (attempt.getAttempt() == row.getAttempt() && isClosed && !row.getAllowsReads()))) {
      return;
    }
    var changed =
        (row == null ? BucketRow.newBuilder() : row.toBuilder())
            .setAttempt(attempt.getAttempt())
            .setIsClosed(isClosed)
            .setAllowsReads(isClosed && attempt.getAllowsReads());
    batch.put(rowKey, changed.build().toByteArray());
    if (isClosed) {
      closedBucketIds.add(attempt.getBucketId());
    } else {
      closedBucketIds.remove(attempt.getBucketId());
    }
  }

  /**
   * Mirrors the bucket's settings in a small row, which every query reads.
   *
   * @param isUnconfirmed the bucket is a primary that {@link MissedFailovers} has marked
   */
  void followSettings(
      KeyValueBatch batch, long bucketId, BucketSettings settings, boolean isUnconfirmed) {
    boolean isFenced =
        isUnconfirmed || settings.getIsStandby() || settings.getStandby().getFailoverAttempt() != 0;
    BucketRow stored = readBucketRow(batch, bucketId);
    BucketRow row =
        stored.toBuilder()
            .setIsFenced(isFenced)
            .setMinimumNumber(settings.getMinimumNumber())
            .setFailoverGeneration(settings.getFailoverGeneration())
            .setNeedsLease(!isFenced && settings.getStandby().getLeaseAttachment() != 0)
            .build();
    if (!row.equals(stored)) {
      batch.put(RowKeys.createKey(RowKeys.BUCKET, bucketId), row.toByteArray());
      cacheRole(bucketId, row);
    }
  }

  boolean needsLease(long bucketId) {
    return !leasedBucketIds.isEmpty() && leasedBucketIds.contains(bucketId);
  }

  private void cacheRole(long bucketId, BucketRow row) {
    fencedBucketIds.remove(bucketId);
    leasedBucketIds.remove(bucketId);
    if (row.getIsFenced()) {
      fencedBucketIds.add(bucketId);
    } else if (row.getNeedsLease()) {
      leasedBucketIds.add(bucketId);
    }
  }

  void checkSession(long sessionId) {
    int fencedSessionEpoch =
        fencedSessionEpochsBySlot.getOrDefault(SessionIds.getSlot(sessionId), 0);
    int sessionEpoch = SessionIds.getSessionEpoch(sessionId);
    if (sessionEpoch <= fencedSessionEpoch || sessionEpoch < header.getMinimumSessionEpoch()) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_SESSION_FENCED, "sessionId=%x has expired".formatted(sessionId));
    }
  }

  void checkAccess(KeyValueReader store, long bucketId, long mapVersion, long principalId) {
    checkMapVersion(store, header, mapVersion, principalId);
    checkBucketOpen(closedBucketIds.contains(bucketId));
  }

  /** Like {@link #checkAccess}, for a snapshot on another thread. */
  static void checkStoredAccess(
      KeyValueReader store, long bucketId, long mapVersion, long principalId) {
    checkMapVersion(store, readHeader(store), mapVersion, principalId);
    BucketRow bucket = readBucketRow(store, bucketId);
    checkBucketOpen(isClosedToReads(bucket));
    checkPrimary(bucket.getIsFenced(), bucket.getFailoverGeneration(), mapVersion);
  }

  /** Returns whether the bucket is a standby or is failing over, so that no key may change. */
  boolean isBucketFenced(long bucketId) {
    return fencedBucketIds.contains(bucketId);
  }

  /**
   * A map from before a failback names this primary too, but may lack withdrawals of access that
   * only the other home has logged.
   */
  static void checkPrimary(boolean isBucketFenced, long failoverGeneration, long mapVersion) {
    if (isBucketFenced) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_BUCKET_CLOSED, "The bucket is moving to another home");
    }
    if (mapVersion < failoverGeneration) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_STALE_MAP,
          "mapVersion=%d is below failoverGeneration=%d".formatted(mapVersion, failoverGeneration));
    }
  }

  boolean isBucketClosed(long bucketId) {
    return closedBucketIds.contains(bucketId);
  }

  static boolean isStoredBucketClosed(KeyValueReader store, long bucketId) {
    return isClosedToReads(readBucketRow(store, bucketId));
  }

  private static boolean isClosedToReads(BucketRow row) {
    return row.getIsClosed() && !row.getAllowsReads();
  }

  static long readMinimumNumber(KeyValueReader store, long bucketId) {
    return readBucketRow(store, bucketId).getMinimumNumber();
  }

  private static BucketRow readBucketRow(KeyValueReader store, long bucketId) {
    BucketRow stored =
        Rows.findRow(store, BucketRow.parser(), RowKeys.createKey(RowKeys.BUCKET, bucketId));
    return stored == null ? BucketRow.getDefaultInstance() : stored;
  }

  static ShardHeader readHeader(KeyValueReader store) {
    ShardHeader stored = Rows.findRow(store, ShardHeader.parser(), HEADER_KEY);
    return stored == null ? ShardHeader.getDefaultInstance() : stored;
  }

  private static RecentRevocations readRevocations(KeyValueReader store) {
    RecentRevocations stored = Rows.findRow(store, RecentRevocations.parser(), WITHDRAWALS_KEY);
    return stored == null ? RecentRevocations.getDefaultInstance() : stored;
  }

  private static void checkMapVersion(
      KeyValueReader store, ShardHeader header, long mapVersion, long principalId) {
    if (mapVersion < header.getMinimumMapVersion()
        && !Revocations.isUnaffected(readRevocations(store), principalId, mapVersion)) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_STALE_MAP,
          "mapVersion=%d is below minimumMapVersion=%d"
              .formatted(mapVersion, header.getMinimumMapVersion()));
    }
  }

  private static void checkBucketOpen(boolean isBucketClosed) {
    if (isBucketClosed) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_BUCKET_CLOSED, "The bucket is deleted or being deleted");
    }
  }

  private void putHeader(KeyValueBatch batch, ShardHeader changed) {
    header = changed;
    batch.put(HEADER_KEY, changed.toByteArray());
  }
}

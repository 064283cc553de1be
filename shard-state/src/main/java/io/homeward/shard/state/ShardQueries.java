package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.index.BucketAttempt;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.PurgeObjects;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.ResumeState;
import io.homeward.protocol.index.ScanRequest;
import io.homeward.protocol.index.ScanResult;
import io.homeward.protocol.index.ShardHeader;
import io.homeward.protocol.index.UploadRow;
import io.homeward.protocol.index.Write;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.state.catalog.CatalogReader;
import java.util.List;

/** The queries that need only one shard's rows. They keep no state, so any thread may run them. */
public final class ShardQueries {
  private ShardQueries() {}

  public static boolean hasObject(KeyValueReader store, long bucketId, String key) {
    return store.get(RowKeys.createObjectKey(bucketId, key)) != null;
  }

  /** Returns whether {@code write}, or a later one of its slot, has been applied or refused. */
  public static boolean hasResult(KeyValueReader store, Write write) {
    return WriteResults.readRowNotBefore(store, write) != null;
  }

  /** Returns whether a result from before feature version 5 describes a completed object. */
  public static boolean hasCompletionResults(KeyValueReader store) {
    return !WriteResults.listCompletionKeys(store).isEmpty();
  }

  /** Returns whether {@code upload} is complete, and has a destroyed version or a removed tag. */
  public static boolean hasDeletedData(KeyValueReader store, UploadRow upload) {
    if (!upload.hasCompletedObject()) {
      return false;
    }
    ObjectRow version = UploadTable.findCompletedVersion(store, upload);
    return version == null
        || !version
            .getInfo()
            .getMetadata()
            .getTagsList()
            .containsAll(upload.getCompletedObject().getMetadata().getTagsList());
  }

  public static QueryResult runQuery(KeyValueReader store, Query query) {
    var result = QueryResult.newBuilder();
    long bucketId = query.getBucketId();
    try {
      if (bucketId != 0) {
        Fences.checkStoredAccess(store, bucketId, query.getMapVersion(), query.getPrincipalId());
      }
      switch (query.getKindCase()) {
        case LOOKUP ->
            result.setLookup(ObjectLookup.lookUpObject(store, bucketId, query.getLookup()));
        case LIST_PARTS ->
            result.setParts(UploadTable.listParts(store, bucketId, query.getListParts()));
        case SCAN -> result.setScan(scanKeys(store, bucketId, query.getScan()));
        case USAGE -> result.setUsage(UsageCounters.readUsage(store, query.getUsage()));
        case OWNED_RANGES ->
            result.setOwnedRanges(RangeOwnership.listOwnedRanges(store, query.getOwnedRanges()));
        case EMPTY_BUCKET_ID ->
            result.setIsBucketEmpty(
                isEmpty(store, query.getEmptyBucketId())
                    && !MissedFailovers.isMarked(store, query.getEmptyBucketId()));
        case FIND_KEYS -> result.setFoundKeys(ObjectLookup.findKeys(store, query.getFindKeys()));
        case STANDBY -> result.setStandby(StandbyQueries.runQuery(store, query.getStandby()));
        case ERASURE -> result.setErasure(ErasureBacklog.readBacklog(store, query.getErasure()));
        case RESUME_STATE -> result.setResumeState(readResumeState(store));
        case CATALOG, LIST, DANGLING_KEYS_CURSOR, SUBSCRIPTIONS, KIND_NOT_SET ->
            throw new IllegalArgumentException("Unsupported query kind=" + query.getKindCase());
      }
    } catch (IndexException refusal) {
      result.setStatus(refusal.getStatus()).setMessage(refusal.getDescription());
    }
    return result.build();
  }

  /** Returns the keys of the object rows that {@code write} reads when it is applied. */
  public static List<byte[]> listObjectRowKeys(Write write) {
    List<String> keys =
        switch (write.getMutationCase()) {
          case PUT_OBJECT -> List.of(write.getPutObject().getKey());
          case PUT_TAGS -> List.of(write.getPutTags().getKey());
          case COMPLETE_UPLOAD -> List.of(write.getCompleteUpload().getKey());
          case DELETE_OBJECTS ->
              write.getDeleteObjects().getObjectsList().stream().map(DeleteObject::getKey).toList();
          case CREATE_UPLOAD, PUT_PART, ABORT_UPLOAD, IS_NOT_DURABLE, MUTATION_NOT_SET -> List.of();
        };
    return keys.stream().map(key -> RowKeys.createObjectKey(write.getBucketId(), key)).toList();
  }

  public static ShardHeader readHeader(KeyValueReader store) {
    return Fences.readHeader(store);
  }

  /** Returns the deletion attempts that hold a bucket closed. */
  public static List<BucketAttempt> listClosingAttempts(KeyValueReader store) {
    return Fences.listClosingAttempts(store);
  }

  public static boolean isClosed(KeyValueReader store, long bucketId) {
    return Fences.isStoredBucketClosed(store, bucketId);
  }

  /** Returns whether a version still awaits the bytes with {@code awaitedNumber}. */
  public static boolean isAwaited(KeyValueReader store, long bucketId, long awaitedNumber) {
    return AwaitedBytes.findRow(store, bucketId, awaitedNumber) != null;
  }

  public static boolean isClosedAndEmpty(KeyValueReader store, long bucketId) {
    return isClosed(store, bucketId) && isEmpty(store, bucketId);
  }

  /**
   * Returns the command that removes the first {@code maxCount} versions of a bucket. Noncurrent
   * ones go first, so that few of them become current.
   */
  public static PurgeObjects createPurge(KeyValueReader store, long bucketId, int maxCount) {
    var purge = PurgeObjects.newBuilder().setBucketId(bucketId);
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.VERSION, bucketId))) {
      for (; cursor.isValid() && purge.getVersionsCount() < maxCount; cursor.next()) {
        purge
            .addVersionsBuilder()
            .setKey(RowKeys.getVersionedKey(cursor.getKey()))
            .setVersion(
                Rows.parseRow(ObjectRow.parser(), cursor.getValue()).getInfo().getVersion());
      }
    }
    int maxKeyCount = maxCount - purge.getVersionsCount();
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.OBJECT, bucketId))) {
      for (; cursor.isValid() && purge.getKeysCount() < maxKeyCount; cursor.next()) {
        purge.addKeys(RowKeys.getObjectKey(cursor.getKey()));
      }
    }
    return purge.build();
  }

  /** Returns the default instance if the shard has logged no settings for the bucket. */
  public static BucketSettings readBucketSettings(KeyValueReader store, long bucketId) {
    return BucketSettingsTable.readSettings(store, bucketId);
  }

  private static ResumeState readResumeState(KeyValueReader store) {
    var fences = new Fences();
    fences.reloadState(store);
    return ResumeState.newBuilder()
        .setHighestSessionEpoch(
            Math.max(
                fences.getHighestSessionEpoch(), new CatalogReader(store).getHighestSessionEpoch()))
        .setIsResuming(readHeader(store).getIsResuming())
        .build();
  }

  private static ScanResult scanKeys(KeyValueReader store, long bucketId, ScanRequest scan) {
    return scan.getListsVersions()
        ? VersionScanner.scanVersions(store, bucketId, scan.getQuery())
        : new KeyScanner(bucketId, scan).scan(store);
  }

  static boolean isEmpty(KeyValueReader store, long bucketId) {
    return !hasRows(store, RowKeys.OBJECT, bucketId) && !hasRows(store, RowKeys.VERSION, bucketId);
  }

  private static boolean hasRows(KeyValueReader store, byte table, long bucketId) {
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(table, bucketId))) {
      return cursor.isValid();
    }
  }
}

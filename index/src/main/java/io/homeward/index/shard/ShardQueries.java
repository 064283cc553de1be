package io.homeward.index.shard;

import io.homeward.consensus.store.KeyValueReader;
import io.homeward.index.IndexException;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;

/** The queries that need only one shard's rows. They keep no state, so any thread may run them. */
public final class ShardQueries {
  private ShardQueries() {}

  public static QueryResult runQuery(KeyValueReader store, Query query) {
    var result = QueryResult.newBuilder();
    long bucketId = query.getBucketId();
    try {
      if (bucketId != 0) {
        Fences.checkStoredAccess(store, bucketId, query.getMapVersion());
      }
      switch (query.getKindCase()) {
        case LOOKUP ->
            result.setLookup(ObjectLookup.lookUpObject(store, bucketId, query.getLookup()));
        case LIST_PARTS ->
            result.setParts(UploadTable.listParts(store, bucketId, query.getListParts()));
        case SCAN -> result.setScan(new KeyScanner(bucketId, query.getScan()).scan(store));
        case OWNED_RANGES ->
            result.setOwnedRanges(RangeOwnership.listOwnedRanges(store, query.getOwnedRanges()));
        case EMPTY_BUCKET_ID -> result.setIsBucketEmpty(isEmpty(store, query.getEmptyBucketId()));
        case FIND_KEYS -> result.setFoundKeys(ObjectLookup.findKeys(store, query.getFindKeys()));
        case CATALOG, LIST, KIND_NOT_SET ->
            throw new IllegalArgumentException("Unsupported query kind=" + query.getKindCase());
      }
    } catch (IndexException refusal) {
      result.setStatus(refusal.getStatus()).setMessage(refusal.getDescription());
    }
    return result.build();
  }

  private static boolean isEmpty(KeyValueReader store, long bucketId) {
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.OBJECT, bucketId))) {
      return !cursor.isValid();
    }
  }
}

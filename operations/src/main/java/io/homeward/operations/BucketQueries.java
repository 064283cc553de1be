package io.homeward.operations;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.operations.api.AdminException;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.shard.api.IndexException;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;

/** Runs the admin API's queries of one bucket's index. */
final class BucketQueries {
  private static final Set<IndexStatus> OUTDATED_MAP_STATUSES =
      Set.of(IndexStatus.INDEX_STATUS_STALE_MAP, IndexStatus.INDEX_STATUS_BUCKET_CLOSED);

  private BucketQueries() {}

  /**
   * Blocks on {@code query}. Needs the map's leader only if this node's copy lacks the bucket or a
   * shard refuses that copy.
   */
  static <T> T runQuery(
      OperationsContext context, String bucketName, BiFunction<ClusterSnapshot, Bucket, T> query) {
    ClusterSnapshot snapshot = context.getSnapshot();
    if (snapshot.findBucket(bucketName).isPresent()) {
      try {
        return query.apply(snapshot, getBucket(snapshot, bucketName));
      } catch (CompletionException e) {
        if (!(Futures.unwrap(e) instanceof IndexException failure
            && OUTDATED_MAP_STATUSES.contains(failure.getStatus()))) {
          throw e;
        }
      }
    }
    ClusterSnapshot newest = context.cluster().getView().refresh().join();
    return query.apply(newest, getBucket(newest, bucketName));
  }

  static Bucket getBucket(ClusterSnapshot snapshot, String name) {
    return snapshot
        .findBucket(name)
        .orElseThrow(
            () ->
                new AdminException(
                    AdminException.NOT_FOUND, "bucket=%s does not exist".formatted(name)));
  }
}

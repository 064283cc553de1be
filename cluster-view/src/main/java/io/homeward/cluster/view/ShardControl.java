package io.homeward.cluster.view;

import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.RecentRevocations;
import io.homeward.protocol.index.CopyState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What the map's leader asks of one index shard. Every operation is idempotent, and may be delayed,
 * repeated, or sent by two leaders at once. A future completes on any thread; it fails after a few
 * seconds if the shard is unreachable.
 */
public interface ShardControl {
  /** Returns, by a linearizable read that also works on a closed bucket, if it has no objects. */
  CompletableFuture<Boolean> isBucketEmpty(int shardId, long bucketId);

  /**
   * Makes the shard reject reads and writes of the bucket. It has no effect if the shard has seen a
   * higher {@code attempt}, or has reopened the bucket for this one. Returns the latest
   * Last-Modified of the bucket's objects that the shard has deleted since feature version 3, or 0.
   */
  CompletableFuture<Long> closeBucket(int shardId, long bucketId, long attempt);

  /**
   * Ends {@code attempt}, even if its close has not arrived yet. It has no effect if the shard has
   * seen a higher attempt.
   */
  CompletableFuture<Void> reopenBucket(int shardId, long bucketId, long attempt);

  /**
   * Makes the shard refuse requests of gateways whose map is older than {@code version}, except
   * those that {@code recent} proves to be unaffected.
   */
  CompletableFuture<Void> raiseMinimumMapVersion(
      int shardId, long version, RecentRevocations recent);

  /** Logs {@code settings}, unless the shard has a later generation. Needs feature version 4. */
  CompletableFuture<Void> setBucketSettings(int shardId, long bucketId, BucketSettings settings);

  /** Asks all shards of both homes about the standby of {@code primary}. It never fails. */
  CompletableFuture<StandbyProgress> inspectStandby(Bucket primary);

  /** Compares all versions. It fails if the standby does not catch up. */
  CompletableFuture<StandbyDifferences> compareStandby(Bucket primary);

  /** Returns what the shard has of a primary or standby. Needs feature version 5. */
  CompletableFuture<CopyState> inspectCopy(int shardId, long bucketId);

  /** Returns the copies that have missed a failover or await bytes. Needs feature version 5. */
  CompletableFuture<List<Long>> listIncompleteCopies(int shardId);

  /**
   * Returns why {@code copy} may lack readable bytes, apart from those that it awaits. An empty
   * result proves that it has them. It never fails.
   *
   * @param mayHaveLostCommits also searches the home for rows whose bytes have been released
   */
  CompletableFuture<Optional<String>> findByteGaps(Bucket copy, boolean mayHaveLostCommits);

  /**
   * Describes bytes that {@code primary} has, but its standby awaits from elsewhere. It never
   * fails.
   */
  CompletableFuture<Optional<String>> findObsoleteSource(Bucket primary);
}

package io.homeward.shard.client;

import io.homeward.common.Deadlines;
import io.homeward.protocol.index.AwaitedPage;
import io.homeward.protocol.index.AwaitedPageRequest;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ListPartsRequest;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.PutTags;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.PartPage;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.rpc.Envelope;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.IndexQueue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A gateway's access to the object index. It routes, retries and deduplicates, and gives each write
 * a deadline. Call it only on its scheduler, where its futures complete too. Each future ends
 * within about 4 s, and fails with an {@link IndexException}.
 *
 * <p>Every write names a session of the bucket's home region. One session uses only one client. A
 * write that is aborted because its bucket's client has disconnected fails with {@code EXPIRED}.
 */
public interface IndexClient {
  /**
   * Makes {@code put} the key's current version, and returns its info as the index stored it. If
   * the shard has been silent, the client's wait since its last byte, {@code elapsed}, shortens the
   * timeout.
   */
  PendingWrite<ObjectInfo> putObject(
      long sessionId, BucketRef bucket, PutObject put, Duration elapsed);

  default PendingWrite<ObjectInfo> putObject(long sessionId, BucketRef bucket, PutObject put) {
    return putObject(sessionId, bucket, put, Duration.ZERO);
  }

  /**
   * Deletes up to 1,000 keys or versions, and returns an outcome for each, in order. A missing key
   * is OK, unless its delete has a condition. A shard's failure is the status of that shard's keys.
   */
  CompletableFuture<List<DeleteOutcome>> submitDeletes(
      long sessionId, BucketRef bucket, List<DeleteObject> objects);

  default CompletableFuture<List<IndexStatus>> deleteObjects(
      long sessionId, BucketRef bucket, List<DeleteObject> objects) {
    return submitDeletes(sessionId, bucket, objects)
        .thenApply(outcomes -> outcomes.stream().map(DeleteOutcome::status).toList());
  }

  /** Returns an info with only the version's number and has_version_id. Needs feature version 4. */
  CompletableFuture<ObjectInfo> putTags(long sessionId, BucketRef bucket, PutTags put);

  /** Returns {@code upload} with its id and its time of creation. */
  CompletableFuture<UploadInfo> createUpload(long sessionId, BucketRef bucket, UploadInfo upload);

  /** Adds or replaces a part, and returns its info as the index stored it. */
  PendingWrite<PartInfo> putPart(long sessionId, BucketRef bucket, PutPart put, Duration elapsed);

  default PendingWrite<PartInfo> putPart(long sessionId, BucketRef bucket, PutPart put) {
    return putPart(sessionId, bucket, put, Duration.ZERO);
  }

  /**
   * Makes the named parts the key's current version, and returns its info without metadata. A
   * repeated completion with the same parts returns the same info and changes nothing.
   *
   * @param inspectedReplicas replicas of the parts that were just found, and need no second
   *     inspection
   */
  CompletableFuture<ObjectInfo> completeUpload(
      long sessionId,
      BucketRef bucket,
      String key,
      UploadCompletion completion,
      List<ReplicaInfo> inspectedReplicas);

  default CompletableFuture<ObjectInfo> completeUpload(
      long sessionId, BucketRef bucket, String key, UploadCompletion completion) {
    return completeUpload(sessionId, bucket, key, completion, List.of());
  }

  CompletableFuture<Void> abortUpload(
      long sessionId, BucketRef bucket, String key, String uploadId);

  /**
   * Stops resolving the writes of a session that has ended. They resolve as {@code UNKNOWN}. A
   * {@code sessionId} is unique only within its {@code homeRegion}.
   */
  void endSession(String homeRegion, long sessionId);

  /**
   * Reads a key's current version, or fails with {@code NO_SUCH_KEY}. The payload holds the first
   * bytes of the selected range, verified, and may be empty. The caller releases it.
   */
  CompletableFuture<Envelope<LookupResult>> lookUpObject(BucketRef bucket, LookupRequest request);

  /**
   * Checks the map version and the bucket as a lookup does, in a shard that answers if any does.
   */
  CompletableFuture<Void> confirmAccess(BucketRef bucket);

  /** With {@code max_part_count} 0, this returns only the upload's info. */
  CompletableFuture<PartPage> listParts(BucketRef bucket, ListPartsRequest request);

  CompletableFuture<ListPage> listObjects(BucketRef bucket, ListQuery query);

  /** Needs feature version 4. */
  CompletableFuture<ListPage> listVersions(BucketRef bucket, ListQuery query);

  CompletableFuture<ListPage> listUploads(BucketRef bucket, ListQuery query);

  /** Reads the next bytes that {@code shardId} of the standby {@code bucketId} awaits. */
  CompletableFuture<AwaitedPage> readAwaitedPage(
      int shardId, long bucketId, AwaitedPageRequest request);

  /** Returns the mean delay that the leaders in {@code homeRegion} have just reported, or 0. */
  long getQueueDelayNanos(String homeRegion, IndexQueue queue);

  /** Returns the same for the writes of one shard. */
  long getWriteDelayNanos(int shardId);

  /** Returns whether any shard of {@code homeRegion} has had a leader in the last seconds. */
  default boolean isReachable(String homeRegion) {
    return hasAnyShardAnsweredWithin(homeRegion, Deadlines.UNREACHABLE_SILENCE);
  }

  /**
   * Returns whether every reachable shard of {@code homeRegion} refuses the buckets that need a
   * {@link io.homeward.cluster.view.BucketLease}.
   */
  default boolean lacksBucketLease(String homeRegion) {
    return false;
  }

  boolean hasAnyShardAnsweredWithin(String homeRegion, Duration age);

  /** Returns whether the shard's leader has answered within {@code age}. It is asked every 2 s. */
  boolean hasAnsweredWithin(int shardId, Duration age);

  /** Asks the leaders of {@code homeRegion} now, unless they have just answered. */
  void pollShards(String homeRegion);
}

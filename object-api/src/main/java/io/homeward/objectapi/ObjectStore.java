package io.homeward.objectapi;

import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ExpirationDate;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.PartPage;
import io.homeward.protocol.object.Tag;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.object.WriteCondition;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The operations behind the S3 protocol. The caller has validated and authorized each request.
 *
 * <p>An instance belongs to one event loop: it is called on that thread, and completes its futures
 * on that thread. Futures fail with {@link ObjectStoreException}, and every one of them ends.
 */
public interface ObjectStore {
  /**
   * Completes when a request may start, or fails with {@code SLOW_DOWN}. {@code accessKeyId} is
   * empty for an anonymous request. The bucket need not exist, and {@code key} may be empty.
   */
  CompletableFuture<RequestPermit> admitRequest(
      String accessKeyId, String bucketName, String key, RequestKind kind);

  /** Returns false if {@link #tryShedRequest} would return false for every request. */
  boolean isShedding();

  /**
   * Counts a refusal and returns true if {@link #admitRequest} would fail at once. It admits
   * nothing, so {@code accessKeyId} need not be verified.
   */
  boolean tryShedRequest(String accessKeyId, String bucketName, RequestKind kind);

  /**
   * Returns the access key, or empty if a linearizable read of the cluster map does not have it.
   * For a known key the future is already complete.
   */
  CompletableFuture<Optional<AccessKey>> findAccessKey(String accessKeyId);

  /**
   * Returns the bucket, or fails with {@code NO_SUCH_BUCKET} after a linearizable read of the
   * cluster map. For a known bucket the future is already complete.
   */
  CompletableFuture<Bucket> findBucket(String name);

  /** Returns the bucket from this node's copy of the cluster map, which may be outdated. */
  Optional<Bucket> findCachedBucket(String name);

  /**
   * Asks one index shard of the bucket, because a shard is what refuses a gateway that has missed a
   * revocation or the bucket's deletion. Fails like a read.
   */
  CompletableFuture<Void> confirmAccess(BucketAccess access);

  /**
   * Returns the bucket from this node's copy of the cluster map, once the shards of its home refuse
   * every map in which it has an older CORS document, policy or settings, and have those settings.
   */
  CompletableFuture<Bucket> confirmBucketDocuments(String name);

  /** Returns all buckets, from a linearizable read of the cluster map. */
  CompletableFuture<List<Bucket>> listBuckets();

  /**
   * Creates a bucket. An empty {@code homeRegion} selects the cluster's default. No change of a
   * bucket is proposed after the client of {@code deadline} has disconnected.
   */
  CompletableFuture<Bucket> createBucket(
      String name, String homeRegion, List<Tag> tags, BucketChangeCaller caller);

  CompletableFuture<Void> deleteBucket(Bucket bucket, BucketChangeCaller caller);

  /** Replaces the CORS document. An empty one removes it. */
  CompletableFuture<Void> setBucketCors(Bucket bucket, String corsXml, BucketChangeCaller caller);

  /** Replaces the policy document. An empty one removes it. */
  CompletableFuture<Void> setBucketPolicy(
      Bucket bucket, String policyJson, BucketChangeCaller caller);

  /** Returns whether an upload to {@code bucket} is encrypted even if it does not ask for that. */
  boolean encryptsByDefault(Bucket bucket);

  /**
   * Completes once the change applies to every write and every public read. {@code change} may run
   * several times, on any thread.
   */
  CompletableFuture<Void> changeBucketSettings(
      Bucket bucket, Consumer<BucketSettings.Builder> change, BucketChangeCaller caller);

  /** Returns when the lifecycle rules of {@code bucket} expire {@code info} if it stays current. */
  Optional<ExpirationDate> findExpiration(Bucket bucket, String key, ObjectInfo info);

  /** Returns when the lifecycle rules of {@code bucket} abort {@code upload}. */
  Optional<ExpirationDate> findAbortDate(Bucket bucket, UploadInfo upload);

  /** Enables or suspends versioning. */
  default CompletableFuture<Void> setBucketVersioning(
      Bucket bucket, VersioningState state, BucketChangeCaller caller) {
    return changeBucketSettings(bucket, settings -> settings.setVersioning(state), caller);
  }

  /**
   * Admits the upload of an object before its body is read. The future may be delayed to pace
   * uploads, or fail with {@code SLOW_DOWN}.
   *
   * @param maxSize the size of the body; for a browser form an upper bound, which is its policy's
   *     limit if the form has no Content-Length
   */
  CompletableFuture<UploadSink<ObjectInfo>> beginObject(
      BucketAccess access,
      String key,
      long maxSize,
      ObjectMetadata metadata,
      WriteCondition condition);

  /** Like {@link #beginObject}, for a part. The upload id may be checked as late as the commit. */
  CompletableFuture<UploadSink<PartInfo>> beginPart(
      BucketAccess access, String key, String uploadId, int partNumber, long size);

  /**
   * Looks up the version {@code versionName}; see {@link VersionNames}. A public read is denied any
   * id, and any noncurrent version. The caller must close the reader.
   */
  CompletableFuture<ObjectReader> openObject(
      BucketAccess access,
      String key,
      String versionName,
      ByteSelection selection,
      ReadIntent intent);

  default CompletableFuture<ObjectReader> openObject(
      BucketAccess access, String key, ByteSelection selection, ReadIntent intent) {
    return openObject(access, key, VersionNames.CURRENT, selection, intent);
  }

  /**
   * Like {@link #openObject}, for the info and at most {@code maxPartCount} parts after a number.
   */
  CompletableFuture<ObjectParts> findObjectParts(
      BucketAccess access, String key, String versionName, int afterPartNumber, int maxPartCount);

  /**
   * Replaces the tags of the version {@code versionName}, and returns an info that only identifies
   * it.
   */
  CompletableFuture<ObjectInfo> setObjectTags(
      BucketAccess access, String key, String versionName, List<Tag> tags);

  /**
   * Returns the outcomes of {@code deletions} in order. A missing key or version is a success,
   * unless the condition names an ETag.
   */
  List<CompletableFuture<DeletionResult>> deleteObjects(
      BucketAccess access, List<Deletion> deletions);

  default CompletableFuture<DeletionResult> deleteObject(
      BucketAccess access, String key, WriteCondition condition) {
    return deleteObjects(access, List.of(new Deletion(key, condition))).getFirst();
  }

  /**
   * Copies the selected bytes of {@code source}, an unread reader from this store that the caller
   * closes afterwards. The store computes the MD5 and the checksum, with {@link ContentDigester}.
   */
  CompletableFuture<ObjectInfo> copyObject(
      ObjectReader source,
      BucketAccess access,
      String key,
      ObjectMetadata metadata,
      ChecksumAlgorithm checksumAlgorithm,
      WriteCondition condition);

  /** Like {@link #copyObject}, into a part. */
  CompletableFuture<PartInfo> copyPart(
      ObjectReader source,
      BucketAccess access,
      String key,
      String uploadId,
      int partNumber,
      ChecksumAlgorithm checksumAlgorithm);

  /** Lists objects. {@code max_entry_count} is at least 1. */
  CompletableFuture<ListPage> listObjects(BucketAccess access, ListQuery query);

  /**
   * Lists versions and delete markers, each key's newest first. Unless {@code versionMarker} is
   * empty, the page begins with the older versions of the key {@code start_after}.
   */
  CompletableFuture<ListPage> listVersions(
      BucketAccess access, ListQuery query, String versionMarker);

  /** Lists multipart uploads. {@code max_entry_count} is at least 1. */
  CompletableFuture<ListPage> listUploads(BucketAccess access, ListQuery query);

  /** Starts a multipart upload, and returns {@code upload} with its id and time. */
  CompletableFuture<UploadInfo> createUpload(BucketAccess access, UploadInfo upload);

  /** Lists at most {@code maxPartCount} (at least 1) parts after {@code afterPartNumber}. */
  CompletableFuture<PartPage> listParts(
      BucketAccess access, String key, String uploadId, int afterPartNumber, int maxPartCount);

  /** Completes a multipart upload. A repetition returns the same result and changes nothing. */
  CompletableFuture<ObjectInfo> completeUpload(
      BucketAccess access, String key, UploadCompletion completion);

  CompletableFuture<Void> abortUpload(BucketAccess access, String key, String uploadId);
}

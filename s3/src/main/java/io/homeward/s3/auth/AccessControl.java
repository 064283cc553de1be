package io.homeward.s3.auth;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ObjectStore;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Authorizes requests by the caller's grants and the bucket's policy, on one event loop. */
public final class AccessControl {
  private final ObjectStore store;

  // Parsed documents by the identity of the bucket message, which every change replaces.
  private final Cache<Bucket, BucketPolicy> policies;
  private final Cache<Bucket, CorsRules> corsRules;

  public AccessControl(ObjectStore store) {
    this.store = store;

    policies = CacheBuilder.newBuilder().weakKeys().build();
    corsRules = CacheBuilder.newBuilder().weakKeys().build();
  }

  public static S3Exception createDenial(
      Caller caller, Action action, String bucketName, String keyOrPrefix) {

    return S3Error.ACCESS_DENIED.createException(
        "%s may not %s %s/%s", caller, ActionNames.formatAction(action), bucketName, keyOrPrefix);
  }

  /** Returns the bucket if {@code caller} may apply {@code action} to the key or prefix. */
  public CompletableFuture<BucketAccess> authorize(
      Caller caller,
      Action action,
      String bucketName,
      String keyOrPrefix,
      RequestDeadline deadline) {
    if (caller.isAllowed(action, bucketName, keyOrPrefix)) {
      return findVisibleBucket(caller, bucketName, deadline);
    }
    if (action != Action.ACTION_READ) {
      throw createDenial(caller, action, bucketName, keyOrPrefix);
    }
    Predicate<Bucket> allowsPublicRead = bucket -> isPublic(bucket, keyOrPrefix);
    return findBucket(bucketName, deadline)
        .thenApply(
            bucket -> {
              if (!allowsPublicRead.test(bucket)) {
                throw createDenial(caller, action, bucketName, keyOrPrefix);
              }
              return new BucketAccess(
                  bucket, null, deadline, allowsPublicRead, /* needsCurrentMap= */ false);
            });
  }

  /** Returns whether this node knows the bucket, and it has a policy or a grant for the caller. */
  public boolean isAccessible(Caller caller, String bucketName) {
    return store
        .findCachedBucket(bucketName)
        .filter(
            bucket ->
                caller.accessKey() == null
                    ? !bucket.getPolicyJson().isEmpty()
                    : caller.canSeeBucket(bucketName))
        .isPresent();
  }

  /** Returns the bucket if {@code caller} has any grant in it. */
  public CompletableFuture<BucketAccess> findVisibleBucket(
      Caller caller, String bucketName, RequestDeadline deadline) {
    if (!caller.canSeeBucket(bucketName)) {
      throw S3Error.ACCESS_DENIED.createException("%s has no access to %s", caller, bucketName);
    }
    return findBucket(bucketName, deadline)
        .thenApply(bucket -> new BucketAccess(bucket, caller.accessKey(), deadline));
  }

  /** Like {@link #findVisibleBucket}, for a request that would otherwise reach no index shard. */
  public CompletableFuture<BucketAccess> confirmVisibleBucket(
      Caller caller, String bucketName, RequestDeadline deadline) {
    return findVisibleBucket(caller, bucketName, deadline)
        .thenCompose(access -> store.confirmAccess(access).thenApply(_ -> access));
  }

  /**
   * Like {@link #confirmVisibleBucket}, and a linearizable read of the bucket's CORS document,
   * policy and settings. The shard refuses a map that lacks a change which was acknowledged or read
   * before.
   */
  public CompletableFuture<Bucket> readBucketDocuments(
      Caller caller, String bucketName, RequestDeadline deadline) {
    return findVisibleBucket(caller, bucketName, deadline)
        .thenCompose(access -> store.confirmAccess(access.requireCurrentMap()))
        .thenCompose(_ -> deadline.limitRead(store.confirmBucketDocuments(bucketName)));
  }

  /** Returns whether the bucket's policy lets everyone read {@code key}. */
  public boolean isPublic(Bucket bucket, String key) {
    return !bucket.getPolicyJson().isEmpty()
        && !bucket.getSettings().getPublicAccessBlock().getRestrictPublicBuckets()
        && getPolicy(bucket).allowsRead(key);
  }

  public Optional<CorsRules> findCorsRules(Bucket bucket) {
    return bucket.getCorsXml().isEmpty()
        ? Optional.empty()
        : Optional.of(
            corsRules.asMap().computeIfAbsent(bucket, _ -> CorsRules.parse(bucket.getCorsXml())));
  }

  private CompletableFuture<Bucket> findBucket(String bucketName, RequestDeadline deadline) {
    return deadline.limitRead(store.findBucket(bucketName));
  }

  private BucketPolicy getPolicy(Bucket bucket) {
    return policies
        .asMap()
        .computeIfAbsent(bucket, _ -> BucketPolicy.parse(bucket.getPolicyJson(), bucket.getName()));
  }
}

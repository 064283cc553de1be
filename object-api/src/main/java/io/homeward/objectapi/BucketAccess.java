package io.homeward.objectapi;

import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.Requester;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One request's bucket, deadline, and the access key that authorized it. The key is null for a
 * public read, which the bucket's policy authorized.
 *
 * <p>If the index refuses the store's cluster map as outdated, the store may repeat the request
 * with a newer map only if that map holds an equal key (or, without a key, a bucket for which
 * {@code allowsPublicRead} holds). Otherwise it fails the request with {@code ACCESS_WITHDRAWN}.
 *
 * @param needsCurrentMap whether the request depends on more of the map than its own authorization.
 *     The index then refuses a map that lacks any revocation or CORS change.
 * @param describeRequester what the events of a write say about its request, given the bucket in
 *     the map of each attempt
 */
public record BucketAccess(
    Bucket bucket,
    @Nullable AccessKey accessKey,
    RequestDeadline deadline,
    Predicate<Bucket> allowsPublicRead,
    boolean needsCurrentMap,
    RequestedEncryption encryption,
    Function<Bucket, Requester> describeRequester) {
  public BucketAccess(
      Bucket bucket,
      @Nullable AccessKey accessKey,
      RequestDeadline deadline,
      Predicate<Bucket> allowsPublicRead,
      boolean needsCurrentMap) {
    this(
        bucket,
        accessKey,
        deadline,
        allowsPublicRead,
        needsCurrentMap,
        RequestedEncryption.DEFAULT,
        _ -> Requester.getDefaultInstance());
  }

  /** Creates the access that {@code accessKey} grants. */
  public BucketAccess(Bucket bucket, @Nullable AccessKey accessKey, RequestDeadline deadline) {
    this(bucket, accessKey, deadline, _ -> false, /* needsCurrentMap= */ false);
  }

  public BucketAccess requireCurrentMap() {
    return new BucketAccess(
        bucket,
        accessKey,
        deadline,
        allowsPublicRead,
        /* needsCurrentMap= */ true,
        encryption,
        describeRequester);
  }

  public BucketAccess withBucket(Bucket movedBucket) {
    return new BucketAccess(
        movedBucket,
        accessKey,
        deadline,
        allowsPublicRead,
        needsCurrentMap,
        encryption,
        describeRequester);
  }

  public BucketAccess withEncryption(RequestedEncryption requested) {
    return requested.equals(encryption)
        ? this
        : new BucketAccess(
            bucket,
            accessKey,
            deadline,
            allowsPublicRead,
            needsCurrentMap,
            requested,
            describeRequester);
  }

  public BucketAccess withRequester(Function<Bucket, Requester> describe) {
    return new BucketAccess(
        bucket, accessKey, deadline, allowsPublicRead, needsCurrentMap, encryption, describe);
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "bucket=" + bucket.getName() + " accessKeyId=" + getAccessKeyId();
  }

  /** Returns the id of the access key, or an empty string for a public read. */
  public String getAccessKeyId() {
    return accessKey == null ? "" : accessKey.getId();
  }
}

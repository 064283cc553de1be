package io.homeward.s3.operation;

import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.BucketChangeCaller;
import io.homeward.objectapi.ObjectStore;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.s3.auth.AccessControl;
import io.homeward.s3.auth.Caller;
import io.homeward.s3.body.PayloadReader;
import io.homeward.s3.wire.RequestBody;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Request;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * An authenticated request, and what an operation needs to serve it.
 *
 * @param startMillis the gateway's wall-clock time at the authentication
 */
public record RequestContext(
    S3Request request,
    RequestBody body,
    Caller caller,
    ObjectStore store,
    AccessControl accessControl,
    RequestDeadline deadline,
    RequestTrace trace,
    long startMillis) {

  public HttpHeaders getHeaders() {
    return request.headers();
  }

  /** Returns the parameter versionId, or an empty string for the current version. */
  public String getVersionName() {
    return request.getParameter("versionId");
  }

  public String getKey() {
    return request.key();
  }

  /**
   * Returns the absolute URL of {@code key} in the request's bucket, as the client addresses it.
   */
  public String getObjectUrl(String key) {
    String host = getHeaders().get(HttpHeaderNames.HOST);
    String origin = host == null ? "" : (isHttps() ? "https://" : "http://") + host;
    return origin + request.getObjectPath(key);
  }

  /** Returns whether the client uses TLS, to this gateway or to a proxy before it. */
  public boolean isHttps() {
    return body.isEncrypted() || getHeaders().contains("x-forwarded-proto", "https", true);
  }

  /** Authorizes {@code action} on the request's key, which is empty for a whole bucket. */
  public CompletableFuture<BucketAccess> authorize(Action action) {
    return accessControl
        .authorize(caller, action, request.bucketName(), request.key(), deadline)
        .thenApply(this::addRequester);
  }

  /** Returns the bucket from the gateway's map, which a shard may have had it refresh. */
  public Bucket getLatestBucket(BucketAccess access) {
    return store.findCachedBucket(access.bucket().getName()).orElse(access.bucket());
  }

  /** Returns {@code access} with what an event says about this request. */
  public BucketAccess addRequester(BucketAccess access) {
    return Requesters.addRequester(this, access);
  }

  /**
   * Returns all buckets from the current cluster map, or fails if that map no longer holds the
   * caller's key. Requests that reach no index shard need this, because a shard is what otherwise
   * refuses a gateway that has missed a revocation.
   */
  public CompletableFuture<List<Bucket>> refreshAuthorization() {
    AccessKey accessKey = Objects.requireNonNull(caller.accessKey());
    return deadline
        .limitRead(store.listBuckets())
        .thenCompose(
            buckets ->
                store
                    .findAccessKey(accessKey.getId())
                    .thenApply(
                        current -> {
                          if (current.isEmpty()) {
                            throw S3Error.ACCESS_DENIED.createException("%s is revoked", caller);
                          }

                          return buckets;
                        }));
  }

  /** Starts a change to the cluster map after {@link #refreshAuthorization}. */
  public <T> CompletableFuture<T> changeMap(Supplier<CompletableFuture<T>> change) {
    return refreshAuthorization().thenCompose(_ -> change.get());
  }

  public BucketChangeCaller getBucketChangeCaller() {
    return new BucketChangeCaller(caller.getAccessKeyId(), deadline);
  }

  public CompletableFuture<BucketAccess> findVisibleBucket() {
    return accessControl.confirmVisibleBucket(caller, request.bucketName(), deadline);
  }

  public PayloadReader createPayloadReader() {
    return new PayloadReader(request.headers(), caller.chunkVerifier());
  }

  public CompletableFuture<String> readText(int maxSize) {
    return createPayloadReader()
        .readText(body, caller.getAccessKeyId(), maxSize)
        .whenComplete((_, _) -> deadline.endBody());
  }
}

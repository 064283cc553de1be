package io.homeward.s3.operation;

import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ObjectStore;
import io.homeward.protocol.cluster.Action;
import io.homeward.s3.auth.AccessControl;
import io.homeward.s3.auth.Caller;
import io.homeward.s3.body.PayloadReader;
import io.homeward.s3.wire.RequestBody;
import io.homeward.s3.wire.S3Request;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.concurrent.CompletableFuture;

/** An authenticated request, and what an operation needs to serve it. */
record RequestContext(
    S3Request request,
    RequestBody body,
    Caller caller,
    ObjectStore store,
    AccessControl accessControl) {

  HttpHeaders getHeaders() {
    return request.headers();
  }

  String getKey() {
    return request.key();
  }

  /** Authorizes {@code action} on the request's key, which is empty for a whole bucket. */
  CompletableFuture<BucketAccess> authorize(Action action) {
    return accessControl.authorize(caller, action, request.bucketName(), request.key());
  }

  CompletableFuture<BucketAccess> findVisibleBucket() {
    return accessControl.findVisibleBucket(caller, request.bucketName());
  }

  PayloadReader createPayloadReader() {
    return new PayloadReader(request.headers(), caller.chunkVerifier());
  }

  CompletableFuture<String> readText(int maxSize) {
    return createPayloadReader().readText(body, maxSize);
  }
}

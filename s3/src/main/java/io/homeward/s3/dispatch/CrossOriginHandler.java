package io.homeward.s3.dispatch;

import io.homeward.objectapi.ObjectStore;
import io.homeward.s3.auth.AccessControl;
import io.homeward.s3.auth.CorsRules;
import io.homeward.s3.wire.HeaderValues;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Applies a bucket's CORS rules to preflights and to all other responses, errors included. */
final class CrossOriginHandler {
  private final ObjectStore store;
  private final AccessControl accessControl;

  CrossOriginHandler(ObjectStore store, AccessControl accessControl) {
    this.store = store;
    this.accessControl = accessControl;
  }

  CompletableFuture<S3Response> answerPreflight(S3Request request) {
    HttpHeaders headers = request.headers();
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    String method = headers.get(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
    if (origin == null || method == null || request.bucketName().isEmpty()) {
      throw S3Error.INVALID_REQUEST.createException(
          "OPTIONS needs a bucket, and the headers Origin and Access-Control-Request-Method");
    }
    List<String> requestedHeaders =
        HeaderValues.splitList(
            HeaderValues.getJoined(headers, HttpHeaderNames.ACCESS_CONTROL_REQUEST_HEADERS));
    if (requestedHeaders.size() > S3Limits.MAX_PREFLIGHT_HEADER_COUNT) {
      throw S3Error.INVALID_REQUEST.createException(
          "Access-Control-Request-Headers may name %d headers, not %d",
          S3Limits.MAX_PREFLIGHT_HEADER_COUNT, requestedHeaders.size());
    }
    return findRules(request.bucketName())
        .thenApply(
            rules -> {
              S3Response response = S3Response.createEmpty(HttpResponseStatus.OK);
              if (rules.isEmpty()
                  || !rules
                      .get()
                      .addHeaders(response.headers(), origin, method, requestedHeaders)) {
                throw S3Error.ACCESS_FORBIDDEN.createException(
                    "No CORS rule of the bucket allows %s from %s with the headers %s",
                    method, origin, requestedHeaders);
              }
              return response.setHeader(HttpHeaderNames.VARY, CorsRules.VARY_VALUE);
            });
  }

  /** Returns {@code answer} with the headers that let the request's origin read it. */
  CompletableFuture<S3Response> addHeaders(
      HttpRequest request, String bucketName, CompletableFuture<S3Response> answer) {
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    if (origin == null || bucketName.isEmpty() || request.method().equals(HttpMethod.OPTIONS)) {
      return answer;
    }
    return answer.thenCombine(
        findRules(bucketName).exceptionally(_ -> Optional.empty()),
        (response, rules) -> {
          if (rules.isPresent()) {
            rules.get().addHeaders(response.headers(), origin, request.method().name(), List.of());
            // An operation's own value includes these names.
            response.setHeader(
                HttpHeaderNames.VARY,
                response.headers().get(HttpHeaderNames.VARY, CorsRules.VARY_VALUE));
          }
          return response;
        });
  }

  private CompletableFuture<Optional<CorsRules>> findRules(String bucketName) {
    return store.findBucket(bucketName).thenApply(accessControl::findCorsRules);
  }
}

package io.homeward.s3.operation.bucket;

import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.s3.auth.BucketPolicy;
import io.homeward.s3.auth.CorsRules;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Response;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Reads and replaces a bucket's documents, which are validated and then stored as received. */
public final class BucketConfigurationOperations {
  private BucketConfigurationOperations() {}

  public static CompletableFuture<S3Response> getCors(RequestContext context) {
    return getDocument(
        context,
        Bucket::getCorsXml,
        HttpHeaderValues.APPLICATION_XML,
        S3Error.NO_SUCH_CORS_CONFIGURATION);
  }

  public static CompletableFuture<S3Response> putCors(RequestContext context) {
    return putDocument(
            context,
            (bucket, document) -> {
              CorsRules.parse(document);
              return context.changeMap(
                  () ->
                      context
                          .store()
                          .setBucketCors(bucket, document, context.getBucketChangeCaller()));
            })
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.OK));
  }

  public static CompletableFuture<S3Response> deleteCors(RequestContext context) {
    return context
        .authorize(Action.ACTION_MANAGE)
        .thenCompose(
            access ->
                context.changeMap(
                    () ->
                        context
                            .store()
                            .setBucketCors(access.bucket(), "", context.getBucketChangeCaller())))
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.NO_CONTENT));
  }

  public static CompletableFuture<S3Response> getPolicy(RequestContext context) {
    return getDocument(
        context,
        Bucket::getPolicyJson,
        HttpHeaderValues.APPLICATION_JSON,
        S3Error.NO_SUCH_BUCKET_POLICY);
  }

  public static CompletableFuture<S3Response> putPolicy(RequestContext context) {
    return putDocument(
            context,
            (bucket, document) -> {
              BucketPolicy.parse(document, bucket.getName());
              return context.changeMap(
                  () ->
                      context
                          .store()
                          .setBucketPolicy(bucket, document, context.getBucketChangeCaller()));
            })
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.NO_CONTENT));
  }

  public static CompletableFuture<S3Response> deletePolicy(RequestContext context) {
    return context
        .authorize(Action.ACTION_MANAGE)
        .thenCompose(
            access ->
                context.changeMap(
                    () ->
                        context
                            .store()
                            .setBucketPolicy(access.bucket(), "", context.getBucketChangeCaller())))
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.NO_CONTENT));
  }

  /** Answers as S3 does for a bucket without object lock. mc asks before it copies. */
  public static CompletableFuture<S3Response> getObjectLock(RequestContext context) {
    return context
        .findVisibleBucket()
        .thenApply(
            _ -> {
              throw S3Error.OBJECT_LOCK_CONFIGURATION_NOT_FOUND.createException(
                  "The bucket has no object lock configuration");
            });
  }

  private static CompletableFuture<S3Response> getDocument(
      RequestContext context,
      Function<Bucket, String> getText,
      CharSequence contentType,
      S3Error missingError) {
    String name = context.request().bucketName();
    return context
        .authorize(Action.ACTION_MANAGE)
        .thenCompose(
            _ ->
                context
                    .accessControl()
                    .readBucketDocuments(context.caller(), name, context.deadline()))
        .thenApply(getText)
        .thenApply(
            text -> {
              if (text.isEmpty()) {
                throw missingError.createException("%s has no such configuration", name);
              }
              return S3Response.createText(HttpResponseStatus.OK, contentType, text);
            });
  }

  private static CompletableFuture<Void> putDocument(
      RequestContext context, BiFunction<Bucket, String, CompletableFuture<Void>> storeDocument) {
    return context
        .authorize(Action.ACTION_MANAGE)
        .thenCompose(
            access ->
                context
                    .readText(S3Limits.MAX_CONFIGURATION_BYTES)
                    .thenCompose(document -> storeDocument.apply(access.bucket(), document)));
  }
}

package io.homeward.s3.operation.bucket;

import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Response;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** The common steps of the requests that read and change a bucket's {@link BucketSettings}. */
public final class SettingsRequests {
  private SettingsRequests() {}

  /** Reads the settings linearizably, for a caller who may manage the bucket. */
  public static CompletableFuture<BucketSettings> readSettings(RequestContext context) {
    return context
        .authorize(Action.ACTION_MANAGE)
        .thenCompose(_ -> readBucket(context))
        .thenApply(Bucket::getSettings);
  }

  /** Reads the bucket linearizably, for a caller with any grant in it. */
  static CompletableFuture<Bucket> readBucket(RequestContext context) {
    return context
        .accessControl()
        .readBucketDocuments(context.caller(), context.request().bucketName(), context.deadline());
  }

  /** Parses the request's body, and returns the result once {@code store} has put it in effect. */
  public static <T> CompletableFuture<T> putDocument(
      RequestContext context,
      Function<String, T> parse,
      BiConsumer<BucketSettings.Builder, T> store) {
    return context
        .authorize(Action.ACTION_MANAGE)
        .thenCompose(
            access ->
                context
                    .readText(S3Limits.MAX_SETTINGS_DOCUMENT_BYTES)
                    .thenCompose(
                        document ->
                            context.changeMap(
                                () -> {
                                  T value = parse.apply(document);
                                  return context
                                      .store()
                                      .changeBucketSettings(
                                          access.bucket(),
                                          settings -> store.accept(settings, value),
                                          context.getBucketChangeCaller())
                                      .thenApply(_ -> value);
                                })));
  }

  /** Answers 204 once {@code clear} is in effect. */
  public static CompletableFuture<S3Response> deleteDocument(
      RequestContext context, Consumer<BucketSettings.Builder> clear) {
    return context
        .authorize(Action.ACTION_MANAGE)
        .thenCompose(access -> changeSettings(context, access.bucket(), clear))
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.NO_CONTENT));
  }

  /** The caller has authorized the request. */
  public static CompletableFuture<Void> changeSettings(
      RequestContext context, Bucket bucket, Consumer<BucketSettings.Builder> change) {

    return context.changeMap(
        () ->
            context.store().changeBucketSettings(bucket, change, context.getBucketChangeCaller()));
  }
}

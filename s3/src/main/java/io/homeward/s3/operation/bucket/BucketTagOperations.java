package io.homeward.s3.operation.bucket;

import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.TagFormat;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;

/** Get, Put and DeleteBucketTagging. */
public final class BucketTagOperations {
  private BucketTagOperations() {}

  public static CompletableFuture<S3Response> getTagging(RequestContext context) {
    return SettingsRequests.readSettings(context)
        .thenApply(
            settings -> {
              if (settings.getTagsCount() == 0) {
                throw S3Error.NO_SUCH_TAG_SET.createException("The bucket has no tags");
              }
              return S3Response.createXml(TagFormat.formatDocument(settings.getTagsList()));
            });
  }

  public static CompletableFuture<S3Response> putTagging(RequestContext context) {
    return SettingsRequests.putDocument(
            context,
            document -> TagFormat.parseDocument(document, S3Limits.MAX_BUCKET_TAG_COUNT),
            (settings, tags) -> settings.clearTags().addAllTags(tags))
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.NO_CONTENT));
  }

  public static CompletableFuture<S3Response> deleteTagging(RequestContext context) {
    return SettingsRequests.deleteDocument(context, BucketSettings.Builder::clearTags);
  }
}

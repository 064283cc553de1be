package io.homeward.s3.operation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ExpirationDate;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.s3.wire.HttpDates;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.UriEncoding;
import java.util.Optional;

/** Announces in responses what the bucket's lifecycle rules will do, by this gateway's map. */
public final class ExpirationHeaders {
  /** The end of the year 9999. A later date has no HTTP form. */
  private static final long MAX_DATE_MILLIS = 253_402_300_799_000L;

  private ExpirationHeaders() {}

  /** Returns {@code response} with x-amz-expiration, if {@code info} is current and will expire. */
  @CanIgnoreReturnValue
  public static S3Response addExpiration(
      S3Response response, RequestContext context, String key, ObjectInfo info) {
    if (!info.getIsNoncurrent()) {
      findBucketWithRules(context)
          .flatMap(bucket -> context.store().findExpiration(bucket, key, info))
          .ifPresent(
              date ->
                  response.setHeader(
                      "x-amz-expiration",
                      "expiry-date=\""
                          + formatDate(date)
                          + "\", rule-id=\""
                          + formatRuleId(date)
                          + '"'));
    }
    return response;
  }

  public static S3Response addAbortDate(
      S3Response response, RequestContext context, UploadInfo upload) {
    findBucketWithRules(context)
        .flatMap(bucket -> context.store().findAbortDate(bucket, upload))
        .ifPresent(
            date ->
                response
                    .setHeader("x-amz-abort-date", formatDate(date))
                    .setHeader("x-amz-abort-rule-id", formatRuleId(date)));
    return response;
  }

  private static Optional<Bucket> findBucketWithRules(RequestContext context) {
    return context
        .store()
        .findCachedBucket(context.request().bucketName())
        .filter(bucket -> bucket.getSettings().hasLifecycle());
  }

  private static String formatDate(ExpirationDate date) {
    return HttpDates.format(Math.min(date.getDueMillis(), MAX_DATE_MILLIS));
  }

  private static String formatRuleId(ExpirationDate date) {
    return UriEncoding.encodeComponent(date.getRuleId());
  }
}

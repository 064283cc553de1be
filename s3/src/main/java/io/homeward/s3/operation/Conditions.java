package io.homeward.s3.operation;

import io.homeward.objectapi.BucketAccess;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.SourceVersion;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.s3.wire.EntityTags;
import io.homeward.s3.wire.Extensions;
import io.homeward.s3.wire.HeaderValues;
import io.homeward.s3.wire.HttpDates;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Request;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Conditional requests. An ETag condition overrides the date condition of the same direction. */
public final class Conditions {
  /** The prefix of the conditions on a copy's source. Those on a read have none. */
  public static final String COPY_SOURCE_PREFIX = "x-amz-copy-source-";

  private Conditions() {}

  /** Returns the condition that the index evaluates atomically with the write. */
  public static WriteCondition parseWriteCondition(HttpHeaders headers) {
    String ifMatch = HeaderValues.findJoined(headers, HttpHeaderNames.IF_MATCH);
    String ifNoneMatch = HeaderValues.findJoined(headers, HttpHeaderNames.IF_NONE_MATCH);
    String newestSequence = headers.get(Extensions.IF_NEWEST_SEQUENCE);
    if (ifMatch == null && ifNoneMatch == null && newestSequence == null) {
      return WriteCondition.getDefaultInstance();
    }
    if (ifNoneMatch != null && !EntityTags.unquote(ifNoneMatch).equals("*")) {
      throw S3Error.NOT_IMPLEMENTED.createException("If-None-Match on a write must be *");
    }
    return WriteCondition.newBuilder()
        .setIfAbsent(ifNoneMatch != null)
        .setRequiredNewestVersion(
            newestSequence == null
                ? 0
                : S3Request.parseNumber(
                    Extensions.IF_NEWEST_SEQUENCE, newestSequence, 1, Long.MAX_VALUE))
        .addAllIfMatchEtags(parseRequiredTags("If-Match", ifMatch))
        .build();
  }

  /** Like {@link #parseWriteCondition}, for DeleteObject. */
  public static WriteCondition parseDeleteCondition(HttpHeaders headers) {
    WriteCondition condition = parseWriteCondition(headers);
    String sequence = headers.get(Extensions.IF_SEQUENCE_EXISTS);
    if (sequence == null) {
      return condition;
    }
    long number = S3Request.parseNumber(Extensions.IF_SEQUENCE_EXISTS, sequence, 1, Long.MAX_VALUE);
    return condition.toBuilder()
        .setRequiredSource(SourceVersion.newBuilder().setNumber(number))
        .build();
  }

  /** Refuses a {@code value} without an ETag, since an empty list makes a write unconditional. */
  public static List<String> parseRequiredTags(String fieldName, @Nullable String value) {
    List<String> entityTags = value == null ? List.of() : EntityTags.parseList(value);
    if (value != null && entityTags.isEmpty()) {
      throw S3Error.INVALID_ARGUMENT.createException("%s must name an ETag", fieldName);
    }
    return entityTags;
  }

  /**
   * Returns a condition that only the version {@code info} meets, or throws if that version does
   * not meet {@code condition}.
   */
  public static WriteCondition requireVersion(WriteCondition condition, ObjectInfo info) {
    List<String> entityTags = condition.getIfMatchEtagsList();
    long newestVersion = condition.getRequiredNewestVersion();
    if (condition.getIfAbsent()
        || (newestVersion != 0 && newestVersion != info.getVersion())
        || !(entityTags.isEmpty() || matches(entityTags, info))) {
      throw S3Error.PRECONDITION_FAILED.createException(
          "The key's current version does not meet If-Match or If-None-Match");
    }
    return WriteCondition.newBuilder().setRequiredVersion(info.getVersion()).build();
  }

  /** Returns {@code condition}, which also fails once the key's version {@code info} changes. */
  public static WriteCondition requireSource(
      WriteCondition condition, ObjectInfo info, boolean comparesTags) {
    return condition.toBuilder()
        .setRequiredSource(
            SourceVersion.newBuilder()
                .setNumber(info.getVersion())
                .setComparesTags(comparesTags)
                .addAllTags(comparesTags ? info.getMetadata().getTagsList() : List.of()))
        .build();
  }

  /**
   * Throws unless If-Match or If-Unmodified-Since holds for the version {@code info}, which was
   * read with {@code access}. Returns whether If-None-Match or If-Modified-Since holds.
   */
  public static boolean evaluateReadConditions(
      RequestContext context, BucketAccess access, String prefix, ObjectInfo info) {
    HttpHeaders headers = context.getHeaders();
    String ifMatch = HeaderValues.findJoined(headers, prefix + "if-match");
    OptionalLong unmodifiedSince =
        HttpDates.parseSeconds(headers.get(prefix + "if-unmodified-since"));
    if (ifMatch != null
        ? !matches(ifMatch, info)
        : unmodifiedSince.isPresent()
            && isModifiedSince(context, access, info, unmodifiedSince.getAsLong())) {
      throw S3Error.PRECONDITION_FAILED.createException(
          "The condition %s%s does not hold",
          prefix, ifMatch != null ? "if-match" : "if-unmodified-since");
    }
    String ifNoneMatch = HeaderValues.findJoined(headers, prefix + "if-none-match");
    if (ifNoneMatch != null) {
      // This comparison is weak, so it accepts the ETags that a compressing CDN hands out.
      return !matches(ifNoneMatch.replace("W/", ""), info);
    }
    OptionalLong modifiedSince = HttpDates.parseSeconds(headers.get(prefix + "if-modified-since"));
    // S3 ignores a future date. The object's own date is not one, even if a faster clock gave it.
    long latestSeconds = Math.max(context.startMillis(), info.getLastModifiedMillis()) / 1000;
    return modifiedSince.isEmpty()
        || modifiedSince.getAsLong() > latestSeconds
        || isModifiedSince(context, access, info, modifiedSince.getAsLong());
  }

  /**
   * Returns whether If-Range allows a partial response. A date never does, because a key can be
   * overwritten twice within its one-second resolution.
   */
  public static boolean isRangeValid(HttpHeaders headers, ObjectInfo info) {
    String ifRange = headers.get(HttpHeaderNames.IF_RANGE);
    return ifRange == null || matches(ifRange, info);
  }

  private static boolean matches(String header, ObjectInfo info) {
    return matches(EntityTags.parseList(header), info);
  }

  private static boolean matches(List<String> entityTags, ObjectInfo info) {
    return entityTags.contains("*")
        || entityTags.contains(EntityTags.unquote(EntityTags.format(info)));
  }

  /**
   * A client that sends an ambiguous date may hold an earlier version with the same date, or one
   * from a deleted bucket with this name.
   */
  private static boolean isModifiedSince(
      RequestContext context, BucketAccess access, ObjectInfo info, long sinceSeconds) {
    // The store repeats a read in the bucket's successor, so access.bucket() may be outdated.
    Bucket bucket =
        context.store().findCachedBucket(access.bucket().getName()).orElse(access.bucket());
    long modifiedSeconds = info.getLastModifiedMillis() / 1000;
    // While a later version was current, the client may have received that one's date.
    if (sinceSeconds > modifiedSeconds && sinceSeconds <= info.getRestoredMillis() / 1000) {
      return true;
    }
    return modifiedSeconds > sinceSeconds
        || (modifiedSeconds == sinceSeconds && info.getIsDateAmbiguous())
        || sinceSeconds <= bucket.getPredecessorDateMillis() / 1000;
  }
}

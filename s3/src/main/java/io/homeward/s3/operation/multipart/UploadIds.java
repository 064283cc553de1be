package io.homeward.s3.operation.multipart;

import com.google.common.base.Ascii;
import io.homeward.objectapi.BucketAccess;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.s3.operation.Conditions;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.ChecksumFormat;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Request;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An upload id ends with the upload's checksum algorithm, as in {@code
 * 000000000000002a-NONCE-crc32}. A gateway thus knows what to compute for a part without a request
 * to the home region, and no client takes the id for a number. The index compares the whole id, so
 * an edited suffix names no upload.
 *
 * <p>A condition of the upload's creation precedes the algorithm, as {@code -if.absent} or {@code
 * -if.ETAG}. Before both comes a random nonce, because each shard numbers its uploads from 1.
 */
public final class UploadIds {
  private static final int MAX_LENGTH = 128;
  private static final String NO_CHECKSUM_SUFFIX = "-none";
  private static final String ABSENT = "absent";
  private static final Pattern ENTITY_TAG = Pattern.compile("[0-9a-f]{32}(-[0-9]{1,5})?");
  private static final Pattern CONDITION_SUFFIX = Pattern.compile("-if\\.(.+)-[^-]+$");

  private UploadIds() {}

  public static String getUploadId(S3Request request) {
    String uploadId = request.getParameter("uploadId");
    if (uploadId.isEmpty() || uploadId.length() > MAX_LENGTH) {
      throw S3Error.NO_SUCH_UPLOAD.createException("The uploadId is malformed");
    }
    return uploadId;
  }

  /** Returns the suffix that makes an upload id unique across shards. */
  static String createNonceSuffix() {
    return '-' + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  }

  static String createSuffix(ChecksumAlgorithm algorithm) {
    ChecksumFormat format = ChecksumFormat.find(algorithm);
    return format == null ? NO_CHECKSUM_SUFFIX : '-' + Ascii.toLowerCase(format.name());
  }

  /** Returns the suffix that binds the upload's completion to the condition of its creation. */
  static String createConditionSuffix(RequestContext context) {
    WriteCondition condition = Conditions.parseWriteCondition(context.getHeaders());
    if (condition.equals(WriteCondition.getDefaultInstance())) {
      return "";
    }
    String entityTags = String.join(",", condition.getIfMatchEtagsList());
    boolean isEncodable =
        condition.getIfAbsent() ? entityTags.isEmpty() : ENTITY_TAG.matcher(entityTags).matches();
    if (!isEncodable) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          "CreateMultipartUpload supports either If-None-Match: * or If-Match with one ETag");
    }
    return "-if." + (condition.getIfAbsent() ? ABSENT : entityTags);
  }

  /** Returns the condition of a completion. Not every client repeats that of the creation. */
  static WriteCondition resolveCompletionCondition(S3Request request) {
    WriteCondition bound = parseCondition(request);
    if (bound.equals(WriteCondition.getDefaultInstance())) {
      return Conditions.parseWriteCondition(request.headers());
    }
    checkRepeatedCondition(request);
    return bound;
  }

  /** Throws if {@code request} has a condition other than that of its upload's creation. */
  public static void checkRepeatedCondition(S3Request request) {
    WriteCondition sent = Conditions.parseWriteCondition(request.headers());
    if (!sent.equals(WriteCondition.getDefaultInstance())
        && !sent.equals(parseCondition(request))) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          "If-Match and If-None-Match may only repeat the condition of CreateMultipartUpload");
    }
  }

  private static WriteCondition parseCondition(S3Request request) {
    Matcher suffix = CONDITION_SUFFIX.matcher(getUploadId(request));
    if (!suffix.find()) {
      return WriteCondition.getDefaultInstance();
    }
    return suffix.group(1).equals(ABSENT)
        ? WriteCondition.newBuilder().setIfAbsent(true).build()
        : WriteCondition.newBuilder().addIfMatchEtags(suffix.group(1)).build();
  }

  /** Asks the index only about an id of feature version 1, which has no suffix. */
  public static CompletableFuture<ChecksumAlgorithm> findChecksumAlgorithm(
      RequestContext context, BucketAccess access, String uploadId) {
    // The first algorithm is "none".
    for (ChecksumAlgorithm algorithm : ChecksumAlgorithm.values()) {
      if (uploadId.endsWith(createSuffix(algorithm))) {
        return CompletableFuture.completedFuture(algorithm);
      }
    }
    return context
        .store()
        .listParts(access, context.getKey(), uploadId, S3Limits.MAX_PART_NUMBER, 1)
        .thenApply(page -> page.getUpload().getChecksumAlgorithm());
  }
}

package io.homeward.s3.operation;

import com.google.common.base.Ascii;
import io.homeward.objectapi.BucketAccess;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.s3.wire.ChecksumFormat;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Request;
import java.util.concurrent.CompletableFuture;

/**
 * An upload id ends with the upload's checksum algorithm, as in {@code 000000000000002a-crc32}. A
 * gateway thus knows what to compute for a part without a request to the home region, and no client
 * takes the id for a number. The index compares the whole id, so an edited suffix names no upload.
 */
final class UploadIds {
  private static final int MAX_LENGTH = 128;
  private static final String NO_CHECKSUM_SUFFIX = "-none";

  private UploadIds() {}

  static String getUploadId(S3Request request) {
    String uploadId = request.getParameter("uploadId");
    if (uploadId.isEmpty() || uploadId.length() > MAX_LENGTH) {
      throw S3Error.NO_SUCH_UPLOAD.createException("The uploadId is malformed");
    }
    return uploadId;
  }

  static String createSuffix(ChecksumAlgorithm algorithm) {
    ChecksumFormat format = ChecksumFormat.find(algorithm);
    return format == null ? NO_CHECKSUM_SUFFIX : '-' + Ascii.toLowerCase(format.name());
  }

  /** Asks the index only about an id of feature version 1, which has no suffix. */
  static CompletableFuture<ChecksumAlgorithm> findChecksumAlgorithm(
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

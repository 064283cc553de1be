package io.homeward.s3.wire;

import io.netty.util.AsciiString;

/** Names of S3's own headers. An {@link AsciiString} caches its hash code. */
public final class AmzHeaders {
  public static final String PREFIX = "x-amz-";
  public static final String USER_METADATA_PREFIX = "x-amz-meta-";

  public static final AsciiString BUCKET_REGION = AsciiString.cached("x-amz-bucket-region");
  public static final AsciiString CHECKSUM_ALGORITHM =
      AsciiString.cached("x-amz-checksum-algorithm");
  public static final AsciiString CHECKSUM_MODE = AsciiString.cached("x-amz-checksum-mode");
  public static final AsciiString CHECKSUM_TYPE = AsciiString.cached("x-amz-checksum-type");
  public static final AsciiString CONTENT_SHA256 = AsciiString.cached("x-amz-content-sha256");
  public static final AsciiString COPY_SOURCE = AsciiString.cached("x-amz-copy-source");
  public static final AsciiString DATE = AsciiString.cached("x-amz-date");
  public static final AsciiString DECODED_CONTENT_LENGTH =
      AsciiString.cached("x-amz-decoded-content-length");
  public static final AsciiString DELETE_MARKER = AsciiString.cached("x-amz-delete-marker");
  public static final AsciiString OBJECT_ATTRIBUTES = AsciiString.cached("x-amz-object-attributes");
  public static final AsciiString REQUEST_ID = AsciiString.cached("x-amz-request-id");
  public static final AsciiString SDK_CHECKSUM_ALGORITHM =
      AsciiString.cached("x-amz-sdk-checksum-algorithm");
  public static final AsciiString SECURITY_TOKEN = AsciiString.cached("x-amz-security-token");
  public static final AsciiString TAGGING = AsciiString.cached("x-amz-tagging");
  public static final AsciiString TRAILER = AsciiString.cached("x-amz-trailer");
  public static final AsciiString VERSION_ID = AsciiString.cached("x-amz-version-id");

  /** In the case that S3 sends, because some clients compare names exactly. */
  public static final AsciiString ETAG = AsciiString.cached("ETag");

  private AmzHeaders() {}

  /** Returns whether {@code name} starts with {@code prefix}, in any case. */
  public static boolean hasPrefix(CharSequence name, String prefix) {
    return AsciiString.regionMatchesAscii(name, true, 0, prefix, 0, prefix.length());
  }
}

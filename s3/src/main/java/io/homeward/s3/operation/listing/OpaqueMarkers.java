package io.homeward.s3.operation.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.io.BaseEncoding;
import io.homeward.s3.wire.S3Request;
import java.util.regex.Pattern;

/**
 * Listing markers for minio-js, which returns a marker without URL-decoding it, after its XML
 * parser has trimmed it and converted booleans and numbers. None of these steps changes an opaque
 * marker, and neither would decoding.
 */
final class OpaqueMarkers {
  private static final String PREFIX = "~homeward-marker~";
  private static final BaseEncoding ENCODING = BaseEncoding.base64Url().omitPadding();
  private static final Pattern SAFE_CHARACTERS = Pattern.compile("[-\\w./]*");
  private static final Pattern BOOLEAN_OR_NUMBER =
      Pattern.compile("(?i)true|false|[-.0-9][-.0-9a-fox]*");

  private OpaqueMarkers() {}

  static boolean isRequiredBy(S3Request request) {
    return request.isFromMinioJs();
  }

  /** Returns whether {@code key} can be its own marker. */
  static boolean isLiteralSafe(String key) {
    return SAFE_CHARACTERS.matcher(key).matches() && !BOOLEAN_OR_NUMBER.matcher(key).matches();
  }

  static String encodeKey(String key) {
    return PREFIX + ENCODING.encode(key.getBytes(UTF_8));
  }

  /** Returns the key in an opaque marker. Any other marker is a key itself. */
  static String decodeMarker(String marker) {
    if (!marker.startsWith(PREFIX) || !ENCODING.canDecode(marker.substring(PREFIX.length()))) {
      return marker;
    }
    byte[] key = ENCODING.decode(marker.substring(PREFIX.length()));
    return Utf8.isWellFormed(key) ? new String(key, UTF_8) : marker;
  }
}

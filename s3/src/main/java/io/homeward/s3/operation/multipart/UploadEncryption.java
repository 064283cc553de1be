package io.homeward.s3.operation.multipart;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.s3.operation.EncryptionHeaders;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.S3Error;
import java.security.MessageDigest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Binds the parts of an upload to the encryption that its creation asked for. The {@link UploadIds
 * id} has {@code -sse} after its nonce for SSE-S3, or {@code -sse.CHECK} for SSE-C, where CHECK is
 * an HMAC of the nonce under the customer's key.
 */
public final class UploadEncryption {
  private static final String MARK = "-sse";
  private static final int CHECK_DIGIT_COUNT = 24;
  private static final Pattern SUFFIXES = Pattern.compile("(-[0-9a-f]+)(-sse(\\.[0-9a-f]+)?)-");

  private UploadEncryption() {}

  /** Returns what follows {@code nonceSuffix} in the id of a new upload. */
  static String createSuffix(String nonceSuffix, RequestedEncryption requested) {
    if (!requested.hasCustomerKey()) {
      return requested.isRequired() ? MARK : "";
    }
    String hmac =
        Hashing.hmacSha256(requested.customerKey().toByteArray())
            .hashString("upload" + nonceSuffix, UTF_8)
            .toString();
    return MARK + '.' + hmac.substring(0, CHECK_DIGIT_COUNT);
  }

  /** Throws unless the request has the customer's key of its upload, or neither has one. */
  public static RequestedEncryption resolveForPart(RequestContext context, String uploadId) {
    return resolveRequest(context, uploadId, /* allowsMissingKey= */ false);
  }

  /** A completion or a listing of parts needs no key, but one that it has must be right. */
  static RequestedEncryption resolveWithOptionalKey(RequestContext context, String uploadId) {
    return resolveRequest(context, uploadId, /* allowsMissingKey= */ true);
  }

  /** A checksum confirms a guess at the plaintext, so with SSE-C only the key's holder gets it. */
  static boolean mayRevealChecksums(String uploadId, RequestedEncryption resolved) {
    Matcher suffixes = SUFFIXES.matcher(uploadId);
    return resolved.hasCustomerKey() || !suffixes.find() || suffixes.group(3) == null;
  }

  private static RequestedEncryption resolveRequest(
      RequestContext context, String uploadId, boolean allowsMissingKey) {
    RequestedEncryption sent = EncryptionHeaders.parseWrite(context, context.getHeaders());
    Matcher suffixes = SUFFIXES.matcher(uploadId);
    boolean isBound = suffixes.find();
    boolean needsCustomerKey = isBound && suffixes.group(3) != null;
    if (!sent.hasCustomerKey()) {
      if (needsCustomerKey && !allowsMissingKey) {
        throw S3Error.INVALID_REQUEST.createException(
            "The upload was created with a customer-provided key, which the request lacks");
      }
      return isBound ? RequestedEncryption.SERVER : sent;
    }
    if (!needsCustomerKey
        || !MessageDigest.isEqual(
            createSuffix(suffixes.group(1), sent).getBytes(UTF_8),
            suffixes.group(2).getBytes(UTF_8))) {
      throw S3Error.INVALID_REQUEST.createException(
          "The upload was not created with this customer-provided key");
    }
    return sent;
  }
}

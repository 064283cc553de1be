package io.homeward.s3.operation;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.protocol.encryption.EncryptionKind;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Response;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;

/** The headers of SSE-S3 and SSE-C. No message quotes a value, since it may be a key. */
public final class EncryptionHeaders {
  public static final String ALGORITHM = "AES256";

  private static final int KEY_BYTES = 32;
  private static final AsciiString SERVER = AsciiString.cached("x-amz-server-side-encryption");
  private static final AsciiString KMS_KEY_ID = AsciiString.cached(SERVER + "-aws-kms-key-id");
  private static final CustomerHeaders CUSTOMER = new CustomerHeaders(SERVER + "-customer-");
  private static final CustomerHeaders SOURCE_CUSTOMER =
      new CustomerHeaders("x-amz-copy-source-server-side-encryption-customer-");

  private record CustomerHeaders(AsciiString algorithm, AsciiString key, AsciiString keyMd5) {
    CustomerHeaders(String prefix) {
      this(
          AsciiString.cached(prefix + "algorithm"),
          AsciiString.cached(prefix + "key"),
          AsciiString.cached(prefix + "key-MD5"));
    }

    boolean isAnyPresent(HttpHeaders headers) {
      return isPresent(headers, algorithm) || isPresent(headers, key) || isPresent(headers, keyMd5);
    }
  }

  private EncryptionHeaders() {}

  /** {@code headers} are the request's, or the fields of its form. */
  public static RequestedEncryption parseWrite(RequestContext context, HttpHeaders headers) {
    String algorithm = headers.get(SERVER, "");
    if (!algorithm.isEmpty() && CUSTOMER.isAnyPresent(headers)) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "%s and a customer-provided key exclude each other", SERVER);
    }
    if (!algorithm.isEmpty()) {
      checkServerAlgorithm(SERVER, algorithm, S3Error.INVALID_ARGUMENT);
    }
    if (isPresent(headers, KMS_KEY_ID)) {
      throw S3Error.INVALID_ARGUMENT.createException("%s needs %s: aws:kms", KMS_KEY_ID, SERVER);
    }
    return algorithm.isEmpty()
        ? parseCustomerKey(context, headers, CUSTOMER)
        : RequestedEncryption.SERVER;
  }

  public static RequestedEncryption parseRead(RequestContext context) {
    if (isPresent(context.getHeaders(), SERVER)) {
      throw S3Error.INVALID_ARGUMENT.createException("%s applies only to writes", SERVER);
    }
    return parseCustomerKey(context, context.getHeaders(), CUSTOMER);
  }

  public static RequestedEncryption parseCopySource(RequestContext context) {
    return parseCustomerKey(context, context.getHeaders(), SOURCE_CUSTOMER);
  }

  /** Throws {@code unknownError} for an algorithm that Amazon S3 lacks too. */
  public static void checkServerAlgorithm(
      CharSequence name, String algorithm, S3Error unknownError) {
    if (!algorithm.equals(ALGORITHM)) {
      boolean isKms = algorithm.equals("aws:kms") || algorithm.equals("aws:kms:dsse");
      throw (isKms ? S3Error.NOT_IMPLEMENTED : unknownError)
          .createException("%s must be %s; KMS is not supported", name, ALGORITHM);
    }
  }

  /**
   * Returns {@code access} for a write with {@code requested}, unless the bucket blocks that. A
   * shard confirms the map before a refusal, as it does at the commit of an accepted write.
   */
  public static CompletableFuture<BucketAccess> applyToWrite(
      RequestContext context, BucketAccess access, RequestedEncryption requested) {
    if (!requested.isBlockedBy(access.bucket().getSettings())) {
      return CompletableFuture.completedFuture(access.withEncryption(requested));
    }
    return context
        .store()
        .confirmAccess(access.requireCurrentMap())
        .thenApply(
            _ -> {
              requested.checkAllowedBy(context.getLatestBucket(access).getSettings());
              return access.withEncryption(requested);
            });
  }

  /** Reports {@code kind}. With a customer's key, {@code requested} has been verified. */
  public static S3Response addHeaders(
      S3Response response, EncryptionKind kind, RequestedEncryption requested) {
    if (kind == EncryptionKind.ENCRYPTION_KIND_SERVER) {
      response.setHeader(SERVER, ALGORITHM);
    } else if (kind == EncryptionKind.ENCRYPTION_KIND_CUSTOMER) {
      response.setHeader(CUSTOMER.algorithm(), ALGORITHM);
      if (requested.hasCustomerKey()) {
        byte[] md5 = computeMd5(requested.customerKey().toByteArray());
        response.setHeader(CUSTOMER.keyMd5(), Base64.getEncoder().encodeToString(md5));
      }
    }
    return response;
  }

  private static RequestedEncryption parseCustomerKey(
      RequestContext context, HttpHeaders headers, CustomerHeaders names) {
    if (!names.isAnyPresent(headers)) {
      return RequestedEncryption.DEFAULT;
    }
    if (!context.isHttps()) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "A request with a customer-provided key must use HTTPS");
    }
    if (!headers.get(names.algorithm(), "").equals(ALGORITHM)) {
      throw (isPresent(headers, names.algorithm())
              ? S3Error.INVALID_ENCRYPTION_ALGORITHM
              : S3Error.INVALID_ARGUMENT)
          .createException("%s must be %s", names.algorithm(), ALGORITHM);
    }
    byte[] key = decodeBase64(headers, names.key());
    if (key.length != KEY_BYTES) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "%s must hold %d bytes, not %d", names.key(), KEY_BYTES, key.length);
    }
    if (!Arrays.equals(decodeBase64(headers, names.keyMd5()), computeMd5(key))) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "%s must be the MD5 of %s", names.keyMd5(), names.key());
    }
    return RequestedEncryption.forCustomerKey(ByteString.copyFrom(key));
  }

  private static byte[] decodeBase64(HttpHeaders headers, AsciiString name) {
    try {
      return Base64.getDecoder().decode(headers.get(name, ""));
    } catch (IllegalArgumentException e) {
      throw S3Error.INVALID_ARGUMENT.createException("%s must be in Base64", name);
    }
  }

  @SuppressWarnings("deprecation") // S3 prescribes MD5.
  private static byte[] computeMd5(byte[] key) {
    return Hashing.md5().hashBytes(key).asBytes();
  }

  private static boolean isPresent(HttpHeaders headers, AsciiString name) {
    return !headers.get(name, "").isEmpty();
  }
}

package io.homeward.s3.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.homeward.objectapi.Digests;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.HttpDates;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Request.Parameter;
import io.homeward.s3.wire.UriEncoding;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.Charset;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;

/**
 * The SigV4 signature that a request claims, in its Authorization header or its query.
 *
 * @param timestamp such as {@code 20130524T000000Z}
 * @param signedHeaders names in lower case, separated by semicolons
 */
record SignatureV4(
    CredentialScope credential,
    String timestamp,
    String signedHeaders,
    String payloadHash,
    String signature) {
  static final String ALGORITHM = "AWS4-HMAC-SHA256";
  static final String SIGNATURE_PARAMETER = "X-Amz-Signature";
  static final Duration MAX_PRESIGNED_LIFETIME = Duration.ofDays(7);

  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);
  private static final int TIMESTAMP_LENGTH = 16;

  private static final Comparator<Parameter> PARAMETER_ORDER =
      Comparator.comparing(Parameter::name).thenComparing(Parameter::value);

  /** Parses an Authorization header, and checks the request's time. */
  static SignatureV4 parseHeader(String authorization, HttpHeaders headers, long nowSeconds) {
    String payloadHash = headers.get(AmzHeaders.CONTENT_SHA256);
    if (payloadHash == null) {
      throw S3Error.INVALID_REQUEST.createException("The header x-amz-content-sha256 is missing");
    }
    return parseHeader(authorization, headers, CredentialScope.S3_SUFFIX, payloadHash, nowSeconds);
  }

  static SignatureV4 parseHeader(
      String authorization,
      HttpHeaders headers,
      String scopeSuffix,
      String payloadHash,
      long nowSeconds) {
    var parsed =
        new SignatureV4(
            CredentialScope.parse(
                getField(authorization, "Credential="),
                scopeSuffix,
                S3Error.AUTHORIZATION_HEADER_MALFORMED),
            getTimestamp(headers),
            getField(authorization, "SignedHeaders="),
            payloadHash,
            getField(authorization, "Signature="));
    long signedSeconds = parsed.parseTime(S3Error.AUTHORIZATION_HEADER_MALFORMED);
    if (Math.abs(nowSeconds - signedSeconds) > MAX_CLOCK_SKEW.toSeconds()) {
      throw S3Error.REQUEST_TIME_TOO_SKEWED.createException(
          "The request time %s is more than %d minutes from the server time %s",
          parsed.timestamp, MAX_CLOCK_SKEW.toMinutes(), Instant.ofEpochSecond(nowSeconds));
    }
    return parsed;
  }

  /** Parses the query of a presigned URL, and checks that it is valid now. */
  static SignatureV4 parseQuery(S3Request request, long nowSeconds) {
    S3Error error = S3Error.AUTHORIZATION_QUERY_PARAMETERS;
    if (!request.getParameter("X-Amz-Algorithm").equals(ALGORITHM)) {
      throw error.createException("X-Amz-Algorithm must be %s", ALGORITHM);
    }
    Long lifetimeSeconds = Longs.tryParse(request.getParameter("X-Amz-Expires"));
    if (lifetimeSeconds == null
        || lifetimeSeconds < 0
        || lifetimeSeconds > MAX_PRESIGNED_LIFETIME.toSeconds()) {
      throw error.createException(
          "X-Amz-Expires must be from 0 to %d seconds", MAX_PRESIGNED_LIFETIME.toSeconds());
    }
    String payloadHash = request.getParameter("X-Amz-Content-Sha256");
    String signedHeaders = request.getParameter("X-Amz-SignedHeaders");
    if (payloadHash.isEmpty()) {
      payloadHash =
          signedHeaders.contains(AmzHeaders.CONTENT_SHA256)
              ? request.headers().get(AmzHeaders.CONTENT_SHA256, "")
              : "UNSIGNED-PAYLOAD";
    } else if (!payloadHash.equals("UNSIGNED-PAYLOAD")) {
      // An unsigned header must not replace the hash that the URL demands.
      request.headers().remove(AmzHeaders.CONTENT_SHA256);
    }
    var parsed =
        new SignatureV4(
            CredentialScope.parse(request.getParameter("X-Amz-Credential"), error),
            request.getParameter("X-Amz-Date"),
            signedHeaders,
            payloadHash,
            request.getParameter(SIGNATURE_PARAMETER));
    long signedSeconds = parsed.parseTime(error);
    if (signedSeconds > nowSeconds + MAX_CLOCK_SKEW.toSeconds()) {
      throw S3Error.ACCESS_DENIED.createException("Request is not valid yet");
    }
    if (lifetimeSeconds == 0 || nowSeconds > signedSeconds + lifetimeSeconds) {
      throw S3Error.ACCESS_DENIED.createException("Request has expired");
    }
    return parsed;
  }

  /** Throws unless the signature is that of {@code request} under {@code key}. */
  ChunkVerifier verify(S3Request request, SigningKey key) {
    String canonicalRequest = createCanonicalRequest(request);
    if (!Signatures.isEqual(sign(canonicalRequest, ISO_8859_1, key), signature)) {
      // The JavaScript SDK signs headers as UTF-8, which Node.js then sends as ISO-8859-1.
      Signatures.checkEqual(sign(canonicalRequest, UTF_8, key), signature, "request");
    }
    return new ChunkVerifier(key, timestamp, signature);
  }

  static String formatTimestamp(Instant time) {
    return DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'")
        .format(time.atOffset(ZoneOffset.UTC));
  }

  String computeSignature(S3Request request, SigningKey key) {
    return sign(createCanonicalRequest(request), ISO_8859_1, key);
  }

  private String sign(String canonicalRequest, Charset charset, SigningKey key) {
    byte[] hash = Digests.SHA256.create().digest(canonicalRequest.getBytes(charset));
    return key.sign(ALGORITHM, timestamp, HexFormat.of().formatHex(hash));
  }

  /** Returns one character per received byte. */
  private String createCanonicalRequest(S3Request request) {
    SignedHeaders signedNames = SignedHeaders.parse(signedHeaders);
    signedNames.checkCoverage(request.headers());
    var canonical = new StringBuilder(512);
    canonical.append(request.method().name()).append('\n');
    canonical.append(UriEncoding.encodePath(request.path())).append('\n');
    appendQuery(canonical, request.parameters());
    signedNames.appendLines(canonical, request.headers());
    return canonical.append('\n').append(signedHeaders).append('\n').append(payloadHash).toString();
  }

  private static void appendQuery(StringBuilder canonical, List<Parameter> parameters) {
    List<Parameter> encoded = new ArrayList<>();
    for (Parameter parameter : parameters) {
      if (!parameter.name().equals(SIGNATURE_PARAMETER)) {
        encoded.add(
            new Parameter(
                UriEncoding.encodeComponent(parameter.name()),
                UriEncoding.encodeComponent(parameter.value())));
      }
    }
    encoded.sort(PARAMETER_ORDER);
    String separator = "";
    for (Parameter parameter : encoded) {
      canonical.append(separator).append(parameter.name()).append('=').append(parameter.value());
      separator = "&";
    }
    canonical.append('\n');
  }

  static String getField(String authorization, String prefix) {
    int prefixIndex = authorization.indexOf(prefix);
    if (prefixIndex < 0) {
      throw S3Error.AUTHORIZATION_HEADER_MALFORMED.createException(
          "The Authorization header lacks %s", prefix);
    }
    int endIndex = authorization.indexOf(',', prefixIndex);
    return authorization
        .substring(prefixIndex + prefix.length(), endIndex < 0 ? authorization.length() : endIndex)
        .trim();
  }

  private static String getTimestamp(HttpHeaders headers) {
    String timestamp = headers.get(AmzHeaders.DATE);
    if (timestamp != null) {
      return timestamp;
    }
    long seconds =
        HttpDates.parseSeconds(headers.get(HttpHeaderNames.DATE))
            .orElseThrow(
                () -> S3Error.ACCESS_DENIED.createException("The header x-amz-date is missing"));
    return formatTimestamp(Instant.ofEpochSecond(seconds));
  }

  /** Returns seconds since the epoch. A DateTimeFormatter would allocate a map per call. */
  private long parseTime(S3Error error) {
    if (timestamp.length() != TIMESTAMP_LENGTH
        || !timestamp.regionMatches(0, credential.scope(), 0, CredentialScope.DATE_LENGTH)) {
      throw error.createException(
          "X-Amz-Date=%s must have the form yyyymmddThhmmssZ and the credential's date", timestamp);
    }
    try {
      return LocalDateTime.of(
              parseDigits(0, 4),
              parseDigits(4, 6),
              parseDigits(6, 8),
              parseDigits(9, 11),
              parseDigits(11, 13),
              parseDigits(13, 15))
          .toEpochSecond(ZoneOffset.UTC);
    } catch (NumberFormatException | DateTimeException e) {
      throw error.createException("X-Amz-Date=%s is not a time: %s", timestamp, e.getMessage());
    }
  }

  private int parseDigits(int beginIndex, int endIndex) {
    return Integer.parseInt(timestamp, beginIndex, endIndex, 10);
  }
}

package io.homeward.s3.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.HeaderValues;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Request.Parameter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Base64;
import java.util.Comparator;
import java.util.Set;
import java.util.stream.Collectors;

/** Verifies the SigV2 presigned URLs and forms that boto3 creates by default. */
final class SignatureV2 {
  static final String ACCESS_KEY_PARAMETER = "AWSAccessKeyId";

  /** The supported parameters that SigV2 signs. It leaves all others unsigned. */
  private static final Set<String> SIGNED_PARAMETERS =
      Set.of(
          "acl",
          "cors",
          "delete",
          "location",
          "object-lock",
          "partNumber",
          "policy",
          "response-cache-control",
          "response-content-disposition",
          "response-content-encoding",
          "response-content-language",
          "response-content-type",
          "response-expires",
          "tagging",
          "uploadId",
          "uploads",
          "versionId",
          "versioning",
          "versions");

  private SignatureV2() {}

  static void checkExpiry(S3Request request, long nowSeconds) {
    Long expirySeconds = Longs.tryParse(request.getParameter("Expires"));
    if (expirySeconds == null) {
      throw S3Error.ACCESS_DENIED.createException("Expires must be in seconds since the epoch");
    }
    if (nowSeconds >= expirySeconds) {
      throw S3Error.ACCESS_DENIED.createException("Request has expired");
    }
  }

  /** Throws unless the URL is signed with {@code key}. Its query's headers must be merged. */
  static void verifyUrl(S3Request request, AccessKey key) {
    HttpHeaders headers = request.headers();
    var text = new StringBuilder(request.method().name()).append('\n');
    text.append(headers.get(HttpHeaderNames.CONTENT_MD5, "")).append('\n');
    text.append(headers.get(HttpHeaderNames.CONTENT_TYPE, "")).append('\n');
    text.append(request.getParameter("Expires")).append('\n');
    headers.names().stream()
        .map(Ascii::toLowerCase)
        .filter(name -> name.startsWith(AmzHeaders.PREFIX))
        .distinct()
        .sorted()
        .forEach(name -> text.append(name + ':' + HeaderValues.getJoined(headers, name) + '\n'));
    if (request.key().isEmpty() && !request.bucketName().isEmpty()) {
      text.append('/').append(request.bucketName()).append('/');
    } else {
      text.append(request.isVirtualHosted() ? '/' + request.bucketName() : "");
      text.append(request.rawPath());
    }
    text.append(new String(formatSignedQuery(request).getBytes(UTF_8), ISO_8859_1));
    verify(text.toString(), key, request.getParameter("Signature"), "request");
  }

  static void verify(String text, AccessKey key, String signature, String subject) {
    byte[] expected =
        Signatures.createMac("HmacSHA1", Signatures.getV2Key(key))
            .doFinal(text.getBytes(ISO_8859_1));
    Signatures.checkEqual(Base64.getEncoder().encodeToString(expected), signature, subject);
  }

  private static String formatSignedQuery(S3Request request) {
    String query =
        request.parameters().stream()
            .filter(parameter -> SIGNED_PARAMETERS.contains(parameter.name()))
            .sorted(Comparator.comparing(Parameter::name))
            .map(pair -> pair.value().isEmpty() ? pair.name() : pair.name() + '=' + pair.value())
            .collect(Collectors.joining("&"));
    return query.isEmpty() ? "" : '?' + query;
  }
}

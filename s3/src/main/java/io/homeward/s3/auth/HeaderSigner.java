package io.homeward.s3.auth;

import static java.util.stream.Collectors.joining;

import io.homeward.protocol.cluster.AccessKey;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.S3Request;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** Signs a request in its Authorization header, as a client does. */
public final class HeaderSigner {
  private HeaderSigner() {}

  /** Signs all headers of {@code request}, which must include x-amz-content-sha256. */
  public static void addSignature(HttpRequest request, AccessKey accessKey, Instant time) {
    String timestamp = SignatureV4.formatTimestamp(time);
    request.headers().set(AmzHeaders.DATE, timestamp);
    String scope =
        timestamp.substring(0, CredentialScope.DATE_LENGTH)
            + "/us-east-1"
            + CredentialScope.S3_SUFFIX;
    String signedHeaders =
        request.headers().names().stream()
            .map(name -> name.toLowerCase(Locale.ROOT))
            .sorted()
            .collect(joining(";"));
    String prefix =
        "%s Credential=%s/%s, SignedHeaders=%s, Signature="
            .formatted(SignatureV4.ALGORITHM, accessKey.getId(), scope, signedHeaders);
    String signature =
        SignatureV4.parseHeader(prefix, request.headers(), time.getEpochSecond())
            .computeSignature(
                S3Request.parse(request, List.of()), new SigningKey(accessKey, scope));
    request.headers().set(HttpHeaderNames.AUTHORIZATION, prefix + signature);
  }
}

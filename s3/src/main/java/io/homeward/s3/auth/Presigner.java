package io.homeward.s3.auth;

import io.homeward.protocol.cluster.AccessKey;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.UriEncoding;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Creates SigV4 presigned URLs that are valid from {@code time} for {@code lifetime}. */
public record Presigner(AccessKey accessKey, Instant time, Duration lifetime) {
  /** Returns a path-style URL. */
  public String createUrl(HttpMethod method, URI endpoint, String bucketName, String key) {
    return createUrl(method, endpoint, bucketName, key, Map.of());
  }

  /** Returns a path-style URL with the parameters of {@code query}, which are signed too. */
  public String createUrl(
      HttpMethod method, URI endpoint, String bucketName, String key, Map<String, String> query) {
    String timestamp = SignatureV4.formatTimestamp(time);
    String scope = timestamp.substring(0, CredentialScope.DATE_LENGTH) + "/auto/s3/aws4_request";
    String target =
        "/%s?X-Amz-Algorithm=%s&X-Amz-Credential=%s&X-Amz-Date=%s&X-Amz-Expires=%d&X-Amz-SignedHeaders=host"
                .formatted(
                    UriEncoding.encodePath(bucketName + "/" + key),
                    SignatureV4.ALGORITHM,
                    UriEncoding.encodeComponent(accessKey.getId() + "/" + scope),
                    timestamp,
                    lifetime.toSeconds())
            + query.entrySet().stream()
                .map(
                    entry ->
                        "&"
                            + UriEncoding.encodeComponent(entry.getKey())
                            + "="
                            + UriEncoding.encodeComponent(entry.getValue()))
                .collect(Collectors.joining());
    // Clients omit a default port from the Host header.
    int defaultPort = endpoint.getScheme().equals("https") ? 443 : 80;
    String host = endpoint.getPort() == defaultPort ? endpoint.getHost() : endpoint.getAuthority();
    var httpRequest = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, target);
    httpRequest.headers().set(HttpHeaderNames.HOST, host);
    S3Request request = S3Request.parse(httpRequest, List.of());
    String signature =
        SignatureV4.parseQuery(request, time.getEpochSecond())
            .computeSignature(request, new SigningKey(accessKey, scope));
    return "%s://%s%s&%s=%s"
        .formatted(endpoint.getScheme(), host, target, SignatureV4.SIGNATURE_PARAMETER, signature);
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "Presigner[accessKeyId=" + accessKey.getId() + "]";
  }
}

package io.homeward.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.escape.Escaper;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.net.PercentEscaper;
import io.homeward.bench.BenchTarget;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;

/**
 * Builds request heads with SigV4 and an unsigned payload. It shares no code with the server's
 * verifier, so that one mistake cannot pass in both. Not thread-safe.
 */
final class RequestSigner {
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);
  private static final Escaper QUERY_ESCAPER = new PercentEscaper("-_.~", false);
  private static final String PAYLOAD_HASH = "UNSIGNED-PAYLOAD";
  private static final String SIGNED_HEADERS = "host;x-amz-content-sha256;x-amz-date";

  private static final HttpHeadersFactory HEADERS_FACTORY =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  private final BenchTarget target;
  private long epochSecond;
  private String timestamp = "";
  private String scope = "";
  private HashFunction signingFunction = Hashing.sha256();

  RequestSigner(BenchTarget target) {
    this.target = target;
  }

  HttpRequest createHead(S3Request request, String host) {
    updateSigningKey();
    String path = "/" + target.bucket() + (request.key.isEmpty() ? "" : "/" + request.key);
    String query =
        request.query.isEmpty()
            ? ""
            : request.query.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + QUERY_ESCAPER.escape(entry.getValue()))
                .collect(joining("&"));
    String tagging = request.headers.get("x-amz-tagging");
    String signedHeaders = tagging == null ? SIGNED_HEADERS : SIGNED_HEADERS + ";x-amz-tagging";
    String canonicalRequest =
        String.join(
            "\n",
            request.method.name(),
            path,
            query,
            "host:" + host,
            "x-amz-content-sha256:" + PAYLOAD_HASH,
            "x-amz-date:" + timestamp + (tagging == null ? "" : "\nx-amz-tagging:" + tagging),
            "",
            signedHeaders,
            PAYLOAD_HASH);
    String textToSign =
        String.join(
            "\n",
            "AWS4-HMAC-SHA256",
            timestamp,
            scope,
            Hashing.sha256().hashString(canonicalRequest, UTF_8).toString());
    var head =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1,
            request.method,
            query.isEmpty() ? path : path + "?" + query,
            HEADERS_FACTORY);
    head.headers()
        .add(HttpHeaderNames.HOST, host)
        .add(HttpHeaderNames.CONTENT_LENGTH, request.contentLength)
        .add("x-amz-content-sha256", PAYLOAD_HASH)
        .add("x-amz-date", timestamp)
        .add(
            HttpHeaderNames.AUTHORIZATION,
            "AWS4-HMAC-SHA256 Credential="
                + (target.accessKey() + "/" + scope)
                + (", SignedHeaders=" + signedHeaders)
                + (", Signature=" + signingFunction.hashString(textToSign, UTF_8)));
    request.headers.forEach(head.headers()::add);
    return head;
  }

  private void updateSigningKey() {
    Instant now = Instant.now();
    if (now.getEpochSecond() == epochSecond) {
      return;
    }
    epochSecond = now.getEpochSecond();
    timestamp = TIMESTAMP.format(now);
    List<String> scopeParts = List.of(timestamp.substring(0, 8), "us-east-1", "s3", "aws4_request");
    scope = String.join("/", scopeParts);
    signingFunction = Hashing.hmacSha256(("AWS4" + target.secretKey()).getBytes(UTF_8));
    for (String part : scopeParts) {
      signingFunction = Hashing.hmacSha256(signingFunction.hashString(part, UTF_8).asBytes());
    }
  }
}

package io.homeward.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A request that SDKs would not send. Its target must be in canonical form to be signed. */
final class RawRequest {
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private final String method;
  private final String target;
  private final int port;
  private final Map<String, String> headers = new TreeMap<>();
  private final Map<String, String> unsignedHeaders = new TreeMap<>();
  private String sentTarget;
  private String accessKeyId = TestServer.ACCESS_KEY_ID;
  private String secret = TestServer.SECRET;
  private Instant time = Instant.now();
  private Charset signingCharset = ISO_8859_1;
  private byte[] body = {};

  RawRequest(String method, String target, int port) {
    this.method = method;
    this.target = target;
    this.port = port;
    sentTarget = target;
    headers.put("host", "127.0.0.1:" + port);
    headers.put("x-amz-content-sha256", "UNSIGNED-PAYLOAD");
  }

  /** Returns the hexadecimal SigV4 signature of {@code text}. */
  static String sign(String secret, String scope, String text) {
    byte[] key = ("AWS4" + secret).getBytes(UTF_8);
    for (String component : Splitter.on('/').split(scope)) {
      key = Hashing.hmacSha256(key).hashString(component, UTF_8).asBytes();
    }
    return HexFormat.of().formatHex(Hashing.hmacSha256(key).hashString(text, UTF_8).asBytes());
  }

  @CanIgnoreReturnValue
  RawRequest setHeader(String name, Object value) {
    headers.put(name, value.toString());
    return this;
  }

  @CanIgnoreReturnValue
  RawRequest setUnsignedHeader(String name, String value) {
    unsignedHeaders.put(name, value);
    return this;
  }

  /** Sends another spelling of the signed target. */
  @CanIgnoreReturnValue
  RawRequest setSentTarget(String newTarget) {
    sentTarget = newTarget;
    return this;
  }

  @CanIgnoreReturnValue
  RawRequest setCredentials(String newAccessKeyId, String newSecret) {
    accessKeyId = newAccessKeyId;
    secret = newSecret;
    return this;
  }

  @CanIgnoreReturnValue
  RawRequest omitSignature() {
    headers.remove("x-amz-content-sha256");
    return setCredentials("", "");
  }

  /** The head is sent as ISO-8859-1 in any case. */
  @CanIgnoreReturnValue
  RawRequest setSigningCharset(Charset charset) {
    signingCharset = charset;
    return this;
  }

  @CanIgnoreReturnValue
  RawRequest setTime(Instant newTime) {
    time = newTime;
    return this;
  }

  @CanIgnoreReturnValue
  RawRequest setBody(String text) {
    return setBody(text.getBytes(UTF_8));
  }

  @CanIgnoreReturnValue
  RawRequest setBody(byte[] bytes) {
    body = bytes;
    return setHeader("content-length", bytes.length);
  }

  /** Sends each character as one byte, in an HTTP chunk of its own. */
  @CanIgnoreReturnValue
  RawRequest setChunkedBody(String text) {
    body = (text.replaceAll("(?s).", "1\r\n$0\r\n") + "0\r\n\r\n").getBytes(ISO_8859_1);
    headers.remove("content-length");
    return setHeader("transfer-encoding", "chunked");
  }

  RawResponse send() {
    byte[] bytes = encode();
    try (var connection = new RawConnection(port)) {
      connection.write(bytes);
      return connection.readResponse(method.equals("HEAD"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  byte[] encode() {
    return Bytes.concat(encodeHead(), body);
  }

  byte[] encodeHead() {
    var head = new StringBuilder(method + " " + sentTarget + " HTTP/1.1\r\n");
    if (!accessKeyId.isEmpty()) {
      headers.put("x-amz-date", TIMESTAMP.format(time));
      head.append("Authorization: ").append(createAuthorization()).append("\r\n");
    }
    headers.forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
    unsignedHeaders.forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
    return head.append("\r\n").toString().getBytes(ISO_8859_1);
  }

  private String createAuthorization() {
    int queryIndex = (target + "?").indexOf('?');
    String query =
        Splitter.on('&')
            .omitEmptyStrings()
            .splitToStream(target.substring(Math.min(queryIndex + 1, target.length())))
            .map(pair -> pair.contains("=") ? pair : pair + "=")
            .sorted()
            .collect(Collectors.joining("&"));
    var canonical =
        new StringBuilder(method + "\n" + target.substring(0, queryIndex) + "\n" + query + "\n");
    headers.forEach(
        (name, value) -> canonical.append(name + ":" + value.replaceAll(" +", " ") + "\n"));
    String names = String.join(";", headers.keySet());
    canonical.append("\n" + names + "\n" + headers.get("x-amz-content-sha256"));
    String timestamp = TIMESTAMP.format(time);
    String scope = timestamp.substring(0, 8) + "/auto/s3/aws4_request";
    String text =
        "AWS4-HMAC-SHA256\n"
            + timestamp
            + "\n"
            + scope
            + "\n"
            + Hashing.sha256().hashString(canonical, signingCharset);
    return "AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s"
        .formatted(accessKeyId, scope, names, sign(secret, scope, text));
  }
}

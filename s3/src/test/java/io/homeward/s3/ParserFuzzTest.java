package io.homeward.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.homeward.objectapi.ByteSelection;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.s3.auth.Authenticator;
import io.homeward.s3.auth.BucketPolicy;
import io.homeward.s3.auth.Caller;
import io.homeward.s3.auth.CorsRules;
import io.homeward.s3.auth.FormPolicy;
import io.homeward.s3.body.FormDecoder;
import io.homeward.s3.body.PayloadReader;
import io.homeward.s3.operation.PolicyActions;
import io.homeward.s3.wire.HttpDates;
import io.homeward.s3.wire.RangeHeader;
import io.homeward.s3.wire.RequestBody;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.UriEncoding;
import io.homeward.testkit.SimulatedScheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.SocketAddress;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * Mutates valid input and splits it at random. A parser must return the right result or an S3
 * client error, and never throw anything else. The system properties fuzz.seed and fuzz.iterations
 * select a longer run.
 */
class ParserFuzzTest {
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 5000);
  private static final String SYNTAX = "\r\n-;:=,/\"%&?<>{}[]*$+ 0f9\0\u00ff";
  private static final String CONTENT = "first\r\n--boundar\r\n0\r\n\r\nlast\r\n-";

  private final Random random = new Random(SEED);
  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final Authenticator authenticator =
      new Authenticator(store, scheduler, PolicyActions::selectAction);
  private final String timestamp =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'")
          .withZone(ZoneOffset.UTC)
          .format(Instant.ofEpochMilli(scheduler.getEpochMillis()));
  private final String scope = timestamp.substring(0, 8) + "/auto/s3/aws4_request";

  ParserFuzzTest() {
    store.accessKeys.put("A", AccessKey.newBuilder().setId("A").setSecret("s").build());
  }

  @Test
  void signedChunksYieldOriginalContentOrError() {
    String mode = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER";
    String requestSignature = signRequest("", mode);
    String signature = requestSignature;
    var body = new StringBuilder();
    for (String chunk : List.of(CONTENT.substring(0, 20), CONTENT.substring(20), "")) {
      signature = sign("-PAYLOAD", signature + "\n" + hash("") + "\n" + hash(chunk));
      body.append(
          "%x;chunk-signature=%s\r\n%s"
              .formatted(chunk.length(), signature, chunk.isEmpty() ? "" : chunk + "\r\n"));
    }
    String trailer =
        "x-amz-checksum-sha256:"
            + Base64.getEncoder()
                .encodeToString(Hashing.sha256().hashString(CONTENT, ISO_8859_1).asBytes())
            + "\n";
    // minio-go's framing, with a bare line feed after the checksum.
    body.append(
        trailer
            + "\r\nx-amz-trailer-signature:"
            + sign("-TRAILER", signature + "\n" + hash(trailer))
            + "\r\n\r\n");

    fuzz(
        body.toString(),
        input -> {
          S3Request request = createRequest("/b/k", formatAuthorization(requestSignature), mode);
          Caller caller = authenticator.authenticate(request).join();
          HttpHeaders headers = request.headers().set("x-amz-trailer", "x-amz-checksum-sha256");
          headers.set("x-amz-decoded-content-length", CONTENT.length());
          assertThat(
                  new PayloadReader(headers, caller.chunkVerifier())
                      .readText(createBody(input), "", 1000)
                      .join())
              .isEqualTo(CONTENT);
          assertThat(input).contains(body.substring(19, 83));
        });
  }

  @Test
  void formDecodesAlikeHoweverItIsSplit() {
    String part = "--boundary\r\nContent-Disposition: form-data; name=";
    String form =
        part
            + "key\r\n\r\nk\r\n"
            + part
            + "\"file\"; filename=\"f\"\r\n\r\n"
            + CONTENT
            + "\r\n--boundary--\r\n";
    assertThat(decodeForm(List.of(toBuffer(form)))).isEqualTo("{key=k} f " + CONTENT);

    fuzz(
        form,
        input ->
            assertThat(tryParse(() -> decodeForm(split(input))))
                .isEqualTo(tryParse(() -> decodeForm(List.of(toBuffer(input))))));
  }

  @Test
  void authorizationHeaderNeedsItsSignature() {
    String signature = signRequest("", "UNSIGNED-PAYLOAD");

    fuzz(
        formatAuthorization(signature),
        input -> {
          authenticator.authenticate(createRequest("/b/k", input, "UNSIGNED-PAYLOAD")).join();
          assertThat(input).contains(signature, scope);
        });
  }

  @Test
  void presignedUrlAuthenticatesOnlyItsOwnTarget() {
    String query =
        "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=%s&X-Amz-Date=%s&X-Amz-Expires=60&X-Amz-SignedHeaders=host"
            .formatted(UriEncoding.encodeComponent("A/" + scope), timestamp);

    fuzz(
        "/b/k?" + query + "&X-Amz-Signature=" + signRequest(query, "UNSIGNED-PAYLOAD"),
        input -> {
          S3Request request = createRequest(input, null, "UNSIGNED-PAYLOAD");
          if (authenticator.authenticate(request).join().accessKey() != null) {
            assertThat(request.path()).isEqualTo("/b/k");
            assertThat(request.getParameter("X-Amz-Expires")).isEqualTo("60");
          }
        });
  }

  @Test
  void rangeStaysInsideObject() {
    for (String valid : List.of("bytes=10-9223372036854775807", "bytes=-500")) {
      fuzz(
          valid,
          input -> {
            long size = random.nextInt(1000);
            Optional<ByteSelection.Span> span = RangeHeader.parse(input).resolve(size);
            span.ifPresent(found -> assertThat(found.offset()).isBetween(0L, size));
            span.ifPresent(
                found -> assertThat(found.length()).isBetween(0L, size - found.offset()));
          });
    }
  }

  @Test
  void uriDecodingRoundTrips() {
    fuzz(
        "/a%20b+%F0%9F%98%80/%25",
        input -> {
          String decoded = UriEncoding.decode(input);
          assertThat(UriEncoding.decode(UriEncoding.encodePath(decoded))).isEqualTo(decoded);
        });
  }

  @Test
  void documentsFailOnlyWithClientErrors() {
    fuzz(
        "<CORSConfiguration><CORSRule><AllowedOrigin>h*&amp;</AllowedOrigin><AllowedMethod>GET</AllowedMethod>"
            + "<MaxAgeSeconds>1</MaxAgeSeconds></CORSRule></CORSConfiguration>",
        CorsRules::parse);
    fuzz(
        "{\"Statement\":[{\"Effect\":\"Allow\",\"Principal\":\"*\",\"Action\":[\"s3:GetObject\"],\"Resource\":\"arn:aws:s3:::b/*\"}]}",
        input -> BucketPolicy.parse(input, "b"));
    fuzz(
        "{\"expiration\":\"2100-01-01T00:00:00Z\",\"conditions\":[[\"eq\",\"$key\",\"k\"],[\"content-length-range\",1,2]]}",
        input -> {
          String policy = Base64.getEncoder().encodeToString(input.getBytes(ISO_8859_1));
          FormPolicy.evaluate(Map.of("policy", policy, "key", "k"), Instant.EPOCH);
        });
  }

  private void fuzz(String validInput, Consumer<String> parser) {
    parser.accept(validInput);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      String input = mutate(validInput);
      try {
        tryParse(
            () -> {
              parser.accept(input);
              return input;
            });
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(
            "seed=%d input=%s".formatted(SEED, UriEncoding.encodePath(input)), e);
      }
    }
  }

  /** Returns the result, or empty after a client error. */
  private static Optional<String> tryParse(Supplier<String> parser) {
    try {
      return Optional.of(parser.get());
    } catch (RuntimeException e) {
      if (S3Exception.from(e).getError() == S3Error.INTERNAL_ERROR) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private String mutate(String valid) {
    var text = new StringBuilder(valid);
    for (int count = random.nextInt(4); count > 0 && !text.isEmpty(); count--) {
      int start = random.nextInt(text.length());
      int end = Math.min(text.length(), start + random.nextInt(1, 12));
      switch (random.nextInt(5)) {
        case 0 -> text.setCharAt(start, (char) random.nextInt(256));
        case 1 -> text.insert(start, SYNTAX.charAt(random.nextInt(SYNTAX.length())));
        case 2 -> text.delete(start, end);
        case 3 -> text.insert(start, text.substring(start, end).repeat(random.nextInt(1, 40)));
        default -> text.setLength(start);
      }
    }
    return text.toString();
  }

  private List<ByteBuf> split(String input) {
    List<ByteBuf> pieces = new ArrayList<>();
    ByteBuf remaining = toBuffer(input);
    while (remaining.isReadable()) {
      pieces.add(remaining.readSlice(Math.min(remaining.readableBytes(), random.nextInt(1, 30))));
    }
    return pieces;
  }

  private RequestBody createBody(String input) {
    return new RequestBody() {
      @Override
      public CompletableFuture<Void> read(RequestBody.Consumer consumer) {
        split(input).forEach(consumer::accept);
        return RequestBody.Consumer.READY;
      }

      @Override
      public boolean isConnected() {
        return true;
      }

      @Override
      public SocketAddress getClientAddress() {
        return TestServer.ANY_PORT;
      }

      @Override
      public long getReceivedBytes() {
        return 0;
      }

      @Override
      public boolean isEncrypted() {
        return false;
      }

      @Override
      public boolean isCertificateName(String hostName) {
        return false;
      }

      @Override
      public void reserveMemory(String accessKeyId, long totalBytes) {}

      @Override
      public void reserveAdditionalMemory(String accessKeyId, long byteCount) {}

      @Override
      public void pinMemory() {}

      @Override
      public void admitDownload() {}

      @Override
      public void markShed() {}
    };
  }

  private static String decodeForm(List<ByteBuf> pieces) {
    var decoder = new FormDecoder("multipart/form-data; boundary=boundary");
    var file = new StringBuilder();
    for (ByteBuf piece : pieces) {
      decoder.append(piece);
      file.append(decoder.takeFileBytes().toString(ISO_8859_1));
    }
    decoder.finish();
    return decoder.getFields() + " " + decoder.getFileName() + " " + file;
  }

  private S3Request createRequest(String target, String authorization, String payloadHash) {
    var request =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.PUT,
            "/",
            DefaultHttpHeadersFactory.headersFactory().withValidation(false).newHeaders());
    request.headers().set("host", "h").set("x-amz-content-sha256", payloadHash);
    if (authorization != null) {
      request
          .headers()
          .set("authorization", authorization)
          .set("date", HttpDates.format(scheduler.getEpochMillis()));
    }
    return S3Request.parse(request.setUri(target.replaceAll("[\\p{Cntrl} ]", "+")), List.of());
  }

  private String formatAuthorization(String signature) {
    return "AWS4-HMAC-SHA256 Credential=A/" + scope + ",SignedHeaders=host,Signature=" + signature;
  }

  private String signRequest(String query, String payloadHash) {
    return sign("", hash("PUT\n/b/k\n" + query + "\nhost:h\n\nhost\n" + payloadHash));
  }

  private String sign(String algorithmSuffix, String lastLines) {
    return RawRequest.sign(
        "s",
        scope,
        "AWS4-HMAC-SHA256" + algorithmSuffix + "\n" + timestamp + "\n" + scope + "\n" + lastLines);
  }

  private static String hash(String text) {
    return Hashing.sha256().hashString(text, ISO_8859_1).toString();
  }

  private static ByteBuf toBuffer(String text) {
    return Unpooled.copiedBuffer(text, ISO_8859_1);
  }
}

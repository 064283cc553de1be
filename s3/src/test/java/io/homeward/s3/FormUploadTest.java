package io.homeward.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.homeward.protocol.object.Tag;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FormUploadTest {
  private static final String SCOPE = "20270101/auto/s3/aws4_request";

  @RegisterExtension final TestServer server = new TestServer();
  private final Map<String, String> fields = new LinkedHashMap<>();
  private String quotedFileName = "é clip.mp4";

  @BeforeEach
  void fillForm() {
    fields.put("key", "ana/${filename}");
    fields.put("Content-Type", "video/mp4");
    fields.put("x-amz-algorithm", "AWS4-HMAC-SHA256");
    fields.put("x-amz-credential", "ROOT/" + SCOPE);
    signPolicy(Instant.now().plusSeconds(600));
  }

  @Test
  void storesTheTagsOfItsField() {
    fields.put(
        "tagging",
        "<Tagging>\r\n<TagSet><Tag><Key>é</Key><Value>b</Value></Tag></TagSet></Tagging>");

    createForm(new byte[10]).send().assertStatus(204);

    assertThat(server.store.objects.firstEntry().getValue().info().getMetadata().getTagsList())
        .containsExactly(Tag.newBuilder().setKey("é").setValue("b").build());
  }

  @Test
  void storesFileUnderItsName() {
    byte[] file = TestServer.createBytes(500_000);
    fields.put("success_action_status", "201");

    RawResponse response = createForm(file).send().assertStatus(201);

    assertThat(response.getText()).contains("<Key>ana/é clip.mp4</Key>");
    var stored = server.store.objects.get("ana/é clip.mp4");
    assertThat(stored.bytes().toByteArray()).isEqualTo(file);
    assertThat(stored.info().getMetadata().getContentType()).isEqualTo("video/mp4");
  }

  @ParameterizedTest
  @CsvSource({
    "/sdcard/DCIM/a.mp4, a.mp4",
    "C:\\Videos\\a.mp4, a.mp4",
    "my \\\"cat\\\"; 1.mp4, my \"cat\"; 1.mp4",
    "12\\\", 12\"",
    "directory\\, ''"
  })
  void expandsFileNameWithoutPathInEveryField(String sentName, String expectedName) {
    quotedFileName = sentName;
    fields.put("Content-Type", "video/mp4; name=${filename}");

    createForm(new byte[10]).send().assertStatus(204);

    assertThat(server.store.objects).containsOnlyKeys("ana/" + expectedName);
    assertThat(
            server.store.objects.get("ana/" + expectedName).info().getMetadata().getContentType())
        .isEqualTo("video/mp4; name=" + expectedName);
  }

  @Test
  void limitsSizeOfExpandedFields() {
    quotedFileName = "x".repeat(10_000);
    fields.put("key", "ana/k");
    fields.put("x-ignore-names", "${filename}".repeat(3));

    createForm(new byte[10]).send().assertError(400, "MaxPostPreDataLengthExceededError");
  }

  @Test
  void appliesOrRefusesConditions() {
    fields.put("If-None-Match", "*");
    createForm(new byte[10]).send().assertStatus(204);
    assertThat(server.store.lastCondition.getIfAbsent()).isTrue();

    fields.put("If-Modified-Since", "Sat, 01 Jan 2000 00:00:00 GMT");
    createForm(new byte[10]).send().assertError(501, "NotImplemented");
  }

  @ParameterizedTest
  @CsvSource({"if-none-match, *", "if-match, 0123"})
  void refusesConditionInHeader(String name, String value) {
    createForm(new byte[10]).setHeader(name, value).send().assertError(501, "NotImplemented");

    assertThat(server.store.objects).isEmpty();
  }

  @Test
  void redirectsAfterSuccess() {
    fields.put("success_action_redirect", "https://example.com/done?a=b");

    RawResponse response = createForm(new byte[10]).send().assertStatus(303);

    assertThat(response.headers().get("location"))
        .startsWith(
            "https://example.com/done?a=b&bucket=clips&key=ana%2F%C3%A9%20clip.mp4&etag=%22");
  }

  @ParameterizedTest
  @CsvSource({
    "key, bob/k, 403, AccessDenied",
    "Content-Type, 'video/mp4, text/html', 403, AccessDenied",
    "x-amz-meta-extra, x, 403, AccessDenied",
    "x-amz-signature, 00, 403, SignatureDoesNotMatch",
    "bucket, other, 403, AccessDenied"
  })
  void refusesFieldThatViolatesPolicy(String name, String value, int status, String code) {
    fields.put(name, value);

    createForm(new byte[10]).send().assertError(status, code);

    assertThat(server.store.objects).isEmpty();
  }

  @Test
  void storesChunkedFormAndReturnsAbsoluteLocation() {
    byte[] file = TestServer.createBytes(1000);

    createChunkedForm(file)
        .send()
        .assertStatus(204)
        .assertHeader("location", server.getEndpoint() + "/clips/ana/%C3%A9%20clip.mp4");

    assertThat(server.store.objects.get("ana/é clip.mp4").bytes().toByteArray()).isEqualTo(file);
    createChunkedForm(new byte[500_001]).send().assertError(400, "EntityTooLarge");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x-amz-signature", "policy"})
  void refusesFormWithoutRequiredField(String name) {
    fields.remove(name);

    createForm(new byte[10]).send().assertError(400, "InvalidArgument");
  }

  @Test
  void refusesVersion2FormWithoutSignature() {
    fields.put("AWSAccessKeyId", "ROOT");

    createForm(new byte[10]).send().assertError(400, "InvalidArgument");
  }

  @Test
  void refusesPolicyWithEmptyCondition() {
    signPolicy("{\"expiration\": \"2100-01-01T00:00:00Z\", \"conditions\": [{}]}");

    createForm(new byte[10]).send().assertError(400, "InvalidPolicyDocument");
  }

  @Test
  void enforcesSizesAndExpiry() {
    createForm(new byte[9]).send().assertError(400, "EntityTooSmall");
    createForm(new byte[500_001]).send().assertError(400, "EntityTooLarge");
    signPolicy(Instant.now().minusSeconds(1));
    createForm(new byte[10]).send().assertError(403, "AccessDenied");
    fields.put("x-ignore-padding", "x".repeat(21_000));
    createForm(new byte[10]).send().assertError(400, "MaxPostPreDataLengthExceededError");

    assertThat(server.store.objects).isEmpty();
  }

  @Test
  void refusesFormWithoutFinalBoundary() {
    byte[] body = encodeForm(new byte[100]);

    createForm(new byte[0])
        .setBody(Arrays.copyOf(body, body.length - 20))
        .send()
        .assertError(400, "MalformedPOSTRequest");
    createForm(new byte[0]).setBody("").send().assertError(400, "MalformedPOSTRequest");

    assertThat(server.store.objects).isEmpty();
  }

  @Test
  void abortsUploadThatIsAdmittedAfterDisconnect() throws IOException {
    var admission = new CompletableFuture<Void>();
    server.store.admission = admission;
    byte[] request = createForm(new byte[1000]).encode();
    try (RawConnection connection = server.connect()) {
      connection.write(Arrays.copyOf(request, request.length - 500));
      TestServer.waitUntil(() -> assertThat(admission.getNumberOfDependents()).isPositive());
    }

    server.runOnLoop(() -> admission.complete(null));

    TestServer.waitUntil(() -> assertThat(server.store.openSinkCount).hasValue(0));
    assertThat(server.store.objects).isEmpty();
  }

  @Test
  void evictsIdleAnonymousFormsButNoAdmittedOne() throws IOException {
    var timeout = Duration.ofMinutes(10);
    byte[] request = createForm(new byte[1000]).encode();
    List<RawConnection> idleConnections = new ArrayList<>();
    try (var strict = new TestServer(new S3Settings(List.of(), 2000, 1 << 20, timeout, timeout));
        RawConnection upload = strict.connect()) {
      upload.write(Arrays.copyOf(request, request.length - 500));
      TestServer.waitUntil(() -> assertThat(strict.store.writtenByteCount).hasPositiveValue());
      while (idleConnections.size() < 100) {
        idleConnections.add(strict.connect());
        idleConnections
            .getLast()
            .write(createForm(new byte[10]).setHeader("expect", "100-continue").encodeHead());
        idleConnections.getLast().readResponse().assertStatus(100);
      }

      idleConnections.getFirst().readResponse().assertError(503, "SlowDown");
      upload.write(Arrays.copyOfRange(request, request.length - 500, request.length));
      upload.readResponse().assertStatus(204);
      upload.write(request);
      upload.readResponse().assertStatus(204);
    } finally {
      for (RawConnection connection : idleConnections) {
        connection.close();
      }
    }
  }

  private void signPolicy(Instant expiration) {
    String policy =
        """
        {"expiration": "%s", "conditions": [{"bucket": "clips"}, ["starts-with", "$key", "ana/"],
          ["starts-with", "$Content-Type", "video/"], ["content-length-range", 10, 500000],
          ["starts-with", "$success_action_status", ""], ["starts-with", "$success_action_redirect", ""],
          ["starts-with", "$tagging", ""],
          ["starts-with", "$If-None-Match", ""], ["starts-with", "$If-Modified-Since", ""],
          {"x-amz-algorithm": "AWS4-HMAC-SHA256"}, ["eq", "$x-amz-credential", "ROOT/%s"]]}
        """
            .formatted(expiration, SCOPE);
    signPolicy(policy);
  }

  private void signPolicy(String policy) {
    fields.put("policy", Base64.getEncoder().encodeToString(policy.getBytes(UTF_8)));
    fields.put("x-amz-signature", RawRequest.sign(TestServer.SECRET, SCOPE, fields.get("policy")));
  }

  private RawRequest createForm(byte[] file) {
    return server
        .createRequest("POST", "/clips")
        .omitSignature()
        .setHeader("content-type", "multipart/form-data; boundary=\"b=1\"")
        .setBody(encodeForm(file));
  }

  private RawRequest createChunkedForm(byte[] file) {
    return createForm(file).setChunkedBody(new String(encodeForm(file), ISO_8859_1));
  }

  private byte[] encodeForm(byte[] file) {
    String partStart = "--b=1\r\nContent-Disposition: form-data; name=";
    var head = new StringBuilder();
    fields.forEach(
        (name, value) -> head.append(partStart + '"' + name + "\"\r\n\r\n" + value + "\r\n"));
    head.append(
        partStart
            + "\"file\"; filename=\""
            + quotedFileName
            + "\"\r\nContent-Type: text/plain\r\n\r\n");
    return Bytes.concat(head.toString().getBytes(UTF_8), file, "\r\n--b=1--\r\n".getBytes(UTF_8));
  }
}

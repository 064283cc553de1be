package io.homeward.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.encryption.EncryptionKind;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTest {
  private static final String ETAG = "781e5e245d69b566979b86e28d23f2c7";
  private static final String PAST = "Sat, 01 Jan 2000 00:00:00 GMT";

  @RegisterExtension final TestServer server = new TestServer();

  @BeforeEach
  void storeObject() {
    server.store.putObject("k", "0123456789".getBytes(UTF_8));
  }

  @Test
  void notModifiedHasTheOverriddenCacheHeaders() {
    server
        .createRequest("PUT", "/clips/cached")
        .setHeader("cache-control", "max-age=99")
        .setBody("clip")
        .send()
        .assertStatus(200);

    server
        .createRequest("GET", "/clips/cached?response-cache-control=no-cache")
        .setHeader("if-none-match", "*")
        .send()
        .assertStatus(304)
        .assertHeader("cache-control", "no-cache");
  }

  @Test
  void aSharedCacheKeepsAnObjectApartByItsCustomerKey() {
    server.store.putObject("secret", new byte[1]);
    server.store.objects.compute(
        "secret",
        (_, object) ->
            new InMemoryObjectStore.StoredObject(
                object.info().toBuilder()
                    .setEncryption(EncryptionKind.ENCRYPTION_KIND_CUSTOMER)
                    .build(),
                object.bytes()));

    assertThat(server.createRequest("GET", "/clips/secret").send().headers().get("vary"))
        .contains("x-amz-server-side-encryption-customer-key");
  }

  @ParameterizedTest
  @CsvSource({
    "bytes=0-, 0-9, 0123456789",
    "bytes=0-1, 0-1, 01",
    "bytes=8-99999999999999999999, 8-9, 89",
    "bytes=-3, 7-9, 789",
    "bytes=-99, 0-9, 0123456789"
  })
  void servesRangeWithoutWholeObjectChecksum(String range, String expectedRange, String expected) {
    RawResponse response =
        startGet().setHeader("range", range).setHeader("x-amz-checksum-mode", "ENABLED").send();

    response.assertStatus(206).assertHeader("content-range", "bytes " + expectedRange + "/10");
    assertThat(response.getText()).isEqualTo(expected);
    assertThat(response.headers())
        .containsEntry("accept-ranges", "bytes")
        .doesNotContainKey("x-amz-checksum-crc32");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bytes=0-1,3-4", "bytes=5-2", "bytes=-", "items=0-1", "bytes=a-b"})
  void servesWholeObjectForUnsupportedRange(String range) {
    assertThat(startGet().setHeader("range", range).send().assertStatus(200).body()).hasSize(10);
  }

  @Test
  void refusesUnsatisfiableRange() {
    startGet()
        .setHeader("range", "bytes=10-")
        .send()
        .assertError(416, "InvalidRange")
        .assertHeader("content-range", "bytes */10");
    server
        .createRequest("GET", "/clips/k?partNumber=2")
        .send()
        .assertError(416, "InvalidPartNumber");
    server.store.putObject("k", new byte[0]);
    startGet().setHeader("range", "bytes=0-").send().assertError(416, "InvalidRange");
    startGet().send().assertStatus(200);
  }

  @ParameterizedTest
  @CsvSource({"bytes=10-20, InvalidRequest", "bytes=9-10, InvalidArgument"})
  void refusesCopyRangePastTheEnd(String range, String expectedCode) {
    String creation =
        server.createRequest("POST", "/clips/copy?uploads").setBody("").send().getText();
    String uploadId = creation.replaceAll("(?s).*<UploadId>(.*)</UploadId>.*", "$1");

    server
        .createRequest("PUT", "/clips/copy?partNumber=1&uploadId=" + uploadId)
        .setHeader("x-amz-copy-source", "clips/k")
        .setHeader("x-amz-copy-source-range", range)
        .setBody("")
        .send()
        .assertError(400, expectedCode);
  }

  @Test
  void ignoresRangeOfAnotherVersion() {
    startGet()
        .setHeader("range", "bytes=5-")
        .setHeader("if-range", "\"old\"")
        .send()
        .assertStatus(200);
    startGet()
        .setHeader("range", "bytes=5-")
        .setHeader("if-range", '"' + ETAG + '"')
        .send()
        .assertStatus(206);
  }

  @Test
  void evaluatesEntityTagsBeforeDates() {
    String modified = startGet().send().headers().get("last-modified");

    startGet().setHeader("if-match", "other").send().assertError(412, "PreconditionFailed");
    startGet().setHeader("if-unmodified-since", PAST).send().assertStatus(412);
    startGet().setHeader("if-unmodified-since", modified).send().assertStatus(200);
    startGet()
        .setHeader("if-match", ETAG)
        .setHeader("if-unmodified-since", PAST)
        .send()
        .assertStatus(200);
    startGet()
        .setHeader("if-modified-since", modified)
        .send()
        .assertStatus(304)
        .assertHeader("etag", '"' + ETAG + '"');
    startGet().setHeader("if-none-match", "\"a\", W/\"" + ETAG + '"').send().assertStatus(304);
    startGet()
        .setHeader("if-none-match", "other")
        .setHeader("if-modified-since", modified)
        .send()
        .assertStatus(200);
  }

  @Test
  void failsWithServiceUnavailableOrShortBodyWhenBytesAreUnreachable() {
    server.store.putObject("k", TestServer.createBytes(3 * InMemoryObjectStore.READ_BYTES));
    server.store.unreadableOffset = 0;
    startGet().send().assertError(503, "ServiceUnavailable");

    server.store.unreadableOffset = InMemoryObjectStore.READ_BYTES;
    assertThat(startGet().send().assertHeader("content-length", "300000").body())
        .hasSize(InMemoryObjectStore.READ_BYTES);
  }

  @Test
  void keepsOverridesAndMetadataInsideTheirHeaders() {
    server
        .createRequest("GET", "/clips/k?response-content-type=a%0D%0Ab%3Ac")
        .send()
        .assertError(400, "InvalidArgument");
    String utf8Bytes = "\u00c3\u00a9";
    server
        .createRequest("PUT", "/clips/k")
        .setHeader("x-amz-meta-title", utf8Bytes)
        .setBody("")
        .send()
        .assertStatus(200);

    assertThat(
            server
                .createRequest("GET", "/clips/k?response-content-language=%C3%A9&v=1")
                .send()
                .headers())
        .containsAllEntriesOf(Map.of("x-amz-meta-title", utf8Bytes, "content-language", utf8Bytes))
        .containsKeys("date", "x-amz-request-id");
  }

  @Test
  void encodesListingsAsClientsExpect() {
    server.store.putObject("a b+c/d", new byte[0]);

    assertThat(
            server
                .createRequest("GET", "/clips?delimiter=&encoding-type=url&prefix=a%20")
                .send()
                .getText())
        .contains(
            "<EncodingType>url</EncodingType>", "<Key>a%20b%2Bc/d</Key>", "<Prefix>a%20</Prefix>")
        .doesNotContain("Delimiter");
    assertThat(server.createRequest("GET", "/clips?list-type=2&max-keys=0").send().getText())
        .contains("<IsTruncated>false</IsTruncated>")
        .doesNotContain("Contents");
  }

  @ParameterizedTest
  @CsvSource({"clips.s3.test:9000, /k", "CLIPS.usw.s3.test, /k", "usw.s3.test, /clips/k"})
  void takesBucketFromHostUnderConfiguredDomain(String host, String path) {
    server
        .createRequest("GET", path)
        .setHeader("host", host)
        .send()
        .assertStatus(200)
        .assertHeader("content-length", "10");
  }

  private RawRequest startGet() {
    return server.createRequest("GET", "/clips/k");
  }
}

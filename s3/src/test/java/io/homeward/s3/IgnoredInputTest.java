package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.object.ChecksumAlgorithm;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Input that changes the meaning of a request is applied or refused, and never ignored. */
class IgnoredInputTest {
  private static final byte[] ORIGINAL = TestServer.createBytes(100);
  private static final String DATE = "Thu, 01 Jan 2015 00:00:00 GMT";

  @RegisterExtension final TestServer server = new TestServer();

  @BeforeEach
  void storeOriginal() {
    server.store.putObject("k", ORIGINAL);
    server.store.putObject("source", new byte[10]);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "PUT|/clips/k|content-range|bytes 96-99/100|400",
        "PUT|/clips/k|content-range|bytes 0-3/100|400",
        "PUT|/clips/k|content-range|bytes */4|400",
        "PUT|/clips/k?partNumber=1&uploadId=u|content-range|bytes 96-99/100|400",
        "PUT|/clips/k|range|bytes=96-99|501",
        "DELETE|/clips/k|range|bytes=96-99|501",
        "PUT|/clips/k|if-unmodified-since|" + DATE + "|501",
        "DELETE|/clips/k|if-unmodified-since|" + DATE + "|501",
        "PUT|/clips/k|if-modified-since|" + DATE + "|501",
        "POST|/clips/k?uploads|if-match|*|501",
        "PUT|/clips/k?partNumber=1&uploadId=u|if-match|abc|501",
        "POST|/clips?delete|if-match|abc|501",
        "DELETE|/clips|if-match|abc|501",
        "PUT|/clips/k|x-amz-copy-source-range|bytes=0-1|501",
        "PUT|/clips/k|x-amz-copy-source-if-match|abc|501",
        "POST|/clips/k?uploads|x-amz-checksum-crc32|AAAAAQ==|501",
        "PUT|/clips/k|x-amz-checksum-future|AAAA|501",
        "PUT|/clips/k|x-amz-checksum-type|COMPOSITE|501",
        "PUT|/fresh|x-amz-object-ownership|ObjectWriter|501",
        "PUT|/fresh|x-amz-bucket-namespace|account-regional|501",
        "PUT|/clips/k|x-amz-expected-bucket-owner|111122223333|403",
        "GET|/clips/k|x-amz-expected-bucket-owner|111122223333|403",
        "DELETE|/clips/k|x-amz-expected-bucket-owner|111122223333|403",
        "GET|/clips|x-amz-expected-bucket-owner|111122223333|403"
      })
  void refusesHeader(String method, String target, String name, String value, int status) {
    RawResponse response =
        server.createRequest(method, target).setHeader(name, value).setBody("    ").send();

    assertThat(response.assertStatus(status).getText()).containsIgnoringCase(name);
    assertUnchanged();
  }

  @ParameterizedTest
  @CsvSource({
    "x-amz-copy-source-range, bytes=0-1, 501",
    "x-amz-checksum-crc32, AAAAAQ==, 501",
    "content-range, bytes 0-9/100, 400",
    "x-amz-source-expected-bucket-owner, 111122223333, 403"
  })
  void refusesHeaderOfCopy(String name, String value, int status) {
    startCopy().setHeader(name, value).send().assertStatus(status);

    assertUnchanged();
  }

  @Test
  void refusesCopyWithBody() {
    startCopy().setBody("content").send().assertError(400, "InvalidRequest");

    assertUnchanged();
  }

  @Test
  void refusesTransferCodingThatWouldBeStored() {
    server
        .createRequest("PUT", "/clips/k")
        .setHeader("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
        .setHeader("x-amz-decoded-content-length", 1)
        .setChunkedBody("1\r\nx\r\n0\r\n\r\n")
        .setHeader("transfer-encoding", "gzip, chunked")
        .send()
        .assertError(501, "NotImplemented");

    assertUnchanged();
  }

  @Test
  void refusesParameterWithTwoValues() {
    server
        .createRequest("PUT", "/clips/k?partNumber=1&partNumber=2&uploadId=u")
        .setBody("x")
        .send()
        .assertError(400, "InvalidArgument");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<Object><Key>k</Key><Key>other</Key></Object>",
        "<Object><Key>k<b>2</b></Key></Object>",
        "<Object><Key>k</Key></Object><DryRun>true</DryRun>"
      })
  void refusesAmbiguousBatchDelete(String elements) {
    server
        .createRequest("POST", "/clips?delete")
        .setBody("<Delete>" + elements + "</Delete>")
        .send()
        .assertError(400, "MalformedXML");

    assertUnchanged();
  }

  @Test
  void acceptsHeadersThatHold() {
    server
        .createRequest("PUT", "/clips/k")
        .setHeader("content-range", "bytes 0-3/4")
        .setHeader("x-amz-expected-bucket-owner", "homeward")
        .setBody("full")
        .send()
        .assertStatus(200);
    startCopy()
        .setHeader("x-amz-source-expected-bucket-owner", "homeward")
        .send()
        .assertStatus(200);
  }

  @Test
  void computesChecksumThatPutNamesWithoutValue() {
    server
        .createRequest("PUT", "/clips/k")
        .setHeader("x-amz-checksum-algorithm", "SHA256")
        .setBody("x")
        .send()
        .assertStatus(200);

    assertThat(server.store.objects.get("k").info().getChecksum().getAlgorithm())
        .isEqualTo(ChecksumAlgorithm.CHECKSUM_ALGORITHM_SHA256);
  }

  @Test
  void appliesEveryLineOfRepeatedHeader() {
    server
        .createRequest("PUT", "/clips/k")
        .setUnsignedHeader("Cache-Control", "max-age=60")
        .setUnsignedHeader("cache-control", "private")
        .setBody("x")
        .send()
        .assertStatus(200);
    RawResponse head = server.createRequest("HEAD", "/clips/k").send();

    head.assertHeader("cache-control", "max-age=60,private");
    server
        .createRequest("GET", "/clips/k")
        .setUnsignedHeader("If-None-Match", "other")
        .setUnsignedHeader("if-none-match", head.headers().get("etag"))
        .send()
        .assertStatus(304);
  }

  @ParameterizedTest
  @CsvSource({"if-match, other, 412", "if-none-match, *, 304"})
  void evaluatesConditionOfAttributes(String name, String value, int status) {
    server
        .createRequest("GET", "/clips/k?attributes")
        .setHeader("x-amz-object-attributes", "ETag")
        .setHeader(name, value)
        .send()
        .assertStatus(status);
  }

  private RawRequest startCopy() {
    return server.createRequest("PUT", "/clips/k").setHeader("x-amz-copy-source", "clips/source");
  }

  private void assertUnchanged() {
    assertThat(server.store.objects.get("k").bytes().toByteArray()).isEqualTo(ORIGINAL);
    assertThat(server.store.buckets).containsOnlyKeys("clips");
  }
}

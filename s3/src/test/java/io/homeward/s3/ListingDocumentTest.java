package io.homeward.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.s3.wire.HttpDates;
import io.homeward.s3.wire.UriEncoding;
import java.net.URLDecoder;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The elements of a listing by which clients page and synchronize. */
class ListingDocumentTest {
  @RegisterExtension final TestServer server = new TestServer();

  @Test
  void omitsNextMarkerWithoutDelimiter() {
    server.store.putObject("a", new byte[0]);
    server.store.putObject("z", new byte[0]);

    assertThat(listObjects("max-keys=1").getText())
        .contains("<IsTruncated>true")
        .doesNotContain("NextMarker");
  }

  @Test
  void sendsNextMarkerToRcloneWithoutDelimiter() {
    server.store.putObject("c++", new byte[0]);
    server.store.putObject("z", new byte[0]);

    RawResponse page =
        server
            .createRequest("GET", "/clips?encoding-type=url&max-keys=1")
            .setUnsignedHeader("user-agent", "rclone/v1.70.0")
            .send();

    assertThat(page.getElementText("NextMarker")).isEqualTo("c%2B%2B");
  }

  @ParameterizedTest
  @MethodSource("listBoundaryKeys")
  void encodesNextMarkerLikeTheKey(String key) {
    server.store.putObject(key, new byte[0]);
    server.store.putObject("z", new byte[0]);

    RawResponse page = listObjects("delimiter=%7C&encoding-type=url&max-keys=1");

    assertThat(page.getElementText("NextMarker")).isEqualTo(page.getElementText("Key"));
    assertThat(URLDecoder.decode(page.getElementText("NextMarker"), UTF_8)).isEqualTo(key);
  }

  @ParameterizedTest
  @MethodSource("listBoundaryKeys")
  void resumesAtMarkerThatMinioReturnsUndecoded(String key) {
    server.store.putObject(key, new byte[0]);
    server.store.putObject(key + "!", new byte[0]);
    String query = "delimiter=%7C&encoding-type=url&max-keys=1";

    String marker = listAsMinio(query).getElementText("NextMarker");
    String keyMarker = listAsMinio(query + "&versions").getElementText("NextKeyMarker");

    assertThat(List.of(marker, keyMarker)).doesNotContain("true", "1.5");
    assertThat(keyMarker).isEqualTo(UriEncoding.encodeComponent(keyMarker));
    for (String parameter :
        List.of(
            "marker=" + UriEncoding.encodeComponent(marker.strip()),
            "versions&key-marker=" + keyMarker)) {
      assertThat(listAsMinio(query + "&" + parameter).getElementText("Key"))
          .isEqualTo(UriEncoding.encodePath(key + "!"));
    }
  }

  @Test
  void listsTheTimeOfTheLastModifiedHeader() {
    server.store.putObject("k", new byte[0]);
    String header = server.createRequest("HEAD", "/clips/k").send().headers().get("last-modified");

    String listedTime = listObjects("list-type=2").getElementText("LastModified");

    assertThat(listedTime).endsWith(".000Z");
    assertThat(HttpDates.format(Instant.parse(listedTime).toEpochMilli())).isEqualTo(header);
  }

  @Test
  void echoesContinuationTokenOnlyIfSent() {
    assertThat(listObjects("continuation-token=&list-type=2").getElementText("ContinuationToken"))
        .isEmpty();
    assertThat(listObjects("list-type=2").getText()).doesNotContain("ContinuationToken");
  }

  static List<String> listBoundaryKeys() {
    return List.of("a/b", "My josé 19:48", "a+b%c&d", " a b ", "a\tb$1", "a\u00a0", "true", "1.5");
  }

  private RawResponse listAsMinio(String query) {
    return server
        .createRequest("GET", "/clips?" + query)
        .setUnsignedHeader("user-agent", "MinIO (linux; x64) minio-js/8.0.7")
        .send()
        .assertStatus(200);
  }

  private RawResponse listObjects(String query) {
    return server.createRequest("GET", "/clips?" + query).send().assertStatus(200);
  }
}

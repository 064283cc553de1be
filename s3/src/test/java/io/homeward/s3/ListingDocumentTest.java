package io.homeward.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.s3.wire.HttpDates;
import java.net.URLDecoder;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "My josé 19:48, My josé 19:48",
    "a+b%c, a%2Bb%25c",
    "' a b ', %20a b%20",
    "a\tb$1, a%09b$1"
  })
  void escapesInNextMarkerOnlyWhatDecodersNeed(String key, String expectedMarker) {
    server.store.putObject(key, new byte[0]);
    server.store.putObject("z", new byte[0]);

    String marker =
        listObjects("delimiter=%2F&encoding-type=url&max-keys=1").getElementText("NextMarker");

    assertThat(marker).isEqualTo(expectedMarker);
    assertThat(URLDecoder.decode(marker, UTF_8)).isEqualTo(key);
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

  private RawResponse listObjects(String query) {
    return server.createRequest("GET", "/clips?" + query).send().assertStatus(200);
  }
}

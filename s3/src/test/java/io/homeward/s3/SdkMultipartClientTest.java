package io.homeward.s3;

import static io.homeward.s3.TestServer.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;
import static software.amazon.awssdk.core.client.config.SdkAdvancedAsyncClientOption.FUTURE_COMPLETION_EXECUTOR;

import io.homeward.testkit.KnownBug;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3AsyncClient;

/**
 * Downloads by the Java SDK's multipart client. Its futures complete on its I/O thread, which makes
 * the order of its callbacks deterministic.
 */
class SdkMultipartClientTest {
  @RegisterExtension final TestServer server = new TestServer();
  private final S3AsyncClient client =
      S3AsyncClient.builder()
          .endpointOverride(server.getEndpoint())
          .region(Region.US_WEST_2)
          .credentialsProvider(TestServer.CREDENTIALS)
          .forcePathStyle(true)
          .multipartEnabled(true)
          .asyncConfiguration(
              options -> options.advancedOption(FUTURE_COMPLETION_EXECUTOR, Runnable::run))
          .build();

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void downloadsObjectOfOneByte() {
    assertThat(startDownload(new byte[] {1}))
        .succeedsWithin(Duration.ofMinutes(1))
        .isEqualTo(new byte[] {1});
  }

  @Test
  @KnownBug(failureMessage = "download of the empty object")
  void downloadsEmptyObject() {
    assertThat(startDownload(new byte[0]))
        .as("download of the empty object")
        .succeedsWithin(Duration.ofSeconds(1));
  }

  /** Delays the response until the client has registered its callbacks. */
  private CompletableFuture<byte[]> startDownload(byte[] content) {
    server.store.putObject("k", content);
    var admission = new CompletableFuture<Void>();
    server.store.requestAdmission = admission;
    var download =
        client.getObject(
            request -> request.bucket(BUCKET).key("k"), AsyncResponseTransformer.toBytes());
    TestServer.waitUntil(() -> assertThat(server.store.permitCount).hasValue(1));
    server.runOnLoop(() -> admission.complete(null));
    return download.thenApply(response -> response.asByteArray());
  }
}

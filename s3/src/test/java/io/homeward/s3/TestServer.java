package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.homeward.common.EventLoops;
import io.homeward.protocol.cluster.AccessKey;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * An S3 server on loopback with the bucket "clips". Each test must leave no sink or reader open.
 */
final class TestServer implements AfterEachCallback, AutoCloseable {
  static final String BUCKET = "clips";
  static final String ACCESS_KEY_ID = "ROOT";
  static final String SECRET = "root/secret+key";
  static final StaticCredentialsProvider CREDENTIALS =
      StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY_ID, SECRET));
  static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  final InMemoryObjectStore store = new InMemoryObjectStore();
  final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  final EventLoops loops = new EventLoops("s3-test", 1);
  final S3Server server;
  final int port;

  TestServer() {
    this(S3Settings.DEFAULTS.withDomains(List.of("s3.test", "usw.s3.test")));
  }

  TestServer(S3Settings settings) {
    store.createBucket(BUCKET, "");
    store.accessKeys.put(
        ACCESS_KEY_ID,
        AccessKey.newBuilder().setId(ACCESS_KEY_ID).setSecret(SECRET).setIsAdmin(true).build());
    server = new S3Server(settings, loops, List.of(store), meters);
    port = server.bind(ANY_PORT).getPort();
  }

  static byte[] createBytes(int size) {
    var bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }

  static void waitUntil(ThrowingRunnable assertion) {
    await()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(assertion);
  }

  URI getEndpoint() {
    return URI.create("http://127.0.0.1:" + port);
  }

  S3ClientBuilder createClientBuilder() {
    return S3Client.builder()
        .endpointOverride(getEndpoint())
        .region(Region.US_WEST_2)
        .credentialsProvider(CREDENTIALS)
        .forcePathStyle(true)
        .httpClientBuilder(ApacheHttpClient.builder())
        .overrideConfiguration(options -> options.retryStrategy(AwsRetryStrategy.doNotRetry()));
  }

  /** Starts a request that is signed with the admin key. */
  RawRequest createRequest(String method, String target) {
    return new RawRequest(method, target, port);
  }

  RawConnection connect() throws IOException {
    return new RawConnection(port);
  }

  /** Runs {@code task} on the server's event loop. */
  void runOnLoop(Runnable task) {
    loops.getScheduler(0).eventLoop().submit(task).syncUninterruptibly();
  }

  @Override
  public void afterEach(ExtensionContext context) {
    close();
  }

  @Override
  public void close() {
    try {
      server.close();
      waitUntil(
          () ->
              assertThat(
                      Map.of(
                          "sinks",
                          store.openSinkCount.get(),
                          "readers",
                          store.openReaderCount.get()))
                  .isEqualTo(Map.of("sinks", 0, "readers", 0)));
    } finally {
      loops.close();
    }
  }
}

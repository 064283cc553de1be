package io.homeward.notifications;

import static io.homeward.notifications.WebhookClientTest.EVENTS;
import static io.homeward.notifications.WebhookClientTest.awaitFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.KafkaTarget;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.shard.api.DeliveryException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client against a port that is no broker. {@code EventsIT} has a real one. */
class KafkaClientTest {
  private static final String LOGIN_PREFIX =
      "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"name\" ";

  @AutoClose
  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  KafkaClientTest() throws IOException {}

  /** The responses are a TLS alert, "HTTP/1.1", and two frames that cannot be parsed. */
  @ParameterizedTest
  @CsvSource({
    "PLAINTEXT, 15030300020250, size=352518912",
    "PLAINTEXT, 485454502f312e31, size=1213486160",
    "SASL_PLAINTEXT, 15030300020250, size=352518912",
    "SASL_PLAINTEXT, 485454502f312e31, size=1213486160",
    "PLAINTEXT, 0000000000000000, response is invalid",
    "PLAINTEXT, 00000005ffffffffff, response is invalid"
  })
  void namesAnInvalidResponseWithoutAllocatingItsSize(
      String protocol, String responseHex, String expectedMessage) {
    Thread.ofVirtual().start(() -> answerConnections(HexFormat.of().parseHex(responseHex)));

    try (KafkaClient client = createClient(protocol, "password=\"secret\";")) {
      // On a loaded machine the first calls may time out before the producer has connected.
      assertThat(
              Stream.generate(() -> awaitFailure(client.sendEvents(EVENTS)))
                  .limit(10)
                  .filter(failure -> failure.getMessage().contains(expectedMessage))
                  .limit(2))
          .hasSize(2)
          .allMatch(failure -> failure.getKind() == DeliveryException.Kind.UNREACHABLE);
    }
  }

  @Test
  void omitsAMalformedPasswordFromTheFailure() {
    try (KafkaClient client = createClient("SASL_PLAINTEXT", "password=two words;")) {
      assertThat(awaitFailure(client.sendEvents(EVENTS)))
          .hasMessageContaining("sasl.jaas.config")
          .hasMessageNotContaining("words");
    }
  }

  /** If each call waited 5 s for the metadata, these would exceed the test's timeout. */
  @Test
  void callsBehindABlockedOneShareItsFailure() {
    try (KafkaClient client = createClient("PLAINTEXT", ";")) {
      List<CompletableFuture<?>> results =
          Stream.<CompletableFuture<?>>generate(() -> client.sendEvents(EVENTS))
              .limit(1000)
              .toList();

      results.forEach(result -> assertThat(awaitFailure(result)).hasMessageContaining("metadata"));
    }
  }

  @Test
  void failingClientReadsItsCertificatesAgain(@TempDir Path directory) throws IOException {
    Path trustStore = directory.resolve("ca.pem");
    Files.writeString(trustStore, CertificateAuthority.create().getCredentials().certificate());
    var target =
        KafkaTarget.newBuilder()
            .addBrokers("127.0.0.1:" + server.getLocalPort())
            .setTopic("clips")
            .putProperties("security.protocol", "SSL")
            .putProperties("ssl.truststore.type", "PEM")
            .putProperties("ssl.truststore.location", trustStore.toString());
    try (var client = createClient(target)) {
      assertThat(awaitFailure(client.sendEvents(EVENTS))).hasMessageContaining("metadata");

      Files.delete(trustStore);

      assertThat(awaitFailure(client.sendEvents(EVENTS))).hasMessageContaining("ca.pem");
    }
  }

  private KafkaClient createClient(String protocol, String loginSuffix) {
    var target =
        KafkaTarget.newBuilder()
            .addBrokers("127.0.0.1:" + server.getLocalPort())
            .setTopic("clips")
            .putProperties("security.protocol", protocol)
            .putProperties("sasl.mechanism", "PLAIN")
            .putProperties("sasl.jaas.config", LOGIN_PREFIX + loginSuffix);
    return createClient(target);
  }

  private static KafkaClient createClient(KafkaTarget.Builder target) {
    return new KafkaClient(
        NotificationTarget.newBuilder().setName("test").setKafka(target).build(), 1 << 20, () -> 1);
  }

  private void answerConnections(byte[] response) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        var _ = socket.getInputStream().read();
        socket.getOutputStream().write(response);
        socket.getInputStream().readAllBytes();
      } catch (IOException _) {
        // The client has reset the connection, or the test has ended.
      }
    }
  }
}

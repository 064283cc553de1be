package io.homeward.cli.topology;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.homeward.cli.AdminTarget;
import io.homeward.cli.ClusterFile;
import io.homeward.operations.api.BootstrapMethods;
import io.homeward.operations.api.BootstrapMethods.SignedBootstrap;
import io.homeward.rpc.tls.CertificateAuthority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterBootstrapperTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  private HttpServer node;
  private ClusterBootstrapper bootstrapper;
  private volatile String authorityCertificate;
  private volatile String nonce = "first";
  private volatile boolean restartsAfterQuery;
  private volatile boolean isFounded;

  @BeforeEach
  void startNode() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    node = HttpServer.create(address, 0, "/", this::handleRequest);
    node.start();
    CertificateStore.createAuthority(directory);
    authorityCertificate = Files.readString(directory.resolve(ClusterFile.CA_CERTIFICATE_NAME));
    new ClusterFile("key", "secret", "clips", "sin", Map.of(), List.of()).write(directory);
    URI endpoint = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    bootstrapper =
        new ClusterBootstrapper(
            directory, new AdminTarget(List.of(endpoint), "key", "secret", Optional.empty()));
  }

  @AfterEach
  void stopNode() {
    node.stop(0);
  }

  @Test
  void signsAgainIfTheNodeRestartsAfterReturningItsNonce() throws Exception {
    restartsAfterQuery = true;

    bootstrapper.foundCluster(TIMEOUT, _ -> {});

    assertThat(isFounded).isTrue();
    assertThat(ClusterBootstrapper.isRecorded(directory)).isTrue();
  }

  @Test
  void failsIfTheNodeTrustsAnotherAuthority() {
    authorityCertificate = CertificateAuthority.create().getCredentials().certificate();

    assertThatThrownBy(() -> bootstrapper.foundCluster(TIMEOUT, _ -> {})).hasMessage("not signed");
    assertThat(ClusterBootstrapper.isRecorded(directory)).isFalse();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (path.equals(BootstrapMethods.GET_STATE.path())) {
      String state =
          "{\"is_founded\": %s, \"nonce\": \"%s\", \"new_shard_ids\": []}"
              .formatted(isFounded, nonce);
      if (restartsAfterQuery) {
        nonce = "second";
      }
      sendResponse(exchange, 200, state);
    } else if (path.equals(BootstrapMethods.FOUND_CLUSTER.path())) {
      JsonNode request = new ObjectMapper().readTree(exchange.getRequestBody());
      isFounded =
          new SignedBootstrap("key", "secret", request.required("signature").asText())
              .isSignedBy(authorityCertificate, nonce);
      sendResponse(
          exchange, isFounded ? 200 : 400, isFounded ? "{}" : "{\"error\": \"not signed\"}");
    } else {
      sendResponse(exchange, 200, "{}");
    }
  }

  private static void sendResponse(HttpExchange exchange, int statusCode, String body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(statusCode, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}

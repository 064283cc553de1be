package io.homeward.operations.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.homeward.operations.api.AdminMessages.Name;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AdminClientTest {
  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void skipsARemovedNode() throws IOException {
    assertThat(revokeKey(startNode(410, 503, "{\"error\": \"removed\"}"))).isTrue();
  }

  @Test
  void asksAnotherNodeIfTheKeyIsUnconfirmed() throws IOException {
    assertThat(
            revokeKey(
                startNode(200, 503, "{\"error\": \"cut off\", \"is_key_unconfirmed\": true}")))
        .isTrue();
  }

  @Test
  void neverRepeatsAChangeThatMayHaveRun() {
    assertThatThrownBy(() -> revokeKey(startNode(200, 503, "{\"error\": \"timeout\"}")))
        .hasMessage("timeout");
  }

  @Test
  void aPinnedClientAsksNoOtherNode() throws IOException {
    String body = "{\"is_enforced\": true}";
    List<URI> endpoints =
        List.of(startNode(410, 200, body), startNode(200, 200, body), startNode(200, 200, body));
    var client = new AdminClient(endpoints, "key", "secret", Optional.empty());
    var name = new Name("other");
    client.call(AdminMethods.REVOKE_KEY, name);
    AdminClient pinned = client.pinLastEndpoint();
    assertThat(pinned.call(AdminMethods.REVOKE_KEY, name).isEnforced()).isTrue();

    servers.get(1).stop(0);

    assertThatThrownBy(() -> pinned.call(AdminMethods.REVOKE_KEY, name))
        .hasMessageContaining("None of 1 admin endpoints answered");
    assertThat(client.call(AdminMethods.REVOKE_KEY, name).isEnforced()).isTrue();
  }

  private boolean revokeKey(URI firstEndpoint) throws IOException {
    List<URI> endpoints = List.of(firstEndpoint, startNode(200, 200, "{\"is_enforced\": true}"));
    return new AdminClient(endpoints, "key", "secret", Optional.empty())
        .call(AdminMethods.REVOKE_KEY, new Name("other"))
        .isEnforced();
  }

  private URI startNode(int probeStatusCode, int statusCode, String body) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                exchange.getRequestBody().readAllBytes();
                boolean isProbe = exchange.getRequestURI().getPath().equals("/live");
                exchange.getResponseHeaders().set("Connection", "close");
                exchange.sendResponseHeaders(isProbe ? probeStatusCode : statusCode, body.length());
                exchange.getResponseBody().write(body.getBytes(UTF_8));
              }
            });
    servers.add(server);
    server.start();
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}

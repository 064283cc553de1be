package io.homeward.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.homeward.cli.AdminTarget;
import io.homeward.operations.api.AdminJson;
import io.homeward.operations.api.AdminMessages.Revocation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class OwnKeyRotationTest {
  private final List<String> events = new CopyOnWriteArrayList<>();

  @Test
  void deliversTheNewKeyBeforeItRevokesTheOldOne() throws IOException {
    rotateKey(Duration.ZERO);

    assertThat(events).containsExactly("deliver NEW", "revoke OLD");
  }

  @Test
  void deliversTheNewKeyBeforeTheGracePeriodStarts() throws IOException {
    rotateKey(Duration.ofSeconds(1));

    assertThat(events).containsExactly("deliver NEW", "rotate OLD", "revoke REDUNDANT");
  }

  private void rotateKey(Duration gracePeriod) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    try {
      URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      var caller = new AdminTarget(List.of(endpoint), "OLD", "secret", Optional.empty());
      new OwnKeyRotation(caller, gracePeriod)
          .rotateKey(key -> events.add("deliver " + key.accessKey()));
    } finally {
      server.stop(0);
    }
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      var request = AdminJson.MAPPER.readTree(exchange.getRequestBody());
      String response =
          switch (exchange.getRequestURI().getPath()) {
            case "/api/keys" -> "{\"keys\":[%s]}".formatted(formatKey("OLD"));
            case "/api/keys/create" -> formatKey("NEW");
            case "/api/keys/rotate" -> {
              events.add("rotate " + request.path("access_key").asText());
              yield formatKey("REDUNDANT");
            }
            case "/api/keys/revoke" -> {
              events.add("revoke " + request.path("name").asText());
              yield AdminJson.MAPPER.writeValueAsString(new Revocation(true));
            }
            default -> "{}";
          };
      exchange.sendResponseHeaders(200, response.length());
      exchange.getResponseBody().write(response.getBytes(UTF_8));
    }
  }

  private static String formatKey(String accessKey) {
    return "{\"access_key\":\"%s\",\"secret_key\":\"secret\",\"is_admin\":true,\"is_monitoring\":false}"
        .formatted(accessKey);
  }
}

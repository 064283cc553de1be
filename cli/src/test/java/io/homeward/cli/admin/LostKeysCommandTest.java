package io.homeward.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.homeward.operations.api.AdminClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class LostKeysCommandTest {
  @Test
  void listsALossThatTheIndexRecordsLate() throws IOException, InterruptedException {
    var unrecordedCount = new AtomicInteger(2);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    addRoute(server, "/live", () -> "live");
    addRoute(
        server,
        "/api/fsck",
        () -> "{\"unrecorded_extent_count\":%d}".formatted(unrecordedCount.decrementAndGet()));
    String keyLine = "{\"bucket\":\"clips\",\"key\":\"lost\"}";
    addRoute(
        server,
        "/api/lost-keys",
        () -> "{\"objects\":[%s]}".formatted(unrecordedCount.get() == 0 ? keyLine : ""));
    var endpoint = URI.create("http://localhost:" + server.getAddress().getPort());
    LostKeysCommand command = new CommandLine(new LostKeysCommand()).getCommand();
    var output = new StringWriter();

    server.start();
    try {
      command.run(
          new AdminClient(List.of(endpoint), "key", "secret", Optional.empty()),
          new PrintWriter(output));
    } finally {
      server.stop(0);
    }

    assertThat(output.toString().lines()).containsExactly(keyLine);
  }

  private static void addRoute(HttpServer server, String path, Supplier<String> createBody) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            byte[] body = createBody.get().getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }
}

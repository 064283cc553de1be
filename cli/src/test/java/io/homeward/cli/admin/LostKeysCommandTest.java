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
  private static final String KEY_LINE = "{\"bucket\":\"clips\",\"key\":\"lost\"}";

  private static final String UPLOAD_JSON =
      "{\"bucket\":\"clips\",\"key\":\"intact\",\"upload_id\":\"01\"}";

  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();
  private String uploadsField = ",\"uploads\":[]";
  private String groups = "";

  @Test
  void listsALossThatTheIndexRecordsLate() throws IOException, InterruptedException {
    runCommand("{\"unrecorded_extent_count\":1,\"unreachable\":[]}");

    assertThat(output.toString().lines()).containsExactly(KEY_LINE);
  }

  @Test
  void listsALossOnANodeThatAnswersLate() throws IOException, InterruptedException {
    runCommand("{\"unreachable\":[\"node sin-1\"]}");

    assertThat(output.toString().lines()).containsExactly(KEY_LINE);
  }

  @Test
  void namesAnUnfinishedUploadOnlyOnStandardError() throws IOException, InterruptedException {
    uploadsField = ",\"uploads\":[%s]".formatted(UPLOAD_JSON);

    runCommand("{\"unreachable\":[]}");

    assertThat(output.toString()).isEmpty();
    assertThat(errors.toString().lines()).singleElement().asString().endsWith(UPLOAD_JSON);
  }

  @Test
  void saysThatItCannotListWhatAResumeHasLost() throws IOException, InterruptedException {
    groups =
        """
        {"id": 1, "forced_resume_count": 1}, {"id": 2, "forced_resume_count": 0},
        {"id": 3, "has_lost_commits": true}, {"id": 4}
        """;

    runCommand("{\"unreachable\":[]}");

    assertThat(output.toString()).isEmpty();
    assertThat(errors.toString()).contains("groups [1, 3]", "cannot be listed");
  }

  /** The cluster lists the key only after a second fsck, whose report is complete. */
  private void runCommand(String firstReport) throws IOException, InterruptedException {
    var fsckCount = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    addRoute(server, "/live", () -> "live");
    addRoute(server, "/api/status", () -> "{\"groups\":[%s]}".formatted(groups));
    addRoute(server, "/api/buckets", () -> "{\"buckets\":[]}");
    addRoute(
        server,
        "/api/fsck",
        () -> fsckCount.incrementAndGet() == 1 ? firstReport : "{\"unreachable\":[]}");
    addRoute(
        server,
        "/api/lost-keys",
        () -> "{\"objects\":[%s]%s}".formatted(fsckCount.get() == 2 ? KEY_LINE : "", uploadsField));
    var endpoint = URI.create("http://localhost:" + server.getAddress().getPort());
    LostKeysCommand command =
        new CommandLine(new LostKeysCommand()).setErr(new PrintWriter(errors)).getCommand();

    server.start();
    try {
      command.run(
          new AdminClient(List.of(endpoint), "key", "secret", Optional.empty()),
          new PrintWriter(output));
    } finally {
      server.stop(0);
    }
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

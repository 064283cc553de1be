package io.homeward.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class FailedHistoryTest {
  private final StringWriter output = new StringWriter();

  @Test
  void recordAndCheckFailIfTheStoreRefusesEveryRequest(@TempDir Path directory) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
          exchange.sendResponseHeaders(403, -1);
          exchange.close();
        });
    Files.writeString(
        directory.resolve("cluster.json"),
        """
        {"access_key": "key", "secret_key": "secret", "bucket": "clips",
         "regions": {"sin": {"endpoints": ["http://127.0.0.1:%d"]}}}
        """
            .formatted(server.getAddress().getPort()));
    String historyFile = directory.resolve("history.jsonl").toString();

    server.start();
    try {
      assertThat(
              runCommand(
                  new BenchCommand(), "record", "--dir=" + directory, "--duration=1s", historyFile))
          .isEqualTo(1);
    } finally {
      server.stop(0);
    }

    assertThat(output.toString())
        .containsPattern("Saved (\\d+) operations in .*, of which \\1 failed")
        .contains("No write succeeded");
    assertThat(runCommand(new CheckCommand(), "--offline", historyFile)).isEqualTo(1);
    assertThat(output.toString()).contains("the check proves nothing");
  }

  @Test
  void refusesACertificateFileWithoutACertificate(@TempDir Path directory) throws IOException {
    Path clusterFile =
        Files.writeString(
            directory.resolve("cluster.json"),
            """
            {"access_key": "key", "secret_key": "secret", "bucket": "clips",
             "regions": {"sin": {"endpoints": ["https://127.0.0.1:1"]}}}
            """);
    Path certificateFile = Files.writeString(directory.resolve("ca.crt"), "no certificate");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> BenchTarget.readClusterFile(clusterFile))
        .withMessageContaining(certificateFile.toString());
  }

  private int runCommand(Object command, String... arguments) {
    var writer = new PrintWriter(output, true);
    return new CommandLine(command).setOut(writer).setErr(writer).execute(arguments);
  }
}

package io.homeward.integration.cli;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.homeward.cli.ClusterFile;
import io.homeward.integration.harness.ClusterLifecycle;
import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.PortReservation;
import io.homeward.integration.harness.S3Clients;
import io.homeward.integration.harness.Shell;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs the default local cluster through {@code bin/homeward}, as a newcomer does. */
class DevCommandIT {
  private static final String HOMEWARD = "\"$CHECKOUT/bin/homeward\" ";
  private static final byte[] CONTENT = "a clip".getBytes(UTF_8);

  @TempDir Path temporaryDirectory;
  private Path workingDirectory;
  private Path directory;
  private PortReservation ports;
  private Process watchdog;

  @BeforeEach
  void reservePorts() throws IOException {
    workingDirectory = Files.createDirectory(temporaryDirectory.resolve("with space"));
    directory = workingDirectory.resolve(".homeward");
    ports = PortReservation.reserve();
    watchdog = ClusterLifecycle.startWatchdog(directory);
  }

  @AfterEach
  void stopCluster() throws IOException, InterruptedException {
    watchdog.getOutputStream().close();
    watchdog.waitFor();
    ports.close();
  }

  @Test
  void stopsOnInterruptAndKeepsDataForTheNextStart() throws Exception {
    Path output = temporaryDirectory.resolve("output");
    Process foreground =
        Shell.createProcess(
                workingDirectory, "exec " + HOMEWARD + "dev --base-port " + ports.basePort())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      waitUntil("the start", () -> assertThat(output).content().contains("Ctrl-C"));
      assertThat(output).content().contains(ClusterFile.read(directory).secretKey());
      assertDocumentedClusterFile();
      try (S3Client client = createClient("usw")) {
        client.putObject(
            r -> r.bucket(TestCluster.BUCKET).key("a"), RequestBody.fromBytes(CONTENT));
      }
      assertThat(run("dev --detach").errors()).contains("already running");
      run("dev kill usw-2").assertSuccess();
      assertThat(readJson().at("/nodes/6/pid").isNull()).isTrue();
      run("dev start usw-2").assertSuccess();
      run("dev pause fra-1").assertSuccess();
      run("dev link usw sin --rtt '200 ms' --bandwidth '100 mbps'").assertSuccess();
      assertThat(readJson().at("/regions/usw/home_rtt_ms").asInt()).isEqualTo(200);
      assertThat(run("dev kill usw-9").errors()).contains("'usw-9' is neither a node nor a region");
      assertThat(run("dev link usw sin --rtt 200").errors()).contains("'200' is not a duration");
    } catch (Exception | AssertionError e) {
      foreground.destroyForcibly();
      throw e;
    }
    List<ProcessHandle> nodes = listNodeProcesses();

    // SIGINT and SIGTERM run the same hook, but a background job inherits an ignored SIGINT.
    foreground.destroy();
    foreground.waitFor();

    assertEnded(nodes);
    run("dev --detach").assertSuccess();
    try (S3Client client = createClient("fra")) {
      assertThat(client.getObjectAsBytes(r -> r.bucket(TestCluster.BUCKET).key("a")).asByteArray())
          .isEqualTo(CONTENT);
    }
    List<ProcessHandle> detachedNodes = listNodeProcesses();
    run("dev stop").assertSuccess();
    assertEnded(detachedNodes);
  }

  @Test
  void namesTheCauseWhenItCannotStart() throws Exception {
    String start = "dev --detach --base-port " + ports.basePort();

    assertFailure(run("dev stop"), "holds no local cluster");
    assertFailure(run(start + " --nodes-per-region 4"), "--nodes-per-region=4 must be from 5");
    assertFailure(run(start + " --set storage.capcity=1"), "unknown setting storage.capcity");
    assertFailure(
        run("dev --detach --base-port " + (ports.guard().getLocalPort() - 90)), "is in use");

    Files.createFile(Files.createDirectories(directory.resolve("data/sin-1")).resolve("notes"));
    assertFailure(run(start + " --regions sin"), "is not empty");
    assertThat(ClusterFile.read(directory).nodes()).allMatch(node -> node.pid() == null);
  }

  private void assertDocumentedClusterFile() throws IOException {
    assertThat(Files.getPosixFilePermissions(directory.resolve("cluster.json")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    JsonNode cluster = readJson();
    assertThat(cluster.get("bucket").asText()).isEqualTo("clips");
    assertThat(cluster.get("home_region").asText()).isEqualTo("sin");
    assertThat(cluster.get("regions").findValuesAsText("home_rtt_ms"))
        .containsExactly("0", "180", "160");
    assertThat(cluster.get("nodes")).hasSize(15);
    JsonNode node = cluster.at("/nodes/5");
    assertThat(node.get("name").asText()).isEqualTo("usw-1");
    assertThat(node.get("roles").toString()).isEqualTo("[\"gateway\",\"storage\"]");
    assertThat(node.get("endpoint").asText())
        .isEqualTo("http://127.0.0.1:" + (ports.basePort() + 5))
        .isEqualTo(cluster.at("/regions/usw/endpoints/0").asText());
    assertThat(Path.of(node.get("data_directory").asText())).isAbsolute().isDirectory();
  }

  private List<ProcessHandle> listNodeProcesses() throws IOException {
    return ClusterFile.read(directory).nodes().stream()
        .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
        .toList();
  }

  /** A zombie, which nothing reaps in some containers, has no arguments. */
  private static void assertEnded(List<ProcessHandle> processes) {
    assertThat(processes).hasSize(15).allMatch(process -> process.info().arguments().isEmpty());
  }

  private static void assertFailure(CommandResult result, String expectedMessage) {
    assertThat(result.errors()).contains(expectedMessage);
    assertThat(result.exitCode()).isNotZero();
  }

  private S3Client createClient(String region) throws IOException {
    return S3Clients.createBuilder(
            directory, ClusterFile.read(directory).regions().get(region).endpoints().getFirst())
        .build();
  }

  private JsonNode readJson() throws IOException {
    return new ObjectMapper().readTree(directory.resolve("cluster.json").toFile());
  }

  private CommandResult run(String arguments) throws IOException, InterruptedException {
    return Shell.run(workingDirectory, HOMEWARD + arguments);
  }
}

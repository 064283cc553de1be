package io.homeward.integration.cli;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.homeward.cli.ClusterFile;
import io.homeward.integration.harness.PortReservation;
import io.homeward.integration.harness.S3Clients;
import io.homeward.integration.harness.Shell;
import io.homeward.integration.harness.TestFiles;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Deploys a cluster from the archive with the code blocks of {@code docs/deployment.md}. Each
 * machine is a loopback address and a directory that stands for its root.
 */
class DeploymentIT {
  private static final Path DIRECTORY = Path.of("target/clusters/DeploymentIT").toAbsolutePath();
  private static final Path RELEASE_DIRECTORY = DIRECTORY.resolve("homeward-release");
  private static final Path CLUSTER_DIRECTORY = RELEASE_DIRECTORY.resolve("cluster");
  private static final String ROOT_COMMANDS =
      "useradd() { :; }; chown() { :; }; systemctl() { :; }\n";

  private final List<Process> supervisors = new ArrayList<>();
  private List<String> scripts;

  @AfterEach
  void stopNodes() throws IOException, InterruptedException {
    for (Process supervisor : supervisors) {
      supervisor.getOutputStream().close();
    }
    for (Process supervisor : supervisors) {
      supervisor.waitFor();
    }
    TestFiles.deleteTree(DIRECTORY.resolve("machines"));
    TestFiles.deleteTree(RELEASE_DIRECTORY);
  }

  @Test
  void runsTheMainJobAndAddsANode() throws Exception {
    TestFiles.deleteTree(DIRECTORY);
    Files.createDirectories(DIRECTORY);
    scripts = readCodeBlocks("sh");
    assertThat(scripts).hasSize(6);
    List<String> topologyParts = readCodeBlocks("yaml");
    try (PortReservation ports = PortReservation.reserve()) {
      Shell.run(TestFiles.PROJECT_DIRECTORY, scripts.get(0)).assertSuccess();
      Shell.run(DIRECTORY, scripts.get(1)).assertSuccess();
      Path topology = RELEASE_DIRECTORY.resolve("topology.yaml");
      Files.writeString(
          topology,
          "settings: {network: {s3_port: %d, admin_port: %d, rpc_port: %d}}\n%s"
              .formatted(
                  ports.basePort(),
                  ports.basePort() + 1,
                  ports.basePort() + 2,
                  topologyParts.get(0)));
      runAsOperator(scripts.get(2));
      for (ClusterFile.Node node : ClusterFile.read(CLUSTER_DIRECTORY).nodes()) {
        installNode(node.name());
      }
      runAsOperator(scripts.get(4));
      runAsOperator(scripts.get(5));
      uploadAndReadBack("usw-1", "first");
      assertThat(getPlainStatusCode(ports.basePort() + 1, "/live")).isEqualTo(200);
      assertThat(getPlainStatusCode(ports.basePort() + 1, "/api/status")).isEqualTo(403);
      assertThat(
              runAsOperator(
                  """
                  homeward bench record --dir cluster --rate 5 --duration 2s history.jsonl
                  homeward check --dir cluster history.jsonl
                  """))
          .contains("\n0 violations");
      waitUntil(
          "the copy home",
          () ->
              assertThat(runAsOperator("homeward locate clips first --json --dir cluster"))
                  .contains("\"HOME\""));

      Files.writeString(topology, topologyParts.get(1), StandardOpenOption.APPEND);
      runAsOperator(scripts.get(2));
      installNode("usw-4");
      uploadAndReadBack("usw-4", "second");

      assertThat(runAsOperator(scripts.get(5))).contains("usw-4");
      String logLine =
          Files.readAllLines(DIRECTORY.resolve("usw-4.log")).stream()
              .filter(line -> line.contains("Started node"))
              .findFirst()
              .orElseThrow();
      assertThat(new ObjectMapper().readTree(logLine).get("node").asText()).isEqualTo("usw-4");
    }
  }

  private static int getPlainStatusCode(int port, String path) throws IOException {
    var connection =
        (HttpURLConnection)
            URI.create("http://127.0.1.1:" + port + path).toURL().openConnection(Proxy.NO_PROXY);
    try {
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }

  private void installNode(String name) throws IOException, InterruptedException {
    Path root = DIRECTORY.resolve("machines").resolve(name);
    Files.createDirectories(root.resolve("etc/systemd/system"));
    TestFiles.copyTree(CLUSTER_DIRECTORY.resolve("nodes").resolve(name), root.resolve(name));
    Shell.run(
            root,
            "NAME=%s; ln -s ../../homeward-release/*.tar.gz .\n".formatted(name)
                + ROOT_COMMANDS
                + relocatePaths(scripts.get(3), "\"$PWD\""))
        .assertSuccess();
    Path config = root.resolve("etc/homeward/node.yaml");
    Files.writeString(config, relocatePaths(Files.readString(config), root.toString()));
    String startCommand =
        Files.readAllLines(root.resolve("etc/systemd/system/homeward.service")).stream()
            .filter(line -> line.startsWith("ExecStart="))
            .map(line -> relocatePaths(line.substring("ExecStart=".length()), "\"$PWD\""))
            .findFirst()
            .orElseThrow();
    // In place of systemd, a shell kills the node when this test closes its input or dies.
    ProcessBuilder supervisor =
        Shell.createProcess(root, startCommand + " & read -r _ || kill -KILL $!; wait")
            .redirectInput(ProcessBuilder.Redirect.PIPE)
            .redirectErrorStream(true)
            .redirectOutput(DIRECTORY.resolve(name + ".log").toFile());
    supervisor
        .environment()
        .put(
            "HOMEWARD_JAVA_OPTIONS",
            "-Xms128m -XX:SoftMaxHeapSize=512m -XX:ActiveProcessorCount=2");
    supervisors.add(supervisor.start());
  }

  private static void uploadAndReadBack(String nodeName, String key) throws IOException {
    byte[] content = new byte[750_000];
    new Random(key.hashCode()).nextBytes(content);
    try (S3Client uploader = createClient(nodeName);
        S3Client viewer = createClient("sin-2")) {
      waitUntil(
          "an upload to " + nodeName,
          () ->
              uploader.putObject(r -> r.bucket("clips").key(key), RequestBody.fromBytes(content)));
      waitUntil(
          "the viewer's gateway to start", () -> viewer.listObjectsV2(r -> r.bucket("clips")));
      assertThat(viewer.getObjectAsBytes(r -> r.bucket("clips").key(key)).asByteArray())
          .isEqualTo(content);
    }
  }

  private static S3Client createClient(String nodeName) throws IOException {
    ClusterFile.Node node =
        ClusterFile.read(CLUSTER_DIRECTORY).nodes().stream()
            .filter(each -> each.name().equals(nodeName))
            .findFirst()
            .orElseThrow();
    return S3Clients.createBuilder(CLUSTER_DIRECTORY, node.endpoint()).build();
  }

  /** Runs {@code script} in the shell that unpacking the archive has set up. */
  private String runAsOperator(String script) throws IOException, InterruptedException {
    return Shell.run(DIRECTORY, "tar() { :; }\n" + scripts.get(1) + script)
        .assertSuccess()
        .output();
  }

  private static String relocatePaths(String text, String root) {
    for (String prefix :
        List.of("/opt/homeward", "/etc/homeward", "/etc/systemd", "/var/lib/homeward")) {
      text = text.replace(prefix, root + prefix);
    }
    return text;
  }

  private static List<String> readCodeBlocks(String language) throws IOException {
    String page = Files.readString(TestFiles.PROJECT_DIRECTORY.resolve("docs/deployment.md"));
    return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
        .matcher(page)
        .results()
        .map(block -> block.group(1).replace("~/", "'" + DIRECTORY + "'/"))
        .map(block -> block.replace("host: 10.", "host: 127."))
        .toList();
  }
}

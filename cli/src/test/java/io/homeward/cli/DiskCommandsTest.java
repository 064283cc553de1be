package io.homeward.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.homeward.server.DataDirectory;
import io.homeward.server.DiskFormatter;
import io.homeward.server.config.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCommandsTest {
  private final StringWriter output = new StringWriter();
  @TempDir private Path root;
  private Path configFile;

  @BeforeEach
  void generateCluster() throws IOException {
    Path topology = root.resolve("topology.yaml");
    Files.writeString(
        topology,
        """
        home_region: sin
        settings:
          data_directory: %1$s/data
          storage: {directories: [%1$s/a, %1$s/disk b], journal_directory: %1$s/journal}
          consensus: {log_directory: %1$s/log}
        nodes:
          - {name: sin-1, region: sin, host: 127.0.1.1}
          - {name: sin-2, region: sin, host: 127.0.1.2}
          - {name: sin-3, region: sin, host: 127.0.1.3}
          - {name: sin-4, region: sin, host: 127.0.1.4}
          - {name: sin-5, region: sin, host: 127.0.1.5}
        """
            .formatted(root));
    assertThat(runCommand("generate", topology.toString(), "--dir", root + "/cluster")).isZero();
    configFile = root.resolve("cluster/nodes/sin-1/node.yaml");
  }

  @Test
  void formatsOnlyTheNamedDirectoriesHoweverTheyAreSpelled() throws IOException {
    Files.createSymbolicLink(root.resolve("link"), Files.createDirectory(root.resolve("journal")));

    assertThat(formatDirectories("disk b/", "link")).isZero();

    assertThat(output.toString()).contains("Formatted " + root.resolve("disk b"), "mounted at /");
    assertThat(root.resolve("disk b/.new-disk")).exists();
    assertThat(root.resolve("journal/.new-disk")).exists();
    assertThat(root.resolve("a")).doesNotExist();
  }

  @Test
  void givesTheMarkerToTheNodesUserIfThatAlreadyOwnsTheDirectory() throws IOException {
    assumeThat(Files.getAttribute(root, "unix:uid")).as("only root changes owners").isEqualTo(0);
    int nodeUserId = 65534;
    Files.setAttribute(NodeConfig.read(configFile).tls().privateKeyFile(), "unix:uid", nodeUserId);
    Files.setAttribute(Files.createDirectory(root.resolve("a")), "unix:uid", nodeUserId);

    assertThat(formatDirectories("a", "journal")).isZero();

    for (String name : new String[] {"a", "a/.new-disk", "journal", "journal/.new-disk"}) {
      assertThat(Files.getAttribute(root.resolve(name), "unix:uid")).as(name).isEqualTo(nodeUserId);
    }
  }

  @Test
  void formatsNothingIfOneDirectoryIsNotConfigured() {
    assertThat(formatDirectories("a", "typo")).isEqualTo(1);

    assertThat(output.toString()).contains("directory=" + root.resolve("typo") + " is not in");
    assertThat(root.resolve("a")).doesNotExist();
  }

  @Test
  void refusesForeignContent() throws IOException {
    Files.createFile(Files.createDirectory(root.resolve("a")).resolve("photo.jpg"));
    DataDirectory.open(root.resolve("journal"), "other-cluster", 1).close();
    Files.createFile(root.resolve("log"));

    for (String name : new String[] {"a", "journal", "log"}) {
      assertThat(formatDirectories(name)).isEqualTo(1);
    }

    assertThat(output.toString()).contains("photo.jpg", "other-cluster", "is not a directory");
    assertThat(root.resolve("a/.new-disk")).doesNotExist();
    assertThat(root.resolve("journal/.new-disk")).doesNotExist();
  }

  @Test
  void acceptsALogDirectoryThatIsFormattedOrInUse() throws IOException {
    var formatter = new DiskFormatter(NodeConfig.read(configFile));
    Files.createDirectory(root.resolve("log"));
    assertThatThrownBy(formatter::checkLogDirectory).hasMessageContaining("is not formatted");

    assertThat(formatDirectories("log")).isZero();
    formatter.checkLogDirectory();

    Files.delete(root.resolve("log/.new-disk"));
    Path log = Files.createDirectory(root.resolve("log/raft-1"));
    formatter.checkLogDirectory();

    // The replicas wait for a log disk that is missing, and the other roles run.
    Files.delete(log);
    Files.writeString(
        Files.createDirectories(root.resolve("data/consensus")).resolve("log-location"),
        log.toString());
    formatter.checkLogDirectory();
  }

  private int formatDirectories(String... names) {
    return runCommand(
        Stream.concat(
                Stream.of("disk", "format", "--config", configFile.toString()),
                Stream.of(names).map(name -> root + "/" + name))
            .toArray(String[]::new));
  }

  private int runCommand(String... arguments) {
    var writer = new PrintWriter(output, true);
    return HomewardCommand.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
  }
}

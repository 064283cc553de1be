package io.homeward.cli.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cli.ClusterFile;
import io.homeward.server.config.NodeConfig;
import io.homeward.server.config.NodeRole;
import io.homeward.server.config.YamlFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ClusterGeneratorTest {
  private static final String TOPOLOGY =
      """
      home_region: sin
      small_regions: [usw]
      settings: {log: {level: warn, format: text}}
      nodes:
        - {name: sin-1, region: sin, host: 127.0.1.1}
        - {name: sin-2, region: sin, host: 127.0.1.2}
        - {name: sin-3, region: sin, host: 127.0.1.3}
        - {name: sin-4, region: sin, host: 127.0.1.4}
        - {name: sin-5, region: sin, host: 127.0.1.5}
        - {name: usw-1, region: usw, host: 127.0.2.1, settings: {log: {level: debug}}}
      """;

  @TempDir Path directory;

  @Test
  void writesASelfContainedPrivateDirectoryPerNode() throws IOException {
    generate(TOPOLOGY);
    Path copy = Files.move(getOutputDirectory().resolve("nodes/usw-1"), directory.resolve("copy"));

    NodeConfig config = NodeConfig.read(copy.resolve("node.yaml"));

    assertThat(config.node().roles()).containsExactly(NodeRole.GATEWAY, NodeRole.STORAGE);
    assertThat(config.log().level() + " " + config.log().format()).isEqualTo("DEBUG TEXT");
    assertThat(config.cluster().readPeers()).hasSize(6);
    assertThat(config.cluster().readInitialMap().getNodesList()).contains(config.toMapEntry());
    assertThat(config.tls().read().certificate()).contains("BEGIN CERTIFICATE");
    assertThat(copy.resolve("ca.key")).doesNotExist();
    try (Stream<Path> files = Files.list(copy)) {
      for (Path file : files.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .isEqualTo("rw-------");
      }
    }
  }

  @Test
  void keepsIdentitiesAndNeverReusesAnId() throws IOException {
    ClusterFile first = generate(TOPOLOGY);
    NodeConfig before = readConfig("sin-1");
    String certificate = before.tls().read().certificate();

    ClusterFile second = generate(TOPOLOGY.replace("usw-1", "usw-2"));

    assertThat(second.secretKey()).isEqualTo(first.secretKey());
    assertThat(readConfig("sin-1").tls().read().certificate()).isEqualTo(certificate);
    assertThat(readConfig("usw-2").node().id()).isEqualTo(7);
    assertThat(readConfig("usw-2").cluster().readInitialMap())
        .isEqualTo(readConfig("usw-1").cluster().readInitialMap());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          level: debug            | levle: debug            | node usw-1: unknown setting log.levle
          name: sin-2             | name: sin-1             | two nodes have name=sin-1
          name: sin-2             | name: ../etc            | name='../etc' must have
          127.0.1.2               | 127.0.1.1               | both listen on 127.0.1.1:9000
          sin-5, region: sin      | sin-5, region: usw      | has 4 nodes with the role index
          home_region: sin        | home_region: fra        | no node is in home_region=fra
          {log: {level: debug}}   | {node: {id: 1}}         | node is generated
          127.0.1.2               | 127.0.1.2, settings: {extents: {repair_delay: 1h}} | sin-1 and sin-2 differ
          region: usw             | region: uws             | region=uws has only the nodes [usw-1]
          region: sin, host       | failure_domain: a, region: sin, host | all index nodes of region=sin
          """)
  void writesNothingForAnInvalidTopology(String original, String changed, String expectedMessage) {
    assertThatThrownBy(() -> generate(TOPOLOGY.replace(original, changed)))
        .hasMessageContaining(expectedMessage);

    assertThat(getOutputDirectory()).doesNotExist();
  }

  @Test
  void refusesToChangeWhatIsFixedAtCreation() throws IOException {
    generate(TOPOLOGY);

    assertThatThrownBy(() -> generate(TOPOLOGY + "shard_count: 8\n"))
        .hasMessageContaining("was created with shard_count=4");
    assertThatThrownBy(() -> generate(TOPOLOGY.replace("region: usw", "region: fra")))
        .hasMessageContaining("usw-1 cannot move from region=usw");
  }

  @ParameterizedTest
  @CsvSource({"usw-1", "usw-2"})
  void refusesToChangeTheRolesOfAnInitialOrAddedNode(String name) throws IOException {
    String extended = TOPOLOGY + "  - {name: usw-2, region: usw, host: 127.0.2.2}\n";
    generate(TOPOLOGY);
    generate(extended);

    assertThatThrownBy(() -> generate(extended.replace(name, name + ", roles: [gateway]")))
        .hasMessageContaining(name + " cannot change from roles=");
  }

  @Test
  void refusesTwoSpellingsOfAFailureDomain() throws IOException {
    String topology =
        TOPOLOGY
            .replace("sin-1,", "sin-1, failure_domain: %s,")
            .replace("sin-2,", "sin-2, failure_domain: %s,");

    assertThatThrownBy(() -> generate(topology.formatted("Rack-A", "rack_a")))
        .hasMessageContaining("spell them alike");
    assertThat(generate(topology.formatted("rack-1-12", "rack-11-2")).nodes()).hasSize(6);
  }

  @Test
  void givesANewClusterAnHttpsAdminPortAndKeepsAPlainOne() throws IOException {
    ClusterFile.Node node = generate(TOPOLOGY).nodes().getFirst();
    assertThat(node.adminEndpoint()).hasScheme("https");
    assertThat(node.endpoint()).hasScheme("http");
    assertThat(readConfig("sin-1").cluster().readInitialMap().getAccessKeysList()).isEmpty();

    generate(TOPOLOGY + "admin_https: false\n");

    assertThat(generate(TOPOLOGY).hasPlainAdminEndpoint()).isTrue();
  }

  @Test
  void acceptsAnotherHomeRegionOnlyOnceTheFirstHasNoNodes() throws IOException {
    String firstHome =
        TOPOLOGY
            .replace(", host:", ", roles: [gateway, storage, index], host:")
            .replaceAll(".*usw-1.*\n", "");
    String secondHome = firstHome.replace("sin", "fra").replace("127.0.1.", "127.0.3.");
    String secondNodes = secondHome.substring(secondHome.indexOf("  - "));
    generate(firstHome + secondNodes);

    assertThatThrownBy(
            () -> generate(firstHome.replace("home_region: sin", "home_region: fra") + secondNodes))
        .hasMessageContaining("created with home_region=sin, which still has nodes");
    assertThat(generate(secondHome).homeRegion()).isEqualTo("fra");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          expected_load: {object_count: 1000}                                    | 4  | false
          expected_load: {object_count: 15000000000}                             | 60 | false
          expected_load: {object_count: 1000000, peak_writes_per_second: 60001}  | 7  | false
          expected_load: {object_count: 99000000000}                             | 64 | true
          """)
  void choosesTheShardCountFromTheExpectedLoad(String line, int expectedCount, boolean isShort)
      throws IOException {
    String errors = runGenerateCommand(TOPOLOGY + line);

    assertThat(readConfig("sin-1").cluster().readInitialMap().getShardsCount())
        .isEqualTo(expectedCount);
    assertThat(errors.contains("expected_load needs")).isEqualTo(isShort);
  }

  @Test
  void warnsIfTheExpectedLoadHasOutgrownTheShards() throws IOException {
    generate(TOPOLOGY);

    assertThat(runGenerateCommand(TOPOLOGY + "expected_load: {object_count: 2000000000}"))
        .contains("needs 8 shards", "shard_count=4");
  }

  /** Returns the command's standard error. */
  private String runGenerateCommand(String topology) throws IOException {
    Path file = Files.writeString(directory.resolve("topology.yaml"), topology);
    var errors = new StringWriter();
    int exitCode =
        new CommandLine(new GenerateCommand())
            .setErr(new PrintWriter(errors, true))
            .execute(file.toString(), "--dir", getOutputDirectory().toString());
    assertThat(exitCode).as("%s", errors).isZero();
    return errors.toString();
  }

  private ClusterFile generate(String topology) throws IOException {
    Path file = Files.writeString(directory.resolve("topology.yaml"), topology);
    return new ClusterGenerator(getOutputDirectory(), YamlFiles.read(file, Topology.class))
        .generate();
  }

  private NodeConfig readConfig(String nodeName) throws IOException {
    return NodeConfig.read(ClusterGenerator.getConfigFile(getOutputDirectory(), nodeName));
  }

  private Path getOutputDirectory() {
    return directory.resolve("cluster");
  }
}

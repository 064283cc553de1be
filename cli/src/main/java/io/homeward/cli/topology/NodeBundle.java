package io.homeward.cli.topology;

import io.homeward.cli.ClusterFile;
import io.homeward.common.PrivateFiles;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Node;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.server.config.CertificateFiles;
import io.homeward.server.config.ConfigurationException;
import io.homeward.server.config.NodeConfig;
import io.homeward.server.config.NodeRole;
import io.homeward.server.config.RecordBinder;
import io.homeward.server.config.Section;
import io.homeward.server.config.YamlFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The directory that one node needs. Its paths are relative, so it can be copied anywhere. */
record NodeBundle(
    Path directory, Section document, NodeConfig config, Optional<List<String>> httpsNames) {
  private static final String HTTPS_CERTIFICATE_NAME = "https.crt";
  private static final String HTTPS_KEY_NAME = "https.key";

  /** Builds and validates the configuration of {@code node}, without writing anything. */
  static NodeBundle create(
      Path directory, Topology topology, Topology.Node node, int id, boolean hasAdminHttps) {
    List<NodeRole> roles = node.getRoles(topology.homeRegion());
    Section identity =
        Section.EMPTY
            .with("node.id", String.valueOf(id))
            .with("node.name", node.name())
            .with("node.region", node.region())
            .with("node.host", node.host())
            .with("node.roles", roles.stream().map(NodeRole::toString).toList());
    if (node.failureDomain().isPresent()) {
      identity = identity.with("node.failure_domain", node.failureDomain().get());
    }
    Section defaults =
        identity
            .with("data_directory", "/var/lib/homeward")
            .with("cluster.ca_certificate_file", ClusterFile.CA_CERTIFICATE_NAME)
            .with("cluster.initial_map_file", ClusterGenerator.INITIAL_MAP_NAME)
            .with("cluster.peers_file", "peers.yaml")
            .with("tls.certificate_file", "node.crt")
            .with("tls.private_key_file", "node.key");
    Optional<List<String>> httpsNames =
        topology.httpsNames().or(() -> hasAdminHttps ? Optional.of(List.of()) : Optional.empty());
    if (httpsNames.isPresent()) {
      String section = topology.httpsNames().isPresent() ? "https" : "admin_https";
      defaults =
          defaults
              .with(section + ".certificate_file", HTTPS_CERTIFICATE_NAME)
              .with(section + ".private_key_file", HTTPS_KEY_NAME);
    }
    Section settings = topology.settings().merge(node.settings());
    try {
      for (String generated : List.of("node", "cluster", "tls")) {
        if (settings.entries().containsKey(generated)) {
          throw new ConfigurationException(generated + " is generated and cannot be set");
        }
      }
      Section document = defaults.merge(settings);
      NodeConfig config = new RecordBinder(directory).bind(document, NodeConfig.class);
      return new NodeBundle(directory, document, config, httpsNames);
    } catch (ConfigurationException e) {
      throw new ConfigurationException("node " + node.name() + ": " + e.getMessage(), e);
    }
  }

  void write(CertificateAuthority authority, ClusterMap initialMap, Section peers)
      throws IOException {
    PrivateFiles.write(
        config.cluster().caCertificateFile(), authority.getCredentials().certificate());
    PrivateFiles.write(
        config.cluster().initialMapFile(),
        initialMap.toBuilder().clearAccessKeys().build().toByteArray());
    YamlFiles.write(config.cluster().peersFile(), "Generated from the topology file.", peers);
    if (!Files.exists(config.tls().certificateFile())) {
      CertificateStore.write(
          config.tls(),
          authority.issueNodeCertificate(
              config.node().id(), config.toMapEntry().getRolesList(), Instant.now()));
    }
    if (httpsNames.isPresent()) {
      // Issued on every run, because the names may have changed.
      List<String> names =
          Stream.concat(Stream.of(config.node().host()), httpsNames.get().stream()).toList();
      CertificateStore.write(
          new CertificateFiles(
              directory.resolve(HTTPS_CERTIFICATE_NAME), directory.resolve(HTTPS_KEY_NAME)),
          authority.issueServerCertificate(names));
    }
    YamlFiles.write(
        directory.resolve(ClusterGenerator.CONFIG_NAME),
        "Generated from the topology file; the next run of the generator replaces it.",
        document);
  }

  /** Returns this node's entry in the peers file. */
  Map<String, Object> toPeerEntry() {
    return Section.EMPTY
        .with("node_id", String.valueOf(config.node().id()))
        .with("region", config.node().region())
        .with("host", config.node().host())
        .with("port", String.valueOf(config.network().rpcPort()))
        .entries();
  }

  ClusterFile.Node toClusterFileEntry() {
    Node node = config.toMapEntry();
    return new ClusterFile.Node(
        node.getId(),
        node.getName(),
        node.getRegion(),
        config.node().roles().stream().map(NodeRole::toString).toList(),
        null,
        node.getS3Endpoint().isEmpty() ? null : URI.create(node.getS3Endpoint()),
        URI.create(node.getAdminEndpoint()),
        config.dataDirectory().toString());
  }
}

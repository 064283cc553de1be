package io.homeward.cli.topology;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.homeward.cli.ClusterFile;
import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.common.PrivateFiles;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Node;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.server.config.NetworkSettings;
import io.homeward.server.config.NodeConfig;
import io.homeward.server.config.NodeRole;
import io.homeward.server.config.Section;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Writes the certificates and configurations of a cluster into a directory. A later run keeps the
 * authority, the credentials, the initial map and the node ids, so it also serves to add nodes.
 */
public final class ClusterGenerator {
  static final String INITIAL_MAP_NAME = "initial-map.pb";
  static final String CONFIG_NAME = "node.yaml";

  private final Path directory;
  private final Topology topology;

  public ClusterGenerator(Path directory, Topology topology) {
    this.directory = directory;
    this.topology = topology;
  }

  public static Path getConfigFile(Path directory, String nodeName) {
    return getBundleDirectory(directory, nodeName).resolve(CONFIG_NAME);
  }

  /** Validates the whole topology, then writes all files, and returns {@code cluster.json}. */
  public ClusterFile generate() throws IOException {
    Path mapFile = directory.resolve(INITIAL_MAP_NAME);
    boolean isNewCluster = !Files.exists(mapFile);
    checkArgument(
        !isNewCluster || !Files.exists(directory.resolve(ClusterFile.NAME)),
        "%s is missing from the directory of an existing cluster; copy it from any node",
        mapFile);
    NodeRegistry previous = isNewCluster ? NodeRegistry.EMPTY : NodeRegistry.read(directory);
    NodeRegistry registry = previous.register(topology);
    boolean hasAdminHttps = topology.adminHttps().orElse(!hasPlainAdminEndpoint());
    List<NodeBundle> bundles =
        topology.nodes().stream()
            .map(
                node ->
                    NodeBundle.create(
                        getBundleDirectory(directory, node.name()),
                        topology,
                        node,
                        registry.getId(node),
                        hasAdminHttps))
            .toList();
    checkDistinctAddresses(bundles);
    checkSharedSettings(bundles);
    PlacementChecks.checkTopology(
        topology,
        previous.nodes().stream().map(NodeRegistry.Entry::region).collect(Collectors.toSet()));
    ClusterMap initialMap =
        isNewCluster
            ? createInitialMap(bundles)
            : ClusterMap.parseFrom(Files.readAllBytes(mapFile));
    checkFixedSettings(initialMap);
    for (NodeBundle bundle : bundles) {
      checkUnchangedRoles(bundle.config().toMapEntry(), initialMap);
    }

    registry.write(directory);
    if (isNewCluster) {
      CertificateStore.createAuthority(directory);
      PrivateFiles.write(mapFile, initialMap.toByteArray());
    }
    var authority = new CertificateAuthority(CertificateStore.getAuthorityFiles(directory).read());
    Section peers =
        Section.EMPTY.with("peers", bundles.stream().map(NodeBundle::toPeerEntry).toList());
    for (NodeBundle bundle : bundles) {
      bundle.write(authority, initialMap, peers);
    }
    ClusterFile clusterFile = createClusterFile(initialMap, bundles);
    clusterFile.write(directory);
    return clusterFile;
  }

  /** Running nodes keep their scheme until they restart, so only the operator changes it. */
  private boolean hasPlainAdminEndpoint() throws IOException {
    return Files.exists(directory.resolve(ClusterFile.NAME))
        && ClusterFile.read(directory).hasPlainAdminEndpoint();
  }

  private static Path getBundleDirectory(Path directory, String nodeName) {
    return directory.resolve("nodes").resolve(nodeName);
  }

  private static void checkDistinctAddresses(List<NodeBundle> bundles) {
    Map<HostAndPort, String> namesByAddress = new HashMap<>();
    for (NodeBundle bundle : bundles) {
      NodeConfig config = bundle.config();
      NetworkSettings network = config.network();
      for (int port : List.of(network.s3Port(), network.adminPort(), network.rpcPort())) {
        var address = HostAndPort.fromParts(config.node().host(), port);
        String other = namesByAddress.put(address, config.node().name());
        checkArgument(
            other == null,
            "nodes %s and %s both listen on %s",
            other,
            config.node().name(),
            address);
      }
    }
  }

  private static void checkSharedSettings(List<NodeBundle> bundles) {
    List<NodeConfig> configs =
        bundles.stream()
            .map(NodeBundle::config)
            .filter(config -> config.hasRole(NodeRole.INDEX))
            .toList();
    for (NodeConfig config : configs) {
      checkArgument(
          config.toSharedSettings().equals(configs.getFirst().toSharedSettings()),
          "nodes %s and %s differ in the sections extents, index or membership, which apply to the whole cluster",
          configs.getFirst().node().name(),
          config.node().name());
    }
  }

  private void checkFixedSettings(ClusterMap initialMap) {
    String homeRegion = initialMap.getDefaultHomeRegion();
    checkArgument(
        homeRegion.equals(topology.homeRegion())
            || topology.nodes().stream().noneMatch(node -> node.region().equals(homeRegion)),
        "home_region=%s, but the cluster was created with home_region=%s, which still has nodes",
        topology.homeRegion(),
        homeRegion);
    int shardCount = countShards(initialMap);
    topology
        .shardCount()
        .ifPresent(
            requested ->
                checkArgument(
                    requested == shardCount,
                    "shard_count=%s, but the cluster was created with shard_count=%s",
                    requested,
                    shardCount));
  }

  /** Returns the shard count of the generated cluster. */
  int readShardCount() throws IOException {
    return countShards(
        ClusterMap.parseFrom(Files.readAllBytes(directory.resolve(INITIAL_MAP_NAME))));
  }

  private static int countShards(ClusterMap initialMap) {
    return (int)
        initialMap.getShardsList().stream()
            .filter(shard -> shard.getHomeRegion().equals(initialMap.getDefaultHomeRegion()))
            .count();
  }

  private void checkUnchangedRoles(Node node, ClusterMap initialMap) throws IOException {
    Optional<Node> initialEntry =
        initialMap.getNodesList().stream().filter(entry -> entry.getId() == node.getId()).findAny();
    Path configFile = getConfigFile(directory, node.getName());
    if (initialEntry.isEmpty() && !Files.exists(configFile)) {
      return;
    }
    Node previous =
        initialEntry.isPresent() ? initialEntry.get() : NodeConfig.read(configFile).toMapEntry();
    checkArgument(
        Set.copyOf(previous.getRolesList()).equals(Set.copyOf(node.getRolesList())),
        "node %s cannot change from roles=%s to roles=%s; decommission it and give it a new name%s",
        node.getName(),
        previous.getRolesList(),
        node.getRolesList(),
        initialEntry.isPresent()
            ? ""
            : ", or delete " + configFile + " if it never joined with the former roles");
  }

  private ClusterMap createInitialMap(List<NodeBundle> bundles) {
    long nowMillis = System.currentTimeMillis();
    AccessKey rootKey = AccessKeys.generateKey(/* isAdmin= */ true).build();
    return InitialMap.create(
            UUID.randomUUID().toString(),
            bundles.stream().map(bundle -> bundle.config().toMapEntry()).toList(),
            topology.homeRegion(),
            topology.shardCount().orElse(topology.getExpectedLoad().chooseShardCount()),
            List.of(rootKey))
        .toBuilder()
        .addBuckets(
            Bucket.newBuilder()
                .setId(1)
                .setName(topology.bucket().orElse(Topology.DEFAULT_BUCKET))
                .setHomeRegion(topology.homeRegion())
                .setCreatedAtMillis(nowMillis))
        .build();
  }

  private ClusterFile createClusterFile(ClusterMap initialMap, List<NodeBundle> bundles)
      throws IOException {
    List<ClusterFile.Node> nodes = bundles.stream().map(NodeBundle::toClusterFileEntry).toList();
    Map<String, ClusterFile.Region> regions = new LinkedHashMap<>();
    for (String region : nodes.stream().map(ClusterFile.Node::region).distinct().toList()) {
      List<URI> endpoints =
          nodes.stream()
              .filter(node -> node.region().equals(region))
              .map(ClusterFile.Node::endpoint)
              .filter(Objects::nonNull)
              .toList();
      regions.put(region, new ClusterFile.Region(null, endpoints));
    }
    String accessKey;
    String secretKey;
    if (Files.exists(directory.resolve(ClusterFile.NAME))) {
      // The operator may have replaced the first key.
      ClusterFile previous = ClusterFile.read(directory);
      accessKey = previous.accessKey();
      secretKey = previous.secretKey();
    } else {
      checkArgument(
          initialMap.getAccessKeysCount() > 0,
          "%s is missing; restore it from a backup",
          directory.resolve(ClusterFile.NAME));
      accessKey = initialMap.getAccessKeys(0).getId();
      secretKey = initialMap.getAccessKeys(0).getSecret();
    }
    return new ClusterFile(
        accessKey,
        secretKey,
        initialMap.getBuckets(0).getName(),
        topology.homeRegion(),
        regions,
        nodes);
  }
}

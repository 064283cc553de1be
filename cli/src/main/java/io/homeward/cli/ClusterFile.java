package io.homeward.cli;

import io.homeward.server.config.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The content of {@code cluster.json}: what a client needs to reach a cluster. */
public record ClusterFile(
    String accessKey,
    String secretKey,
    String bucket,
    String homeRegion,
    Map<String, Region> regions,
    List<Node> nodes) {
  public static final String NAME = "cluster.json";

  /** The name of the authority's certificate, which lies beside {@code cluster.json}. */
  public static final String CA_CERTIFICATE_NAME = "ca.crt";

  /** A region with its gateways' endpoints. Only a local cluster knows its round trip. */
  public record Region(@Nullable Long homeRttMs, List<URI> endpoints) {}

  /** A node. Only a running node of a local cluster has a pid, and only a gateway an endpoint. */
  public record Node(
      int id,
      String name,
      String region,
      List<String> roles,
      @Nullable Long pid,
      @Nullable URI endpoint,
      URI adminEndpoint,
      String dataDirectory) {
    public Node withPid(@Nullable Long newPid) {
      return new Node(id, name, region, roles, newPid, endpoint, adminEndpoint, dataDirectory);
    }
  }

  public static ClusterFile read(Path directory) throws IOException {
    Path file = directory.resolve(NAME);
    if (!Files.exists(file)) {
      throw new IOException(
          "%s does not exist; start a cluster with `homeward dev`, or name its directory with --dir"
              .formatted(file));
    }
    return JsonFiles.read(file, ClusterFile.class);
  }

  public void write(Path directory) throws IOException {
    JsonFiles.write(directory.resolve(NAME), this);
  }

  public ClusterFile withCredentials(String newAccessKey, String newSecretKey) {
    return new ClusterFile(newAccessKey, newSecretKey, bucket, homeRegion, regions, nodes);
  }

  public boolean hasPlainAdminEndpoint() {
    return nodes.stream().anyMatch(node -> node.adminEndpoint().getScheme().equals("http"));
  }

  /** Returns all admin endpoints, those of the home region first, led by its index nodes. */
  public List<URI> listAdminEndpoints() {
    return nodes.stream()
        .sorted(
            Comparator.comparing((Node node) -> !node.region().equals(homeRegion))
                .thenComparing(node -> !node.roles().contains(NodeRole.INDEX.toString())))
        .map(Node::adminEndpoint)
        .toList();
  }

  @Override
  public String toString() {
    return "ClusterFile" + nodes;
  }
}

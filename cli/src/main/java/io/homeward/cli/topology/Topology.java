package io.homeward.cli.topology;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.server.config.NodeIdentity;
import io.homeward.server.config.NodeRole;
import io.homeward.server.config.Section;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * An operator's description of a cluster.
 *
 * @param homeRegion the region that founds the cluster map, and the default home of buckets
 * @param bucket the bucket that the cluster starts with
 * @param shardCount index shards per home region; fixed when the cluster is first generated
 * @param expectedLoad chooses the shard count if that is absent
 * @param httpsNames if present, nodes serve HTTPS with a certificate of the cluster's authority,
 *     valid for their host and these names
 * @param adminHttps whether the admin port has HTTPS even if the S3 port has not. By default it
 *     has, except in a cluster that was generated without.
 * @param smallRegions the regions that are meant to have fewer than three nodes
 * @param settings applied to every node
 */
public record Topology(
    String homeRegion,
    Optional<String> bucket,
    Optional<Integer> shardCount,
    Optional<ExpectedLoad> expectedLoad,
    Optional<List<String>> httpsNames,
    Optional<Boolean> adminHttps,
    Optional<List<String>> smallRegions,
    Section settings,
    List<Node> nodes) {
  public static final String DEFAULT_BUCKET = "clips";
  public static final int DEFAULT_SHARD_COUNT = 4;
  public static final int VOTER_COUNT = 5;
  private static final int REPLICA_COUNT = 3;

  /** One node. Its settings override the cluster's. */
  public record Node(
      String name,
      String region,
      String host,
      Optional<List<NodeRole>> roles,
      Optional<String> failureDomain,
      Section settings) {
    public Node {
      NodeIdentity.checkName("name", name);
      NodeIdentity.checkName("region", region);
    }

    public List<NodeRole> getRoles(String homeRegion) {
      return roles.orElse(NodeRole.getDefaults(region.equals(homeRegion)));
    }
  }

  public Topology {
    checkArgument(
        bucket.orElse(DEFAULT_BUCKET).matches("[a-z0-9][a-z0-9-]{1,61}[a-z0-9]"),
        "bucket='%s' must have 3 to 63 lowercase letters, digits or hyphens",
        bucket.orElse(""));
    Set<String> names = new HashSet<>();
    for (Node node : nodes) {
      checkArgument(names.add(node.name()), "two nodes have name=%s", node.name());
    }
    for (String region : nodes.stream().map(Node::region).distinct().toList()) {
      List<NodeRole> roles =
          nodes.stream()
              .filter(node -> node.region().equals(region))
              .flatMap(node -> node.getRoles(homeRegion).stream().distinct())
              .toList();
      if (region.equals(homeRegion) || roles.contains(NodeRole.INDEX)) {
        checkRoleCount(region, roles, NodeRole.INDEX, VOTER_COUNT);
        checkRoleCount(region, roles, NodeRole.STORAGE, REPLICA_COUNT);
      }
    }
    checkArgument(
        nodes.stream().anyMatch(node -> node.region().equals(homeRegion)),
        "no node is in home_region=%s",
        homeRegion);
  }

  ExpectedLoad getExpectedLoad() {
    return expectedLoad.orElse(ExpectedLoad.UNKNOWN);
  }

  private static void checkRoleCount(
      String region, List<NodeRole> roles, NodeRole role, int minimum) {
    long count = roles.stream().filter(role::equals).count();
    checkArgument(
        count >= minimum,
        "region=%s has %s nodes with the role %s, but a home region needs at least %s",
        region,
        count,
        role,
        minimum);
  }
}

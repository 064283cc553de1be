package io.homeward.cli.topology;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Multimaps;
import io.homeward.server.config.NodeRole;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Refuses topologies that would run, but most likely come from a typing error. */
final class PlacementChecks {
  private static final int MIN_REGION_NODE_COUNT = 3;

  private PlacementChecks() {}

  /**
   * The size of {@code existingRegions} is not checked, so that their nodes can be removed one by
   * one.
   */
  static void checkTopology(Topology topology, Set<String> existingRegions) {
    Multimaps.index(topology.nodes(), Topology.Node::region)
        .asMap()
        .forEach(
            (region, nodes) -> {
              checkArgument(
                  nodes.size() >= MIN_REGION_NODE_COUNT
                      || existingRegions.contains(region)
                      || topology.smallRegions().orElse(List.of()).contains(region),
                  "region=%s has only the nodes %s, too few to store an upload. Correct the region's name, or list it in small_regions",
                  region,
                  nodes.stream().map(Topology.Node::name).toList());
              checkDomainSpellings(nodes);
              checkIndexDomains(
                  region,
                  nodes.stream()
                      .filter(node -> node.getRoles(topology.homeRegion()).contains(NodeRole.INDEX))
                      .toList());
            });
  }

  private static void checkDomainSpellings(Collection<Topology.Node> nodes) {
    Map<String, String> spellings = new HashMap<>();
    for (String domain : nodes.stream().flatMap(node -> node.failureDomain().stream()).toList()) {
      String first = spellings.computeIfAbsent(normalizeDomain(domain), _ -> domain);
      checkArgument(
          first.equals(domain),
          "failure_domain='%s' and failure_domain='%s' would count as two domains; spell them alike",
          first,
          domain);
    }
  }

  /** Ignores case and separators, except between digits, where 1-12 is not 11-2. */
  private static String normalizeDomain(String domain) {
    return domain
        .toLowerCase(Locale.ROOT)
        .replaceAll("[\\s._-]+", "-")
        .replaceAll("(?<!\\d)-|-(?!\\d)", "");
  }

  private static void checkIndexDomains(String region, List<Topology.Node> indexNodes) {
    List<String> domains =
        indexNodes.stream()
            .map(node -> node.failureDomain().orElse(node.name()))
            .distinct()
            .toList();
    checkArgument(
        domains.size() != 1,
        "all index nodes of region=%s have failure_domain=%s, whose failure would take every copy of the index."
            + " Spread them over three domains, or omit failure_domain to accept that",
        region,
        String.join("", domains));
  }
}

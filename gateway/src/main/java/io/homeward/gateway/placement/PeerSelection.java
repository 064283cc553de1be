package io.homeward.gateway.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Bounds the storage nodes to which one gateway writes, so that its connections do not grow with
 * the region. The nodes form a ring on which failure domains alternate, and the gateways take
 * evenly spaced windows of it.
 */
public final class PeerSelection {
  /** The nearby code's width, and enough others for extents without any of the slow third. */
  static final int MIN_PEER_COUNT = 14;

  /** In a region with few gateways, each node is in the windows of this many. */
  private static final int MIN_GATEWAYS_PER_NODE = 2;

  private PeerSelection() {}

  /**
   * Returns the {@code candidates} in this gateway's window. The window extends past nodes that are
   * no candidates or are fuller than the others, and as far as it must to reach other domains.
   *
   * @param storageNodes the region's live storage nodes, which include {@code candidates}
   * @param gatewayNodes the region's live gateways
   */
  public static List<NodeStatus> selectPeers(
      List<NodeStatus> candidates,
      List<NodeStatus> storageNodes,
      List<NodeStatus> gatewayNodes,
      int localNodeId) {
    int gatewayCount = Math.max(1, gatewayNodes.size());
    int peerCount =
        Math.max(
            MIN_PEER_COUNT,
            Math.ceilDiv(MIN_GATEWAYS_PER_NODE * storageNodes.size(), gatewayCount));
    if (candidates.size() <= peerCount) {
      return candidates;
    }
    List<NodeStatus> ring = createRing(storageNodes);
    int gatewayIndex =
        gatewayNodes.stream()
            .sorted(
                Comparator.<NodeStatus>comparingInt(ring::indexOf)
                    .thenComparingInt(NodeStatus::getId))
            .map(NodeStatus::getId)
            .toList()
            .indexOf(localNodeId);
    Collections.rotate(ring, -gatewayIndex * ring.size() / gatewayCount);
    ring.retainAll(candidates);
    double maxFillRatio = NodeSelection.getMaxPreferredFillRatio(candidates);
    ring.sort(
        Comparator.<NodeStatus>comparingInt(node -> node.getFillRatio() > maxFillRatio ? 1 : 0)
            .thenComparing(node -> node.getId() != localNodeId));
    return takeAcrossDomains(ring, peerCount);
  }

  /** Spaces the nodes of each failure domain evenly around the ring. */
  private static List<NodeStatus> createRing(List<NodeStatus> nodes) {
    Map<String, List<NodeStatus>> nodesByDomain = new TreeMap<>();
    for (NodeStatus node : nodes) {
      nodesByDomain.computeIfAbsent(node.getFailureDomain(), _ -> new ArrayList<>()).add(node);
    }
    Map<NodeStatus, Double> positions = new HashMap<>();
    int domainIndex = 0;
    for (List<NodeStatus> members : nodesByDomain.values()) {
      double offset = (domainIndex++ + 0.5) / nodesByDomain.size();
      for (int i = 0; i < members.size(); i++) {
        positions.put(members.get(i), (i + offset) / members.size());
      }
    }
    List<NodeStatus> ring = new ArrayList<>(nodes);
    ring.sort(Comparator.comparingDouble(positions::get));
    return ring;
  }

  /** Takes the first node of every domain before the second of any, and so on. */
  private static List<NodeStatus> takeAcrossDomains(Collection<NodeStatus> nodes, int count) {
    Multiset<String> domains = HashMultiset.create();
    Map<NodeStatus, Integer> indexesInDomain = new HashMap<>();
    nodes.forEach(node -> indexesInDomain.put(node, domains.add(node.getFailureDomain(), 1)));
    return nodes.stream()
        .sorted(Comparator.comparingInt(indexesInDomain::get))
        .limit(count)
        .toList();
  }
}

package io.homeward.gateway.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Chooses the nodes of a new extent. */
public final class NodeSelection {
  /** How much fuller than average a disk may be and still be preferred. */
  private static final double FILL_TOLERANCE = 0.05;

  private record RankedNode(NodeStatus node, boolean isAvoided, boolean isSlow, double rank) {}

  private NodeSelection() {}

  /**
   * Returns {@code count} of {@code candidates}. In order of importance: failure domains are used
   * evenly; {@code avoidedIds} are left out; so are slow nodes; the gateway's own node is included,
   * which saves one transfer; the others are drawn in proportion to their free space. The own node
   * comes last, so that under a code it holds parity, which neither copies home nor clients read.
   */
  public static List<Integer> selectNodeIds(
      List<NodeStatus> candidates,
      int count,
      Set<Integer> avoidedIds,
      int localNodeId,
      RandomGenerator random,
      long nowNanos) {
    long attainableLatencyNanos =
        candidates.stream()
            .mapToLong(node -> node.getLatency().getMeanNanos(nowNanos))
            .sorted()
            .toArray()[count - 1];
    double maxFillRatio = getMaxPreferredFillRatio(candidates);
    List<RankedNode> remaining = new ArrayList<>();
    for (NodeStatus node : candidates) {
      boolean isPreferred = node.getId() == localNodeId && node.getFillRatio() <= maxFillRatio;
      double freeBytes = Math.max(1, node.getCapacityBytes() * (1 - node.getFillRatio()));
      double rank = isPreferred ? 0 : random.nextExponential() / freeBytes;
      boolean isSlow =
          NodeLatency.isSignificantlySlower(
              node.getLatency().getMeanNanos(nowNanos), attainableLatencyNanos);
      remaining.add(new RankedNode(node, avoidedIds.contains(node.getId()), isSlow, rank));
    }
    Multiset<String> usedDomains = HashMultiset.create();
    Comparator<RankedNode> order =
        Comparator.<RankedNode>comparingInt(
                ranked -> usedDomains.count(ranked.node().getFailureDomain()))
            .thenComparing(RankedNode::isAvoided)
            .thenComparing(RankedNode::isSlow)
            .thenComparingDouble(RankedNode::rank);
    List<Integer> selectedIds = new ArrayList<>();
    while (selectedIds.size() < count) {
      RankedNode best = Collections.min(remaining, order);
      remaining.remove(best);
      usedDomains.add(best.node().getFailureDomain());
      selectedIds.add(best.node().getId());
    }
    if (selectedIds.remove(Integer.valueOf(localNodeId))) {
      selectedIds.add(localNodeId);
    }
    return selectedIds;
  }

  static double getMaxPreferredFillRatio(List<NodeStatus> nodes) {
    return nodes.stream().mapToDouble(NodeStatus::getFillRatio).average().orElse(0)
        + FILL_TOLERANCE;
  }
}

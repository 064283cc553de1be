package io.homeward.consensus.testing;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The voters of one group of {@link InMemoryConsensus}, which follow the target as in Raft. */
final class InMemoryVoters {
  private final NavigableSet<Integer> nodeIds;
  private List<Integer> targetNodeIds;

  InMemoryVoters(List<Integer> initialNodeIds) {
    nodeIds = new TreeSet<>(initialNodeIds);
    targetNodeIds = List.copyOf(nodeIds);
  }

  List<Integer> getNodeIds() {
    return List.copyOf(nodeIds);
  }

  List<Integer> getTargetNodeIds() {
    return targetNodeIds;
  }

  void setTarget(List<Integer> changed) {
    targetNodeIds = changed.stream().sorted().toList();
  }

  boolean hasMajority(Predicate<Integer> condition) {
    return 2 * nodeIds.stream().filter(condition).count() > nodeIds.size();
  }

  /**
   * Adds the targets that the leader reaches, and removes as many others, unreachable ones first.
   */
  void advance(Predicate<Integer> isReachable) {
    targetNodeIds.stream().filter(isReachable).forEach(nodeIds::add);
    nodeIds.stream()
        .filter(nodeId -> !targetNodeIds.contains(nodeId))
        .sorted(Comparator.comparing(isReachable::test))
        .limit(Math.max(0, nodeIds.size() - targetNodeIds.size()))
        .toList()
        .forEach(nodeIds::remove);
  }
}

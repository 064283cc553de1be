package io.homeward.cluster.view;

/**
 * Counts the versions in which a standby differs from its primary.
 *
 * @param missingCount those that only the primary has
 * @param extraCount those that only the standby has
 * @param conflictCount those that both have, with different content
 */
public record StandbyDifferences(long missingCount, long extraCount, long conflictCount) {
  public long getTotalCount() {
    return missingCount + extraCount + conflictCount;
  }
}

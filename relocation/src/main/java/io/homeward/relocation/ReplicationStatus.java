package io.homeward.relocation;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The backlog and redundancy of all extents.
 *
 * @param knownBacklogsByRegion of the shards and nodes that answered; lacks a region if none of the
 *     shards that count its backlog did
 * @param incompleteRegions those whose known backlog is only a lower bound
 * @param knownTotals of the shards that answered
 * @param isComplete whether all did
 */
public record ReplicationStatus(
    Map<String, Backlog> knownBacklogsByRegion,
    Set<String> incompleteRegions,
    Totals knownTotals,
    boolean isComplete) {
  /** Lacks the regions whose backlog cannot be determined exactly. */
  public Map<String, Backlog> backlogsByRegion() {
    return Maps.filterKeys(knownBacklogsByRegion, region -> !incompleteRegions.contains(region));
  }

  /** Returns nothing if a shard did not answer. */
  public Optional<Totals> totals() {
    return isComplete ? Optional.of(knownTotals) : Optional.empty();
  }

  /**
   * The live bytes in one region that are not home yet, open extents included.
   *
   * @param oldestAge the time since the oldest of these bytes was written
   */
  public record Backlog(long pendingBytes, long pendingExtentCount, Duration oldestAge) {
    static final Backlog EMPTY = new Backlog(0, 0, Duration.ZERO);

    Backlog add(Backlog other) {
      return new Backlog(
          pendingBytes + other.pendingBytes,
          pendingExtentCount + other.pendingExtentCount,
          oldestAge.compareTo(other.oldestAge) > 0 ? oldestAge : other.oldestAge);
    }
  }

  /**
   * Counts over all shards.
   *
   * @param underReplicatedExtentCount extents with a damaged replica, or one on a node that is down
   * @param unavailableExtentCount those of them that cannot be read until a node returns
   * @param isSampled the first count is only an upper bound, and the second a lower bound
   * @param lostExtentCount extents with live bytes that only removed nodes had
   * @param unreadableExtentCount extents whose nodes answer without good copies; repair restores
   *     them if the disks return
   * @param concentratedExtentCount home extents that would not survive the loss of one failure
   *     domain
   * @param replicaCountsByNodeId replicas of extents that are not lost for good; lacks the nodes
   *     that have none
   */
  public record Totals(
      long underReplicatedExtentCount,
      long unavailableExtentCount,
      boolean isSampled,
      long lostExtentCount,
      long unreadableExtentCount,
      long concentratedExtentCount,
      Map<Integer, Long> replicaCountsByNodeId) {}
}

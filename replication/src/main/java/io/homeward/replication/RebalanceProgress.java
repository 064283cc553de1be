package io.homeward.replication;

/**
 * The state of a region's rebalancing.
 *
 * @param surplusBytes what the nodes hold above their share of the region's home extents
 * @param movingExtentCount extents with a replica that is being moved
 */
public record RebalanceProgress(long surplusBytes, long movingExtentCount) {
  /** Returns whether no further move would make the disks more even. */
  public boolean isDone() {
    return movingExtentCount == 0;
  }
}

package io.homeward.cluster;

/**
 * The extent storage of one node.
 *
 * @param freeBytes what can still be reserved
 * @param storedBytes written extent bytes, without preallocated space or the read cache
 * @param isIndexFull whether the free space is below the reserve of the node's index replicas
 */
public record DiskUsage(long capacityBytes, long freeBytes, long storedBytes, boolean isIndexFull) {
  /** The usage of a node without the storage role, or of one that has not reported yet. */
  public static final DiskUsage NONE = new DiskUsage(0, 0, 0);

  public DiskUsage(long capacityBytes, long freeBytes, long storedBytes) {
    this(capacityBytes, freeBytes, storedBytes, false);
  }

  public DiskUsage withIndexFull(boolean isFull) {
    return new DiskUsage(capacityBytes, freeBytes, storedBytes, isFull);
  }
}

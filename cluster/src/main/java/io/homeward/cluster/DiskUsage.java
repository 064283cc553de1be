package io.homeward.cluster;

/**
 * The extent storage of one node.
 *
 * @param freeBytes what can still be reserved
 * @param storedBytes written extent bytes, without preallocated space or the read cache
 */
public record DiskUsage(long capacityBytes, long freeBytes, long storedBytes) {
  /** The usage of a node without the storage role, or of one that has not reported yet. */
  public static final DiskUsage NONE = new DiskUsage(0, 0, 0);
}

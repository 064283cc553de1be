package io.homeward.cluster.view;

import java.util.List;

/**
 * The extent storage of one node.
 *
 * @param freeBytes what can still be reserved
 * @param storedBytes written extent bytes, without preallocated space or the read cache
 * @param isIndexFull whether the free space is below the reserve of the node's index replicas
 * @param isStorageFailed whether every disk that takes replicas has failed
 * @param faults describes each failed storage directory. Heartbeats do not carry it.
 */
public record DiskUsage(
    long capacityBytes,
    long freeBytes,
    long storedBytes,
    boolean isIndexFull,
    boolean isStorageFailed,
    List<String> faults) {
  /** The usage of a node without the storage role, or of one that has not reported yet. */
  public static final DiskUsage NONE = new DiskUsage(0, 0, 0);

  public DiskUsage(long capacityBytes, long freeBytes, long storedBytes) {
    this(capacityBytes, freeBytes, storedBytes, false, false, List.of());
  }

  public DiskUsage withIndexFull(boolean isFull) {
    return new DiskUsage(capacityBytes, freeBytes, storedBytes, isFull, isStorageFailed, faults);
  }

  /** With {@code isFailed}, nothing can be reserved. */
  public DiskUsage withFaults(boolean isFailed, List<String> newFaults) {
    return new DiskUsage(
        capacityBytes, isFailed ? 0 : freeBytes, storedBytes, isIndexFull, isFailed, newFaults);
  }
}

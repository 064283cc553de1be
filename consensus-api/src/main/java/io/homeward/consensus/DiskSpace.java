package io.homeward.consensus;

/**
 * The space on the device of a node's replicas.
 *
 * @param reserveBytes the free space that the replicas need to delete rows, compact and rebuild
 * @param growthBytes the free space above the reserve that other users of the device must leave
 */
public record DiskSpace(long freeBytes, long reserveBytes, long growthBytes) {
  /** Of a node without replicas, or before the first measurement. */
  public static final DiskSpace NONE = new DiskSpace(0, 0, 0);

  /** Returns whether the replicas should receive no new rows. */
  public boolean isFull() {
    return freeBytes < reserveBytes;
  }

  /** Returns the free space that other users of the device must leave. */
  public long getProtectedBytes() {
    return reserveBytes + growthBytes;
  }
}

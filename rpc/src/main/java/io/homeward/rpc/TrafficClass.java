package io.homeward.rpc;

/**
 * Selects the connections of a call, so that small messages never queue behind large ones. Between
 * regions, the paced classes keep the link's queue short; within a region nothing is paced.
 */
public enum TrafficClass {
  /** Urgent: commits, lookups, heartbeats. Paced only if {@link CallOptions#isSheddable}. */
  CONTROL,
  /** Consensus messages, which keep their order between two nodes. Never paced. */
  CONSENSUS,
  /** Bytes of an upload that a client waits for. Calls keep their order. Never paced. */
  WRITE,
  /** Like {@link #WRITE}, for small uploads, which must not queue behind large chunks. */
  SMALL_WRITE,
  /** Bytes or listings that a reader waits for. Paced, ahead of {@link #BULK}. */
  READ,
  /**
   * Background copies. Paced, with a guaranteed share beside {@link #READ}. A call does not time
   * out while its connection is receiving a response.
   */
  BULK,
  /**
   * Lookups within the home region, since feature version 4. The leaders' loop serves them, which
   * saves two wake-ups but may wait for a disk, as {@link #CONTROL} must not.
   */
  LOOKUP,
  /**
   * A leader's log entries, since feature version 5. The thread that writes the follower's log
   * serves them, which saves two wake-ups but waits for a disk, as {@link #CONSENSUS} must not.
   */
  LOG_ENTRIES;

  /** Returns whether calls may overtake each other, and so may take several paths. */
  public boolean mayReorder() {
    return this == CONTROL || isPaced();
  }

  public boolean isWrite() {
    return this == WRITE || this == SMALL_WRITE;
  }

  public boolean isPaced() {
    return this == READ || this == BULK;
  }
}

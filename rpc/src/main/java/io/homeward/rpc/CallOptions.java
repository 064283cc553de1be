package io.homeward.rpc;

import java.time.Duration;

/**
 * How one call travels, and how long its caller waits.
 *
 * @param isRedundant sends a small request and a small response twice over QUIC, so that a lost
 *     packet does not delay them. These copies run the handler at most once. It applies to the
 *     classes that may reorder calls, towards a node of another region that is kept connected.
 * @param isSheddable marks a {@link TrafficClass#CONTROL} call for a client's request. Between
 *     regions, its messages above {@link #MAX_UNSHEDDABLE_BYTES} are paced ahead of all transfers,
 *     and dropped if the link cannot carry them in time. It applies since feature version 5.
 */
public record CallOptions(
    TrafficClass trafficClass, Duration timeout, boolean isRedundant, boolean isSheddable) {
  /** The commit of an upload with a usual key and metadata is shorter. */
  public static final int MAX_UNSHEDDABLE_BYTES = 600;

  public CallOptions(TrafficClass trafficClass, Duration timeout, boolean isRedundant) {
    this(trafficClass, timeout, isRedundant, /* isSheddable= */ false);
  }

  public CallOptions(TrafficClass trafficClass, Duration timeout) {
    this(trafficClass, timeout, /* isRedundant= */ false);
  }

  /**
   * Returns whether the call may be sent again when its path fails. Redundant and paced calls must
   * be idempotent.
   */
  public boolean isRepeatable() {
    return isRedundant || trafficClass.isPaced();
  }
}

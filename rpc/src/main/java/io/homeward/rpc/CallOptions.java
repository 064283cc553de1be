package io.homeward.rpc;

import java.time.Duration;

/**
 * How one call travels, and how long its caller waits.
 *
 * @param isRedundant sends a small request and a small response twice over QUIC, so that a lost
 *     packet does not delay them. These copies run the handler at most once. It applies to the
 *     classes that may reorder calls, towards a node of another region that is kept connected.
 */
public record CallOptions(TrafficClass trafficClass, Duration timeout, boolean isRedundant) {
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

package io.homeward.rpc;

import java.time.Duration;

/**
 * How one call travels, and how long its caller waits.
 *
 * @param isRedundant sends a small request and a small response twice over QUIC, so that a lost
 *     packet does not delay them. The handler still runs at most once. It applies to the classes
 *     that may reorder calls, towards a node of another region that is kept connected.
 */
public record CallOptions(TrafficClass trafficClass, Duration timeout, boolean isRedundant) {
  public CallOptions(TrafficClass trafficClass, Duration timeout) {
    this(trafficClass, timeout, /* isRedundant= */ false);
  }
}

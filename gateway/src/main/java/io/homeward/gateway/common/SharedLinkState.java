package io.homeward.gateway.common;

import io.homeward.common.load.LinkQueues;

/** The use of the links to other regions, shared by a node's gateways. Thread-safe. */
public record SharedLinkState(
    LinkQueues relayQueues, LinkRequests uploads, LinkRequests downloads) {
  private static final long INITIAL_RELAY_WINDOW_BYTES = 8 << 20;

  public SharedLinkState() {
    this(new LinkQueues(INITIAL_RELAY_WINDOW_BYTES), new LinkRequests(), new LinkRequests());
  }
}

package io.homeward.gateway.common;

import io.homeward.common.DirectMemoryLimit;
import io.homeward.common.load.LinkQueues;
import io.homeward.common.load.SharedWindow;
import java.time.Duration;

/**
 * The use of the links to other regions, shared by a node's gateways. Thread-safe.
 *
 * @param nearbySmallChunks counts the small uploads that stay in this region instead
 */
public record SharedLinkState(
    LinkQueues relayQueues,
    LinkRequests uploads,
    LinkRequests downloads,
    SharedWindow.Registry standbyWindows,
    ByteRate nearbySmallChunks) {
  private static final long INITIAL_RELAY_WINDOW_BYTES = 8 << 20;

  public SharedLinkState() {
    this(
        new LinkQueues(INITIAL_RELAY_WINDOW_BYTES),
        new LinkRequests(),
        new LinkRequests(),
        createStandbyWindows(),
        new ByteRate());
  }

  /** The copies of standbys leave at least half of the node's read-ahead to its clients. */
  private static SharedWindow.Registry createStandbyWindows() {
    return new SharedWindow.Registry(
        new SharedWindow.Limits(
            /* minBytes= */ 1 << 20,
            /* initialBytes= */ 2 << 20,
            /* maxBytes= */ DirectMemoryLimit.READ_AHEAD.getBytes() / 2,
            /* targetLatency= */ Duration.ofSeconds(2)));
  }
}

package io.homeward.rpc;

import java.util.List;
import java.util.Optional;

/** Resolves node ids. Any thread may call it. */
@FunctionalInterface
public interface PeerDirectory {
  Optional<Peer> findPeer(int nodeId);

  /** Returns another address to try after a connection to that of {@link #findPeer} has failed. */
  default Optional<Peer> findFallbackPeer(int nodeId) {
    return Optional.empty();
  }

  /**
   * Returns the nodes of {@code region}, from which the coordinator of its paced traffic is chosen.
   * With an empty list each node paces its own traffic.
   */
  default List<Peer> listPeers(String region) {
    return List.of();
  }

  /** Returns the regions that have nodes. With fewer than three there are no detours. */
  default List<String> listRegions() {
    return List.of();
  }
}

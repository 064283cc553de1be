package io.homeward.rpc;

import java.util.Optional;

/** Resolves node ids. Any thread may call it. */
@FunctionalInterface
public interface PeerDirectory {
  Optional<Peer> findPeer(int nodeId);
}

package io.homeward.server;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import java.util.List;
import java.util.Optional;

/**
 * Prefers the addresses in the peers file to those in the cluster map. Otherwise a cluster whose
 * index nodes have all moved could never form the quorum that updates the map. The map is the
 * fallback, because during an address change the file is either outdated or ahead of the move.
 */
final class ConfiguredPeers implements PeerDirectory {
  private final ImmutableMap<Integer, Peer> configuredPeers;
  private final PeerDirectory clusterMap;

  ConfiguredPeers(List<Peer> peers, PeerDirectory clusterMap) {
    configuredPeers = Maps.uniqueIndex(peers, Peer::nodeId);
    this.clusterMap = clusterMap;
  }

  @Override
  public Optional<Peer> findPeer(int nodeId) {
    return Optional.ofNullable(configuredPeers.get(nodeId)).or(() -> clusterMap.findPeer(nodeId));
  }

  @Override
  public Optional<Peer> findFallbackPeer(int nodeId) {
    return clusterMap.findPeer(nodeId);
  }

  @Override
  public List<Peer> listPeers(String region) {
    return clusterMap.listPeers(region);
  }

  @Override
  public List<String> listRegions() {
    return clusterMap.listRegions();
  }
}

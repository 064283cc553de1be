package io.homeward.cluster.map;

import static com.google.common.base.Preconditions.checkState;

import io.homeward.cluster.ClusterSnapshot;
import io.homeward.cluster.InitialMap;
import io.homeward.cluster.Listeners;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The newest committed map that this node has seen. It needs no network, so it can be the peer
 * directory of the node's transport. Any thread may call.
 */
public final class MapCopy implements PeerDirectory {
  private final MapStore store;
  private final String clusterId;
  private final Listeners<ClusterSnapshot> listeners = new Listeners<>();
  private volatile ClusterSnapshot snapshot;

  /** Starts from the stored map, or else from {@code initialMap}. */
  public MapCopy(MapStore store, ClusterMap initialMap) {
    this.store = store;
    clusterId = initialMap.getClusterId();
    ClusterMap map = store.loadMap().orElse(initialMap);
    checkCompatibility(map);
    snapshot = new ClusterSnapshot(map);
  }

  public ClusterSnapshot getSnapshot() {
    return snapshot;
  }

  /** Adopts the committed {@code map} if it is newer. Returns the current snapshot. */
  public synchronized ClusterSnapshot installMap(ClusterMap map) {
    if (map.getVersion() > snapshot.getVersion()) {
      checkCompatibility(map);
      snapshot = new ClusterSnapshot(map);
      store.saveMap(map);
      listeners.publish(snapshot);
    }
    return snapshot;
  }

  public Cancellable addListener(Scheduler scheduler, Consumer<ClusterSnapshot> listener) {
    return listeners.add(scheduler, listener);
  }

  @Override
  public Optional<Peer> findPeer(int nodeId) {
    return snapshot.findPeer(nodeId);
  }

  @Override
  public List<Peer> listPeers(String region) {
    return snapshot.listPeers(region);
  }

  private void checkCompatibility(ClusterMap map) {
    checkState(
        map.getClusterId().equals(clusterId),
        "The map belongs to clusterId=%s, but this node is configured for clusterId=%s",
        map.getClusterId(),
        clusterId);
    checkState(
        map.getFormatVersion() <= InitialMap.FORMAT_VERSION,
        "The map has formatVersion=%s, but this release reads only up to %s",
        map.getFormatVersion(),
        InitialMap.FORMAT_VERSION);
  }
}

package io.homeward.cluster.map;

import io.homeward.protocol.cluster.ClusterMap;
import java.util.Optional;

/** Keeps a node's copy of the map across restarts. Losing it costs only time. */
public interface MapStore {
  Optional<ClusterMap> loadMap();

  /** Starts to save {@code map} without blocking. */
  void saveMap(ClusterMap map);
}

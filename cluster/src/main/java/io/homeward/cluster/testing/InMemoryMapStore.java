package io.homeward.cluster.testing;

import io.homeward.cluster.map.MapStore;
import io.homeward.protocol.cluster.ClusterMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A store that a simulated node keeps across its restarts. */
public final class InMemoryMapStore implements MapStore {
  private @Nullable ClusterMap savedMap;

  @Override
  public Optional<ClusterMap> loadMap() {
    return Optional.ofNullable(savedMap);
  }

  @Override
  public void saveMap(ClusterMap map) {
    savedMap = map;
  }
}

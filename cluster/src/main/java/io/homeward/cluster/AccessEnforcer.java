package io.homeward.cluster;

import io.homeward.cluster.map.MapUpdater;
import io.homeward.common.Futures;
import java.util.concurrent.CompletableFuture;

/** Makes every shard refuse gateways whose map predates the last withdrawal of access. */
final class AccessEnforcer {
  private final ClusterView view;
  private final MapUpdater updater;
  private final ShardControl shardControl;

  AccessEnforcer(ClusterView view, MapUpdater updater, ShardControl shardControl) {
    this.view = view;
    this.updater = updater;
    this.shardControl = shardControl;
  }

  /**
   * Returns whether every shard has logged the map's required version. If not, the map's leader
   * keeps trying.
   */
  CompletableFuture<Boolean> enforceRequiredVersion() {
    ClusterSnapshot snapshot = view.getSnapshot();
    long version = snapshot.getMap().getRequiredVersion();
    if (snapshot.isAccessEnforced()) {
      return CompletableFuture.completedFuture(true);
    }
    return Futures.collectAll(
            snapshot.getShards().stream()
                .map(shard -> shardControl.raiseMinimumMapVersion(shard.getId(), version))
                .toList())
        .thenCompose(
            _ ->
                updater.updateMap(
                    map -> map.setEnforcedVersion(Math.max(version, map.getEnforcedVersion()))))
        .handle((_, failure) -> failure == null);
  }
}

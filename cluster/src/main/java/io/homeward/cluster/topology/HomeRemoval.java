package io.homeward.cluster.topology;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.StringValue;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.map.HomeLease;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.HomeLeaseState;
import io.homeward.protocol.cluster.Node;
import io.homeward.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Removes a home by force once it can serve no request. The map first marks the removal as pending,
 * which ends the grants of its {@link HomeLease}. The map's leader clears that mark if the home
 * returns. Any thread may call, and futures fail with a {@link
 * io.homeward.cluster.ClusterException}.
 */
public final class HomeRemoval {
  private final ClusterView view;
  private final MapUpdater updater;
  private final Topology topology;
  private final RpcClient client;

  public HomeRemoval(ClusterView view, MapUpdater updater, Topology topology, RpcClient client) {
    this.view = view;
    this.updater = updater;
    this.topology = topology;
    this.client = client;
  }

  /** Returns why the removal waits, or nothing once {@code home} is lost. Repeat it until then. */
  public CompletableFuture<Optional<String>> advanceRemoval(String home) {
    return updater
        .updateMap(map -> RegionChanges.beginRemoval(map, home))
        .thenCompose(
            _ -> {
              ClusterSnapshot snapshot = view.getSnapshot();
              return (snapshot.isRegionLost(home)
                          || HomeLease.getRemovalVersion(snapshot, home) == 0
                      ? completedFuture(Optional.<String>empty())
                      : Futures.startOn(client.getScheduler(), () -> findObstacle(snapshot, home)))
                  .thenCompose(
                      obstacle ->
                          obstacle.isPresent()
                              ? completedFuture(obstacle)
                              : finishRemoval(snapshot, home));
            });
  }

  private CompletableFuture<Optional<String>> finishRemoval(
      ClusterSnapshot inspected, String home) {
    return topology
        .finishRemoval(home, inspected)
        .thenApply(
            awaitedHomes ->
                awaitedHomes.isEmpty()
                    ? Optional.empty()
                    : Optional.of(
                        "Waiting for the removal of regions=%s, which may still renew the lease of %s. If it was interrupted, run it again."
                            .formatted(awaitedHomes, home)));
  }

  private CompletableFuture<Optional<String>> findObstacle(ClusterSnapshot snapshot, String home) {
    long removalVersion = HomeLease.getRemovalVersion(snapshot, home);
    List<String> regions =
        HomeLease.listGrantingRegions(snapshot).stream()
            .filter(region -> !region.equals(home))
            .toList();
    Map<Integer, HomeLeaseState> statesByNodeId = new TreeMap<>();
    return Futures.collectAll(
            regions.stream()
                .flatMap(region -> snapshot.getNodes(region).stream())
                .map(
                    node ->
                        client
                            .call(
                                node.getId(),
                                ClusterMethods.INSPECT_HOME_LEASE,
                                StringValue.of(home),
                                HomeLease.OPTIONS)
                            .thenAccept(state -> statesByNodeId.put(node.getId(), state))
                            .exceptionally(_ -> null))
                .toList())
        .thenApply(
            _ -> {
              statesByNodeId
                  .values()
                  .removeIf(state -> state.getSavedMapVersion() < removalVersion);
              List<String> unconfirmedRegions =
                  regions.stream()
                      .filter(
                          region ->
                              !hasMajority(snapshot.getNodes(region), statesByNodeId.keySet()))
                      .toList();
              if (!unconfirmedRegions.isEmpty()) {
                return Optional.of(
                    "Waiting until most nodes of regions=%s have saved the removal of %s. If they are gone for good, remove them too."
                        .formatted(unconfirmedRegions, home));
              }
              long remainingMillis =
                  statesByNodeId.values().stream()
                      .mapToLong(HomeLeaseState::getRemainingMillis)
                      .max()
                      .orElse(0);
              return remainingMillis == 0
                  ? Optional.empty()
                  : Optional.of(
                      "Waiting up to %d min, until the lease of %s has expired."
                          .formatted(
                              Math.ceilDiv(remainingMillis, Duration.ofMinutes(1).toMillis()),
                              home));
            });
  }

  private static boolean hasMajority(List<Node> nodes, Set<Integer> nodeIds) {
    return 2 * nodes.stream().filter(node -> nodeIds.contains(node.getId())).count() > nodes.size();
  }
}

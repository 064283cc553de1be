package io.homeward.cluster.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.ClusterSnapshot;
import io.homeward.cluster.ClusterView;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.HeartbeatRequest;
import io.homeward.protocol.cluster.MapCopyRequest;
import io.homeward.protocol.cluster.Node;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Asks nodes for the versions of their map copies, which needs no leader. The withdrawal of an
 * admin key succeeds only once every index node has it, so any one index node can confirm such a
 * key. Any thread may call.
 */
public final class MapVersionSurvey {
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofMillis(1500));

  /** How long the map's leader has before the index nodes are asked as well. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

  private final MapCopy copy;
  private final ClusterView view;
  private final RpcClient client;

  public MapVersionSurvey(MapCopy copy, ClusterView view, RpcClient client) {
    this.copy = copy;
    this.view = view;
    this.client = client;
  }

  /**
   * Returns a snapshot with every successful withdrawal of an admin key. Fails with {@code
   * UNAVAILABLE} if no index node answers.
   */
  public CompletableFuture<ClusterSnapshot> confirmSnapshot() {
    return Futures.startOn(
        client.getScheduler(),
        () -> {
          var result = new CompletableFuture<ClusterSnapshot>();
          CompletableFuture<?> refresh = view.refresh().thenAccept(result::complete);
          CompletableFuture<?> survey =
              Futures.sleep(client.getScheduler(), HEDGE_DELAY)
                  .thenCompose(_ -> result.isDone() ? result : fetchNewestCopy())
                  .thenAccept(result::complete);
          CompletableFuture.allOf(refresh, survey)
              .exceptionally(
                  _ -> {
                    result.completeExceptionally(
                        new ClusterException(
                            ClusterException.Reason.UNAVAILABLE,
                            "This node reaches no index node, so it cannot tell whether the key has been revoked."
                                + " Use a node of a home region, or a monitoring key"));
                    return null;
                  });
          return result;
        });
  }

  /**
   * Returns those of {@code nodes} that do not answer, or whose map is older than {@code version}.
   */
  public CompletableFuture<List<Node>> listLaggingNodes(List<Node> nodes, long version) {
    return Futures.startOn(client.getScheduler(), () -> collectVersions(nodes))
        .thenApply(
            versions ->
                nodes.stream()
                    .filter(node -> versions.getOrDefault(node.getId(), 0L) < version)
                    .toList());
  }

  private CompletableFuture<ClusterSnapshot> fetchNewestCopy() {
    return collectVersions(copy.getSnapshot().getIndexNodes())
        .thenApply(
            versions ->
                versions.entrySet().stream().max(Map.Entry.comparingByValue()).orElseThrow())
        .thenCompose(
            newest ->
                newest.getValue() <= copy.getSnapshot().getVersion()
                    ? completedFuture(copy.getSnapshot())
                    : client
                        .call(
                            newest.getKey(),
                            ClusterMethods.GET_MAP_COPY,
                            MapCopyRequest.getDefaultInstance(),
                            OPTIONS)
                        .thenApply(copy::installMap));
  }

  /** Returns the version of each node that answers, by node id. */
  private CompletableFuture<Map<Integer, Long>> collectVersions(List<Node> nodes) {
    var request =
        HeartbeatRequest.newBuilder().setMapVersion(copy.getSnapshot().getVersion()).build();
    Map<Integer, Long> versions = new TreeMap<>();
    return Futures.collectAll(
            nodes.stream()
                .map(
                    node ->
                        client
                            .call(node.getId(), ClusterMethods.HEARTBEAT, request, OPTIONS)
                            .thenAccept(
                                response -> versions.put(node.getId(), response.getMapVersion()))
                            .exceptionally(_ -> null))
                .toList())
        .thenApply(_ -> versions);
  }
}

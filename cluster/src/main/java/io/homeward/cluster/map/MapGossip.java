package io.homeward.cluster.map;

import io.homeward.cluster.ClusterMethods;
import io.homeward.protocol.cluster.MapCopyRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Spreads new maps from node to node. Heartbeats carry the version, so the map's leader is not
 * involved. Runs on the client's scheduler.
 */
public final class MapGossip {
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));

  private final MapCopy copy;
  private final RpcClient client;
  private boolean isFetching;

  public MapGossip(MapCopy copy, RpcClient client, RpcServer server) {
    this.copy = copy;
    this.client = client;
    server.register(
        ClusterMethods.GET_MAP_COPY,
        client.getScheduler(),
        (_, _) -> CompletableFuture.completedFuture(copy.getSnapshot().getMap()));
  }

  /** Fetches the map from {@code nodeId} if its {@code version} is newer than this node's. */
  public void observeVersion(int nodeId, long version) {
    if (version > copy.getSnapshot().getVersion()) {
      fetchMap(nodeId);
    }
  }

  /** Fetches the map from {@code nodeId}, unless a fetch is running. */
  public void fetchMap(int nodeId) {
    if (isFetching) {
      return;
    }
    isFetching = true;
    client
        .call(nodeId, ClusterMethods.GET_MAP_COPY, MapCopyRequest.getDefaultInstance(), OPTIONS)
        .whenComplete((_, _) -> isFetching = false)
        .thenAccept(copy::installMap);
  }
}

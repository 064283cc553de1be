package io.homeward.gateway.multipart;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.homeward.cluster.view.ClusterHealth;
import io.homeward.gateway.common.NearbyInspection;
import io.homeward.protocol.gateway.AddPartExtentsRequest;
import io.homeward.protocol.gateway.AddPartExtentsResponse;
import io.homeward.protocol.gateway.InspectPartExtentsRequest;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.InspectReplicasResponse;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.auth.Callers;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * This gateway's share of its region's table of the extents that hold each multipart upload's
 * parts. With it a completion brings evidence for the parts' durability, which the index would
 * otherwise fetch across the link. A lost entry costs that round trip and nothing else.
 */
public final class PartDirectory {
  public static final RpcMethod<AddPartExtentsRequest, AddPartExtentsResponse> ADD_EXTENTS =
      new RpcMethod<>(
          702,
          "gateway.addPartExtents",
          Callers.GATEWAYS,
          AddPartExtentsRequest.parser(),
          AddPartExtentsResponse.parser());

  public static final RpcMethod<InspectPartExtentsRequest, InspectReplicasResponse>
      INSPECT_EXTENTS =
          new RpcMethod<>(
              703,
              "gateway.inspectPartExtents",
              Callers.GATEWAYS,
              InspectPartExtentsRequest.parser(),
              InspectReplicasResponse.parser());

  private static final int MAX_EXTENT_COUNT = 20_000;

  /** An upload's oldest extents are dropped first, since they are the likeliest to be at home. */
  private static final int MAX_EXTENT_COUNT_PER_UPLOAD = 1000;

  private final RpcClient rpc;
  private final ClusterHealth health;
  private final Cache<Long, SequencedMap<Long, ExtentLocation>> extentsByUploadHash =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_EXTENT_COUNT)
          .<Long, SequencedMap<Long, ExtentLocation>>weigher((_, extents) -> extents.size() + 1)
          .build();

  private PartDirectory(RpcClient rpc, ClusterHealth health) {
    this.rpc = rpc;
    this.health = health;
  }

  /** Serves the calls on the scheduler of {@code rpc}. Call it once per gateway node. */
  public static void register(RpcServer server, RpcClient rpc, ClusterHealth health) {
    var directory = new PartDirectory(rpc, health);
    server.register(ADD_EXTENTS, rpc.getScheduler(), (_, request) -> directory.addExtents(request));
    server.register(
        INSPECT_EXTENTS, rpc.getScheduler(), (_, request) -> directory.inspectExtents(request));
  }

  private CompletableFuture<AddPartExtentsResponse> addExtents(AddPartExtentsRequest request) {
    SequencedMap<Long, ExtentLocation> extents = getExtents(request.getUploadHash());
    request.getExtentsList().forEach(extent -> extents.putLast(extent.getExtentId(), extent));
    while (extents.size() > MAX_EXTENT_COUNT_PER_UPLOAD) {
      extents.pollFirstEntry();
    }
    extentsByUploadHash.put(request.getUploadHash(), extents);
    return CompletableFuture.completedFuture(AddPartExtentsResponse.getDefaultInstance());
  }

  private CompletableFuture<InspectReplicasResponse> inspectExtents(
      InspectPartExtentsRequest request) {
    return NearbyInspection.findReplicas(rpc, health, getExtents(request.getUploadHash()).values())
        .thenApply(found -> InspectReplicasResponse.newBuilder().addAllReplicas(found).build());
  }

  private SequencedMap<Long, ExtentLocation> getExtents(long uploadHash) {
    return Objects.requireNonNullElseGet(
        extentsByUploadHash.getIfPresent(uploadHash), LinkedHashMap::new);
  }
}

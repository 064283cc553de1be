package io.homeward.storage;

import io.homeward.common.Futures;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.InspectReplicasRequest;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** What storage nodes say about some of their replicas. A node that is silent proves nothing. */
public final class ReplicaInspection {
  private final Map<Integer, List<ReplicaKey>> keysByNodeId = new TreeMap<>();
  private final Map<ReplicaKey, ReplicaInfo> replicasByKey = new LinkedHashMap<>();
  private final Set<ReplicaKey> answeredKeys = new HashSet<>();

  /** Adds a replica for {@link #run} to ask about. */
  public void addReplica(long extentId, Replica replica) {
    keysByNodeId
        .computeIfAbsent(replica.getNodeId(), _ -> new ArrayList<>())
        .add(Placements.createKey(extentId, replica.getReplicaId()));
  }

  /** Sends one request to each node. Completes within {@code timeout}, and never fails. */
  public CompletableFuture<ReplicaInspection> run(RpcClient rpc, Duration timeout) {
    var options = new CallOptions(TrafficClass.CONTROL, timeout);
    return Futures.collectAll(
            keysByNodeId.keySet().stream()
                .map(nodeId -> inspectNode(rpc, nodeId, options))
                .toList())
        .handle((_, _) -> this);
  }

  /** Returns whether the replica's node was asked about it, and has answered. */
  public boolean isAnswered(long extentId, Replica replica) {
    return answeredKeys.contains(Placements.createKey(extentId, replica.getReplicaId()));
  }

  public Optional<ReplicaInfo> findReplica(long extentId, Replica replica) {
    return Optional.ofNullable(
        replicasByKey.get(Placements.createKey(extentId, replica.getReplicaId())));
  }

  public List<ReplicaInfo> listFoundReplicas() {
    return List.copyOf(replicasByKey.values());
  }

  /**
   * Returns whether the replica was found intact, with the logical bytes up to {@code endOffset}.
   */
  public boolean isComplete(ExtentLocation extent, Replica replica, long endOffset) {
    return findReplica(extent.getExtentId(), replica)
        .filter(found -> isComplete(found, extent, endOffset))
        .isPresent();
  }

  /** Returns whether {@code found} is intact, with the logical bytes up to {@code endOffset}. */
  public static boolean isComplete(ReplicaInfo found, ExtentLocation extent, long endOffset) {
    return !found.getCorrupt()
        && found.getLength()
            >= Placements.getRequiredLength(
                extent.getPlacement(), Replica.getDefaultInstance(), endOffset);
  }

  private CompletableFuture<Void> inspectNode(RpcClient rpc, int nodeId, CallOptions options) {
    var request = InspectReplicasRequest.newBuilder().addAllKeys(keysByNodeId.get(nodeId)).build();
    return rpc.call(nodeId, StorageMethods.INSPECT, request, options)
        .thenAccept(
            response -> {
              answeredKeys.addAll(request.getKeysList());
              response.getReplicasList().forEach(found -> replicasByKey.put(found.getKey(), found));
            });
  }
}

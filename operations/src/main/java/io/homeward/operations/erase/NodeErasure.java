package io.homeward.operations.erase;

import com.google.common.collect.Maps;
import io.homeward.operations.OperationsMethods;
import io.homeward.operations.erase.Probe.State;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.erasure.EraseIndexFilesRequest;
import io.homeward.protocol.erasure.EraseIndexFilesResponse;
import io.homeward.protocol.erasure.EraseReplicasRequest;
import io.homeward.protocol.erasure.ReplicaErasure;
import io.homeward.protocol.operations.NodeStateRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.ExtentMethods;
import io.homeward.shard.api.IndexMethods;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The probes of one erasure for a node. */
final class NodeErasure {
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(5));

  private final RpcClient rpc;
  private final Node node;
  private volatile EraseIndexFilesResponse indexFiles =
      EraseIndexFilesResponse.getDefaultInstance();
  private volatile List<String> storageFaults = List.of();

  NodeErasure(RpcClient rpc, Node node) {
    this.rpc = rpc;
    this.node = node;
  }

  String getName() {
    return node.getName();
  }

  boolean hasRole(Role role) {
    return node.getRolesList().contains(role);
  }

  EraseIndexFilesResponse getIndexFiles() {
    return indexFiles;
  }

  List<String> getStorageFaults() {
    return storageFaults;
  }

  /**
   * Is done once the node has answered, and has erased each of its replicas in {@code logIndexes}.
   */
  CompletableFuture<State> eraseIndexFiles(Map<Integer, Long> logIndexes) {
    if (!hasRole(Role.ROLE_INDEX)) {
      return rpc.call(
              node.getId(),
              OperationsMethods.GET_NODE_STATE,
              NodeStateRequest.getDefaultInstance(),
              OPTIONS)
          .thenApply(_ -> State.DONE);
    }
    var request = EraseIndexFilesRequest.newBuilder().putAllLogIndexes(logIndexes).build();
    return rpc.call(node.getId(), IndexMethods.ERASE_FILES, request, OPTIONS)
        .thenApply(
            response -> {
              indexFiles = response;
              return describeReplicas(response.getReplicasMap(), logIndexes);
            });
  }

  /** Is done once the node has deleted the replicas that were retired before {@code sinceNanos}. */
  CompletableFuture<State> eraseReplicas(long sinceNanos, boolean clearsCache) {
    if (!hasRole(Role.ROLE_STORAGE)) {
      return CompletableFuture.completedFuture(State.DONE);
    }
    var request =
        EraseReplicasRequest.newBuilder()
            .setAgeMillis(Duration.ofNanos(System.nanoTime() - sinceNanos).toMillis())
            .setClearsCache(clearsCache)
            .build();
    return rpc.call(node.getId(), ExtentMethods.ERASE_REPLICAS, request, OPTIONS)
        .thenApply(
            response -> {
              storageFaults = response.getFaultsList();
              return response.getUncheckedShardCount() == 0
                  ? State.DONE
                  : State.createWaiting(
                      "it cannot compare its replicas with %d shards"
                          .formatted(response.getUncheckedShardCount()),
                      response);
            });
  }

  private static State describeReplicas(
      Map<Integer, ReplicaErasure> replicas, Map<Integer, Long> logIndexes) {
    Map<Integer, ReplicaErasure> pending =
        new TreeMap<>(
            Maps.filterEntries(
                replicas,
                each ->
                    each.getValue().getErasedIndex() < logIndexes.getOrDefault(each.getKey(), 0L)));
    if (pending.isEmpty()) {
      return State.DONE;
    }
    String blocker =
        "its replicas of shards %s are stopped, behind, without a leader or out of space"
            .formatted(pending.keySet());
    // Past the target, the applied index rises even on a replica that cannot erase.
    List<Long> progress =
        pending.entrySet().stream()
            .map(
                each ->
                    Math.min(
                        each.getValue().getAppliedIndex(),
                        logIndexes.getOrDefault(each.getKey(), 0L)))
            .toList();
    return pending.values().stream().anyMatch(ReplicaErasure::getIsWorking)
        ? State.createWorking(blocker)
        : State.createWaiting(blocker, progress);
  }
}

package io.homeward.operations.erase;

import com.google.common.collect.Maps;
import io.homeward.common.Scheduler;
import io.homeward.operations.OperationsMethods;
import io.homeward.operations.erase.Probe.State;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.erasure.ClearMemoryCachesRequest;
import io.homeward.protocol.erasure.ClearMemoryCachesResponse;
import io.homeward.protocol.erasure.EraseIndexFilesRequest;
import io.homeward.protocol.erasure.EraseIndexFilesResponse;
import io.homeward.protocol.erasure.EraseReplicasRequest;
import io.homeward.protocol.erasure.EraseReplicasResponse;
import io.homeward.protocol.erasure.ReplicaErasure;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.storage.InspectReplicasRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.ExtentMethods;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.IndexMethods;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageMethods;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The probes of one erasure for a node. */
public final class NodeErasure {
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(5));

  private final RpcClient rpc;
  private final Node node;
  private volatile EraseIndexFilesResponse indexFiles =
      EraseIndexFilesResponse.getDefaultInstance();
  private volatile List<String> storageFaults = List.of();

  public NodeErasure(RpcClient rpc, Node node) {
    this.rpc = rpc;
    this.node = node;
  }

  /** Serves {@link #clearMemoryCaches} on this node. */
  public static void registerMethod(RpcServer server, Scheduler scheduler, Runnable clearCaches) {
    server.register(
        OperationsMethods.CLEAR_MEMORY_CACHES,
        scheduler,
        (_, _) -> {
          clearCaches.run();
          return CompletableFuture.completedFuture(ClearMemoryCachesResponse.getDefaultInstance());
        });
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
      return CompletableFuture.completedFuture(State.DONE);
    }
    var request = EraseIndexFilesRequest.newBuilder().putAllLogIndexes(logIndexes).build();
    return rpc.call(node.getId(), IndexMethods.ERASE_FILES, request, OPTIONS)
        .thenApply(
            response -> {
              indexFiles = response;
              return describeReplicas(response.getReplicasMap(), logIndexes);
            });
  }

  /** Returns whether the node confirms that it has no replica or copy of the index. */
  public CompletableFuture<Boolean> hasDeletedIndex() {
    return eraseIndexFiles(Map.of())
        .handle(
            (_, failure) ->
                failure == null
                    && indexFiles.getReplicasCount() == 0
                    && indexFiles.getCopyPathsCount() == 0);
  }

  CompletableFuture<State> clearMemoryCaches() {
    var request = ClearMemoryCachesRequest.getDefaultInstance();
    return rpc.call(node.getId(), OperationsMethods.CLEAR_MEMORY_CACHES, request, OPTIONS)
        .thenApply(_ -> State.DONE);
  }

  /** Adds those of {@code extents} to {@code writtenIds} of which the node stores bytes. */
  CompletableFuture<State> findWrittenExtents(List<ExtentRow> extents, Set<Long> writtenIds) {
    var request = InspectReplicasRequest.newBuilder();
    for (ExtentRow row : extents) {
      ExtentRows.getPlacement(row).getReplicasList().stream()
          .filter(replica -> replica.getNodeId() == node.getId())
          .map(replica -> Placements.createKey(ExtentRows.getId(row), replica.getReplicaId()))
          .forEach(request::addKeys);
    }
    if (request.getKeysCount() == 0) {
      return CompletableFuture.completedFuture(State.DONE);
    }
    return rpc.call(node.getId(), StorageMethods.INSPECT, request.build(), OPTIONS)
        .thenApply(
            response -> {
              response
                  .getReplicasList()
                  .forEach(each -> writtenIds.add(each.getKey().getExtentId()));
              return State.DONE;
            });
  }

  /** Is done once the node has deleted the replicas that were retired before {@code sinceNanos}. */
  CompletableFuture<State> deleteReplicas(long sinceNanos) {
    return callStorage(sinceNanos, EraseReplicasRequest.newBuilder());
  }

  /** Is done once no cache, journal or reused file has a replica deleted by {@code sinceNanos}. */
  CompletableFuture<State> eraseCopies(long sinceNanos) {
    return callStorage(sinceNanos, EraseReplicasRequest.newBuilder().setErasesCopies(true));
  }

  private CompletableFuture<State> callStorage(
      long sinceNanos, EraseReplicasRequest.Builder request) {
    if (!hasRole(Role.ROLE_STORAGE)) {
      return CompletableFuture.completedFuture(State.DONE);
    }
    request.setAgeMillis(
        Duration.ofNanos(rpc.getScheduler().getNanoTime() - sinceNanos).toMillis());
    return rpc.call(node.getId(), ExtentMethods.ERASE_REPLICAS, request.build(), OPTIONS)
        .thenApply(
            response -> {
              storageFaults = response.getFaultsList();
              return describeStorage(response);
            });
  }

  private static State describeStorage(EraseReplicasResponse response) {
    if (response.getUncheckedShardCount() > 0) {
      return State.createWaiting(
          "it cannot compare its replicas with %d shards"
              .formatted(response.getUncheckedShardCount()),
          response);
    }
    if (response.getUncatalogedReplicaCount() > 0) {
      return State.createWaiting(
          "it keeps %d replicas of a removed home or of lost commits, which a bucket may need but no shard can rewrite"
              .formatted(response.getUncatalogedReplicaCount()),
          response.getUncatalogedReplicaCount());
    }
    return response.getStaleFileCount() == 0
        ? State.DONE
        : State.createWaiting(
            "%d journal segments, reused or undeletable files may hold deleted plaintext"
                .formatted(response.getStaleFileCount()),
            response);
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

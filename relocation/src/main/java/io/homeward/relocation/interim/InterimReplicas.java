package io.homeward.relocation.interim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.extents.AdoptReplica;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CreateInterimReplicaRequest;
import io.homeward.protocol.extents.CreateInterimReplicaResponse;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.protocol.storage.WritePurpose;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentMethods;
import io.homeward.shard.api.InterimReplicaIds;
import io.homeward.shard.client.ShardRouter;
import io.homeward.storage.ExtentCopier;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import io.homeward.storage.StorageException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes interim replicas to this node's disk, and offers them to their shards. It deletes one only
 * if its shard has rejected it, or if its copy has failed, in which case it was never offered. It
 * belongs to the RPC client's scheduler.
 */
public final class InterimReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(InterimReplicas.class);
  private static final CreateInterimReplicaResponse REFUSAL =
      CreateInterimReplicaResponse.getDefaultInstance();

  private final int nodeId;
  private final Scheduler scheduler;
  private final StorageClient storage;
  private final ShardRouter router;
  private final ExtentCopier copier;
  private final PendingPlacements placements;
  private final ShardProbe probe;
  private final RandomGenerator random;
  private final Counter createdCounter;
  private final Set<Long> copiedExtentIds = new HashSet<>();
  private final Set<Integer> changedShardIds = new HashSet<>();

  public InterimReplicas(
      int nodeId,
      RpcClient rpc,
      ShardRouter router,
      ExtentCopier copier,
      PendingPlacements placements,
      ShardProbe probe,
      RandomGenerator random,
      MeterRegistry registry) {
    this.nodeId = nodeId;
    this.scheduler = rpc.getScheduler();
    this.storage = new StorageClient(rpc);
    this.router = router;
    this.copier = copier;
    this.placements = placements;
    this.probe = probe;
    this.random = random;
    createdCounter =
        Counter.builder("homeward.interim.replicas")
            .description("Replicas that this node has written while their shard did not answer")
            .register(registry);
  }

  public void registerHandler(RpcServer server) {
    server.register(
        ExtentMethods.CREATE_INTERIM_REPLICA, scheduler, (_, request) -> handleCreation(request));
  }

  /** Returns whether the shard has got a replica to adopt since the last call. */
  public boolean takeInventoryRequest(int shardId) {
    return changedShardIds.remove(shardId);
  }

  /** Offers those of {@code keys} whose copy has ended, and deletes the rejected ones. */
  public CompletableFuture<?> offerReplicas(List<ReplicaKey> keys) {
    List<ReplicaKey> idleKeys =
        keys.stream().filter(key -> !copiedExtentIds.contains(key.getExtentId())).toList();
    if (idleKeys.isEmpty()) {
      return completedFuture(null);
    }
    return storage
        .inspectReplicas(nodeId, idleKeys, /* verify= */ false)
        .thenCompose(
            found ->
                Futures.collectAll(
                    found.stream()
                        .filter(info -> !info.getOpen())
                        .map(this::offerReplica)
                        .toList()));
  }

  private CompletableFuture<Void> offerReplica(ReplicaInfo replica) {
    var offer = AdoptReplica.newBuilder().setNodeId(nodeId).setReplica(replica);
    return router
        .callCatalog(
            ExtentIds.getShardId(replica.getKey().getExtentId()),
            CatalogRequest.newBuilder().setAdoptReplica(offer).build())
        .thenCompose(
            response ->
                response.getStatus() == CatalogResponse.Status.STATUS_REJECTED
                    ? storage.deleteReplicas(nodeId, List.of(replica.getKey()))
                    : completedFuture(null));
  }

  /** If the shard answers this node, then only the caller is cut off, and the shard repairs. */
  private CompletableFuture<CreateInterimReplicaResponse> handleCreation(
      CreateInterimReplicaRequest request) {
    long extentId = PendingPlacements.getExtentId(request.getRecord());
    return probe
        .checkUnreachable(ExtentIds.getShardId(extentId))
        .thenCompose(
            isUnreachable ->
                isUnreachable && copiedExtentIds.add(extentId)
                    ? createReplica(request)
                        .whenComplete(
                            (_, _) -> {
                              copiedExtentIds.remove(extentId);
                              changedShardIds.add(ExtentIds.getShardId(extentId));
                            })
                    : completedFuture(REFUSAL));
  }

  private CompletableFuture<CreateInterimReplicaResponse> createReplica(
      CreateInterimReplicaRequest request) {
    ExtentLocation.Builder source = request.getRecord().getLocation().toBuilder();
    source.getPlacementBuilder().clearReplicas().addAllReplicas(request.getSourcesList());
    long replicaId = InterimReplicaIds.createId(source.build(), request.getCodeIndex(), random);
    Replica replica = InterimReplicaIds.createReplica(nodeId, replicaId);
    long endOffset =
        request.getLength() * Placements.getRequiredReplicaCount(source.getPlacement().getLayout());
    return copier
        .rebuildReplicas(
            source.build(), endOffset, List.of(replica), WritePurpose.WRITE_PURPOSE_MAINTENANCE)
        .thenApply(
            _ -> {
              createdCounter.increment();
              placements.mergeRecord(
                  request.getRecord().toBuilder().addInterimReplicas(replica).build());
              return CreateInterimReplicaResponse.newBuilder().setReplica(replica).build();
            })
        .exceptionallyCompose(
            failure ->
                discardReplica(
                    Placements.createKey(source.getExtentId(), replicaId),
                    Futures.unwrap(failure)));
  }

  private CompletableFuture<CreateInterimReplicaResponse> discardReplica(
      ReplicaKey key, Throwable failure) {
    LOG.info(
        "The interim copy of extentId={} failed: {}",
        "%016x".formatted(key.getExtentId()),
        failure.toString());
    boolean isTargetAtFault =
        failure instanceof StorageException known
            && (known.getReason() == StorageException.Reason.TARGET_FULL
                || known.getReason() == StorageException.Reason.TARGET_FAILED);
    return storage
        .deleteReplicas(nodeId, List.of(key))
        .thenApply(_ -> REFUSAL.toBuilder().setIsExtentAtFault(!isTargetAtFault).build());
  }
}

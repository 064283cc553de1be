package io.homeward.relocation.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.common.Futures;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CatalogResponse.Status;
import io.homeward.protocol.extents.CompleteTask;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.extents.RecordPlacementResponse;
import io.homeward.protocol.extents.RelocationTask;
import io.homeward.protocol.extents.TaskKind;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Packing;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentMethods;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.client.ShardRouter;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the description of a new placement on its storage nodes, since a replica's file does not
 * say which ranges or code index it holds. A shard that has lost the swap restores it from there.
 * Runs on the RPC client's scheduler.
 */
public final class PlacementRecords {
  private static final Logger LOG = LoggerFactory.getLogger(PlacementRecords.class);
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));
  private static final int CLEANUP_KEY_COUNT = 512;

  private final int nodeId;
  private final PlacementStore store;
  private final RpcClient rpc;
  private final ShardRouter router;
  private final BooleanSupplier hasDiskFault;

  /**
   * This process wrote their replicas, so none is on a disk that has been absent since its start.
   */
  private final Set<ReplicaKey> keysSavedDuringFault = new HashSet<>();

  private CompletableFuture<Void> cleanup = completedFuture(null);

  public PlacementRecords(
      int nodeId,
      PlacementStore store,
      RpcClient rpc,
      ShardRouter router,
      BooleanSupplier hasDiskFault) {
    this.nodeId = nodeId;
    this.store = store;
    this.rpc = rpc;
    this.router = router;
    this.hasDiskFault = hasDiskFault;
  }

  public void registerHandler(RpcServer server) {
    server.register(
        ExtentMethods.RECORD_PLACEMENT, rpc.getScheduler(), (_, record) -> saveRecord(record));
  }

  /**
   * Sends the placement that {@code completion} will swap in to the task's targets. It never fails:
   * any one record is enough, and a full disk must not prevent its own compaction.
   */
  public CompletableFuture<?> recordOnTargets(RelocationTask task, CompleteTask completion) {
    if (task.getLease().getRepairsHomePrefix()
        || task.getLease().getKind() == TaskKind.TASK_KIND_COPY_PREFIX) {
      return completedFuture(null);
    }
    PlacementRecord record = createRecord(task, completion.getPacking());
    return Futures.collectAll(
            task.getLease().getTargetsList().stream()
                .map(
                    target ->
                        rpc.call(
                            target.getNodeId(), ExtentMethods.RECORD_PLACEMENT, record, OPTIONS))
                .toList())
        .exceptionally(
            failure -> {
              LOG.info(
                  "A target did not record the placement of extentId={}: {}",
                  "%016x".formatted(task.getSource().getExtentId()),
                  failure.toString());
              return List.of();
            });
  }

  /**
   * Offers the recorded placement of a replica from before a resume to its shard. Returns whether
   * the shard needs the replica, or may still need it.
   */
  public CompletableFuture<Boolean> offerReplica(ReplicaKey key) {
    return Futures.completeOn(rpc.getScheduler(), store.findRecord(key))
        .thenCompose(
            record -> record.isPresent() ? completedFuture(record) : createEmptyRecord(key))
        .thenCompose(
            record ->
                record.isEmpty()
                    ? completedFuture(false)
                    : callShard(key, CatalogRequest.newBuilder().setOfferPlacement(record.get()))
                        .thenApply(response -> response.getStatus() == Status.STATUS_OK));
  }

  /**
   * Returns a record without replicas, if the extent exists. Its offer restores nothing, but keeps
   * the replica while the record of another node may need it.
   */
  private CompletableFuture<Optional<PlacementRecord>> createEmptyRecord(ReplicaKey key) {
    var extentIds = ExtentIdList.newBuilder().addExtentIds(key.getExtentId());
    return callShard(key, CatalogRequest.newBuilder().setLocateExtents(extentIds))
        .thenApply(
            response ->
                response.getLocationsList().stream()
                    .map(location -> location.toBuilder().clearPlacement().clearHomePrefix())
                    .map(location -> PlacementRecord.newBuilder().setLocation(location).build())
                    .findAny());
  }

  private CompletableFuture<CatalogResponse> callShard(
      ReplicaKey key, CatalogRequest.Builder request) {
    return router.callCatalog(ExtentIds.getShardId(key.getExtentId()), request.build());
  }

  /** Examines the next records, and deletes those whose replica no longer exists. */
  public void deleteObsoleteRecords() {
    if (cleanup.isDone()) {
      cleanup =
          Futures.completeOn(rpc.getScheduler(), store.listNextKeys(CLEANUP_KEY_COUNT))
              .thenCompose(keys -> keys.isEmpty() ? completedFuture(null) : deleteIfAbsent(keys));
    }
  }

  private CompletableFuture<Void> deleteIfAbsent(List<ReplicaKey> keys) {
    return new StorageClient(rpc)
        .inspectReplicas(nodeId, keys, /* verify= */ false)
        .thenCompose(
            replicas -> {
              Set<ReplicaKey> absentKeys = new LinkedHashSet<>(keys);
              replicas.forEach(replica -> absentKeys.remove(replica.getKey()));
              if (hasDiskFault.getAsBoolean()) {
                // Any other replica may be on an absent disk.
                absentKeys.retainAll(keysSavedDuringFault);
              }
              keysSavedDuringFault.removeAll(absentKeys);
              return store.deleteRecords(List.copyOf(absentKeys));
            });
  }

  private CompletableFuture<RecordPlacementResponse> saveRecord(PlacementRecord record) {
    ExtentLocation location = record.getLocation();
    // A repair appends its targets, and one may be on the node of a replica that stays.
    Replica own =
        location.getPlacement().getReplicasList().reversed().stream()
            .filter(replica -> replica.getNodeId() == nodeId)
            .findFirst()
            .orElseThrow(
                () -> new IllegalArgumentException("The placement lacks nodeId=" + nodeId));
    ReplicaKey key = Placements.createKey(location.getExtentId(), own.getReplicaId());
    if (hasDiskFault.getAsBoolean()) {
      keysSavedDuringFault.add(key);
    }
    return store
        .saveRecord(key, record)
        .thenApply(_ -> RecordPlacementResponse.getDefaultInstance());
  }

  private static PlacementRecord createRecord(RelocationTask task, Packing packing) {
    TaskLease lease = task.getLease();
    PlacementRecord.Builder record = PlacementRecord.newBuilder().setLocation(task.getSource());
    ExtentLocation.Builder location = record.getLocationBuilder().clearHomePrefix();
    location.setEpoch(location.getEpoch() + 1);
    if (lease.getKind() == TaskKind.TASK_KIND_REBUILD) {
      List<Replica> kept =
          location.getPlacement().getReplicasList().stream()
              .filter(
                  replica -> !lease.getReplacedReplicaIdsList().contains(replica.getReplicaId()))
              .toList();
      location
          .getPlacementBuilder()
          .clearReplicas()
          .addAllReplicas(kept)
          .addAllReplicas(lease.getTargetsList());
      return record.build();
    }
    Packing.Builder fullPacking = packing.toBuilder();
    if (lease.getKind() == TaskKind.TASK_KIND_STREAM) {
      fullPacking.addRanges(Placements.createRange(0, packing.getPackedLength()));
    } else if (packing.getRangesCount() == 0) {
      record.addAllRanges(task.getRangesList());
    }
    location
        .setRegion(lease.getTargetRegion())
        .setPlacement(ExtentRows.createTargetPlacement(lease).setPacking(fullPacking));
    return record.build();
  }
}

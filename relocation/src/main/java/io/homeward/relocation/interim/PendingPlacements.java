package io.homeward.relocation.interim;

import static io.homeward.common.NotReadyException.checkReady;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.homeward.common.Futures;
import io.homeward.common.UnexpectedFailures;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.extents.PlacementRecordList;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.relocation.placement.PlacementStore;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.ExtentMethods;
import io.homeward.shard.api.InterimReplicaIds;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this node knows of the pending extents of which it holds a replica: from first appends, the
 * inventory, and the other holders. A record only guides interim repair, and reads after a forced
 * failover; no deletion depends on it. It belongs to the RPC client's scheduler.
 */
public final class PendingPlacements {
  /** The name of the records' directory in a storage directory. */
  public static final String DIRECTORY_NAME = "pending-placements";

  private static final Logger LOG = LoggerFactory.getLogger(PendingPlacements.class);
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));
  private static final int CLEANUP_RECORD_COUNT = 512;
  private static final int MAX_STORE_OPERATION_COUNT = 4096;

  private final int nodeId;
  private final PlacementStore store;
  private final RpcClient rpc;
  private final NavigableMap<Long, PlacementRecord> recordsByExtentId = new TreeMap<>();
  private final Set<Long> unsavedExtentIds = new TreeSet<>();
  private CompletableFuture<?> maintenance = completedFuture(null);
  private boolean isLoaded;
  private long cleanupCursor;

  public PendingPlacements(int nodeId, PlacementStore store, RpcClient rpc) {
    this.nodeId = nodeId;
    this.store = store;
    this.rpc = rpc;
  }

  public void registerHandler(RpcServer server) {
    server.register(
        ExtentMethods.EXCHANGE_PLACEMENTS,
        rpc.getScheduler(),
        (_, list) -> handleExchange(list.getRecordsList()));
    server.register(
        ExtentMethods.FIND_PENDING_LOCATIONS,
        rpc.getScheduler(),
        (_, ids) -> handleSearch(ids.getExtentIdsList()));
  }

  /**
   * Records the location that an extent's first append has carried. It starts the save at once,
   * since a power cut may be followed by a partition, in which no inventory supplies the record.
   */
  public void addLocation(ExtentLocation location) {
    mergeRecord(PlacementRecord.newBuilder().setLocation(location).build());
    if (isLoaded && unsavedExtentIds.contains(location.getExtentId())) {
      saveChange(location.getExtentId());
    }
  }

  /** Takes the shard's {@code record} whatever its epoch, which a resume may have lowered. */
  public void refreshRecord(PlacementRecord record) {
    putRecord(
        addInterimReplicas(record, recordsByExtentId.getOrDefault(getExtentId(record), record)));
  }

  /** Loads the stored records at first, then drops obsolete records and saves the changes. */
  public void tick() {
    if (maintenance.isDone()) {
      maintenance =
          (isLoaded ? dropObsoleteRecords().thenCompose(_ -> saveChanges()) : loadRecords())
              .exceptionally(
                  failure -> {
                    UnexpectedFailures.report(failure);
                    LOG.debug("The maintenance of pending placements will be retried", failure);
                    return null;
                  });
    }
  }

  static long getExtentId(PlacementRecord record) {
    return record.getLocation().getExtentId();
  }

  /** Returns the replicas of the placement, and then the interim ones. */
  static List<Replica> listReplicas(PlacementRecord record) {
    return Stream.concat(
            record.getLocation().getPlacement().getReplicasList().stream(),
            record.getInterimReplicasList().stream())
        .toList();
  }

  Optional<PlacementRecord> findRecord(long extentId) {
    return Optional.ofNullable(recordsByExtentId.get(extentId));
  }

  /** Returns up to {@code limit} records, in the order of their extent ids. */
  List<PlacementRecord> listRecords(long startAfterExtentId, int limit) {
    return recordsByExtentId.tailMap(startAfterExtentId, false).values().stream()
        .limit(limit)
        .toList();
  }

  /** Keeps the newer of the two placements, and the interim replicas of both records. */
  void mergeRecord(PlacementRecord record) {
    PlacementRecord known = recordsByExtentId.getOrDefault(getExtentId(record), record);
    boolean isNewer =
        Comparator.comparingLong((PlacementRecord each) -> each.getLocation().getEpoch())
                .thenComparingLong(PlacementRecord::getReplicaLength)
                .compare(record, known)
            > 0;
    putRecord(isNewer ? addInterimReplicas(record, known) : addInterimReplicas(known, record));
  }

  /** Merges {@code records} with those of {@code peerNodeId}, in both directions. Never fails. */
  CompletableFuture<Void> exchangeRecords(int peerNodeId, List<PlacementRecord> records) {
    var request = PlacementRecordList.newBuilder().addAllRecords(records).build();
    return rpc.call(peerNodeId, ExtentMethods.EXCHANGE_PLACEMENTS, request, OPTIONS)
        .thenAccept(response -> response.getRecordsList().forEach(this::mergeRecord))
        .exceptionally(_ -> null);
  }

  /** An answer that omits an extent proves its absence, so it waits for the stored records. */
  private CompletableFuture<CatalogResponse> handleSearch(List<Long> extentIds) {
    if (!isLoaded) {
      tick();
    }
    return (isLoaded ? completedFuture(null) : maintenance)
        .thenApply(
            _ -> {
              checkReady(isLoaded, "nodeId=%s cannot load its pending placements", nodeId);
              CatalogResponse.Builder response = CatalogResponse.newBuilder();
              extentIds.stream()
                  .flatMap(id -> findRecord(id).stream())
                  .forEach(
                      record ->
                          response
                              .addLocationsBuilder()
                              .mergeFrom(record.getLocation())
                              .getPlacementBuilder()
                              .addAllReplicas(record.getInterimReplicasList()));
              return response.build();
            });
  }

  private CompletableFuture<PlacementRecordList> handleExchange(List<PlacementRecord> records) {
    return listHeldExtentIds(records)
        .thenApply(
            heldExtentIds -> {
              PlacementRecordList.Builder response = PlacementRecordList.newBuilder();
              for (PlacementRecord record : records) {
                long extentId = getExtentId(record);
                if (heldExtentIds.contains(extentId)) {
                  mergeRecord(record);
                }
                findRecord(extentId)
                    .filter(known -> !known.equals(record))
                    .ifPresent(response::addRecords);
              }
              return response.build();
            });
  }

  private static PlacementRecord addInterimReplicas(PlacementRecord base, PlacementRecord other) {
    return base.toBuilder()
        .clearInterimReplicas()
        .addAllInterimReplicas(
            Stream.concat(
                    base.getInterimReplicasList().stream(), other.getInterimReplicasList().stream())
                .filter(
                    replica ->
                        InterimReplicaIds.belongsTo(replica.getReplicaId(), base.getLocation()))
                .filter(
                    replica -> !base.getAdoptedReplicaIdsList().contains(replica.getReplicaId()))
                .distinct()
                .sorted(Comparator.comparingLong(Replica::getReplicaId))
                .toList())
        .build();
  }

  private void putRecord(PlacementRecord record) {
    if (!record.equals(recordsByExtentId.put(getExtentId(record), record))) {
      unsavedExtentIds.add(getExtentId(record));
    }
  }

  /** Returns the extents of which this node holds a replica that their record names. */
  private CompletableFuture<Set<Long>> listHeldExtentIds(List<PlacementRecord> records) {
    List<ReplicaKey> keys = new ArrayList<>();
    for (PlacementRecord record : records) {
      listReplicas(record).stream()
          .filter(replica -> replica.getNodeId() == nodeId)
          .forEach(
              replica ->
                  keys.add(Placements.createKey(getExtentId(record), replica.getReplicaId())));
    }
    if (keys.isEmpty()) {
      return completedFuture(Set.of());
    }
    return new StorageClient(rpc)
        .inspectReplicas(nodeId, keys, /* verify= */ false)
        .thenApply(
            found ->
                found.stream()
                    .map(info -> info.getKey().getExtentId())
                    .collect(Collectors.toSet()));
  }

  private CompletableFuture<Void> dropObsoleteRecords() {
    List<PlacementRecord> page = listRecords(cleanupCursor, CLEANUP_RECORD_COUNT);
    cleanupCursor = page.size() < CLEANUP_RECORD_COUNT ? 0 : getExtentId(page.getLast());
    return listHeldExtentIds(page)
        .thenAccept(
            heldExtentIds -> {
              for (PlacementRecord record : page) {
                long extentId = getExtentId(record);
                if (!heldExtentIds.contains(extentId)
                    && recordsByExtentId.remove(extentId, record)) {
                  unsavedExtentIds.add(extentId);
                }
              }
            });
  }

  private CompletableFuture<Void> saveChanges() {
    List<Long> extentIds = unsavedExtentIds.stream().limit(MAX_STORE_OPERATION_COUNT).toList();
    return Futures.collectAll(extentIds.stream().map(this::saveChange).toList())
        .thenAccept(_ -> {});
  }

  private CompletableFuture<Void> saveChange(long extentId) {
    unsavedExtentIds.remove(extentId);
    ReplicaKey key = Placements.createKey(extentId, 0);
    CompletableFuture<Void> saved =
        findRecord(extentId)
            .map(record -> store.saveRecord(key, record))
            .orElseGet(() -> store.deleteRecords(List.of(key)));
    return Futures.completeOn(rpc.getScheduler(), saved)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                unsavedExtentIds.add(extentId);
              }
            });
  }

  private CompletableFuture<Void> loadRecords() {
    return Futures.completeOn(rpc.getScheduler(), store.listNextKeys(Integer.MAX_VALUE))
        .thenCompose(
            keys -> {
              CompletableFuture<?> loaded = completedFuture(null);
              for (List<ReplicaKey> batch : Lists.partition(keys, MAX_STORE_OPERATION_COUNT)) {
                loaded =
                    loaded.thenCompose(
                        _ -> Futures.collectAll(batch.stream().map(this::loadRecord).toList()));
              }
              return loaded.thenRun(() -> isLoaded = true);
            });
  }

  /** The file of an unreadable record is replaced or deleted by the next save. */
  private CompletableFuture<Void> loadRecord(ReplicaKey key) {
    return Futures.completeOn(rpc.getScheduler(), store.findRecord(key))
        .exceptionally(_ -> Optional.empty())
        .thenAccept(
            stored -> {
              stored.ifPresent(this::mergeRecord);
              if (stored.isPresent() && stored.equals(findRecord(key.getExtentId()))) {
                unsavedExtentIds.remove(key.getExtentId());
              } else {
                unsavedExtentIds.add(key.getExtentId());
              }
            });
  }
}

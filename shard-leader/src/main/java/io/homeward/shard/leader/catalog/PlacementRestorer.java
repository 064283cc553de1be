package io.homeward.shard.leader.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.consensus.ReadSize;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.extents.RestorePlacement;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.InspectReplicasRequest;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentRows;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageMethods;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats swaps that a resume has lost. The row of such an extent names replicas that are deleted,
 * while storage nodes hold its bytes in replicas that no placement names.
 */
final class PlacementRestorer {
  private static final Logger LOG = LoggerFactory.getLogger(PlacementRestorer.class);
  private static final CallOptions INSPECTION_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(10));

  private enum ReplicaState {
    INTACT,
    DEFECTIVE,
    UNKNOWN
  }

  private record Inspection(Placement placement, List<ReplicaState> states) {
    ReplicaState getState(Replica replica) {
      return states.get(placement.getReplicasList().indexOf(replica));
    }

    int countSpareReplicas() {
      return ExtentRows.countSpareReplicas(
          placement, each -> getState(each) == ReplicaState.INTACT);
    }

    boolean mayBeReadable() {
      return ExtentRows.countSpareReplicas(
              placement, each -> getState(each) != ReplicaState.DEFECTIVE)
          >= 0;
    }
  }

  private final CatalogLog log;
  private final ClusterView view;
  private final RpcClient rpc;

  PlacementRestorer(LeaderEnvironment environment, CatalogLog log) {
    this.log = log;
    view = environment.view();
    rpc = environment.rpc();
  }

  /** Returns whether the replicas of {@code record} must be kept. */
  CompletableFuture<Boolean> handleOffer(PlacementRecord record) {
    ExtentLocation offered = record.getLocation();
    return log.readInBackground(
            ReadSize.FEW_ROWS, catalog -> catalog.findExtent(offered.getExtentId()))
        .thenCompose(
            found -> {
              ExtentRow row = found.orElse(null);
              if (row == null
                  || row.getLocation().getNonce() != offered.getNonce()
                  || ExtentRows.isFullyReleased(row)) {
                return completedFuture(false);
              }
              return row.getSealed() ? restoreIfUnreadable(row, record) : completedFuture(true);
            });
  }

  private CompletableFuture<Boolean> restoreIfUnreadable(ExtentRow row, PlacementRecord record) {
    return inspectPlacement(row.getLocation(), row.getLength())
        .thenCompose(
            current -> {
              if (current.mayBeReadable()) {
                return completedFuture(
                    current.countSpareReplicas() < ExtentRows.TOLERATED_FAILURE_COUNT);
              }
              return inspectPlacement(record.getLocation(), row.getLength())
                  .thenCompose(
                      offered ->
                          offered.countSpareReplicas() < 0
                              ? completedFuture(true)
                              : proposeRestore(row, record, offered).thenApply(_ -> true));
            });
  }

  private CompletableFuture<CatalogResponse> proposeRestore(
      ExtentRow row, PlacementRecord record, Inspection offered) {
    LOG.warn(
        "Restoring extentId={}, whose swap a resume has lost",
        "%016x".formatted(ExtentRows.getId(row)));
    var restore =
        RestorePlacement.newBuilder().setRecord(record).setEpoch(row.getLocation().getEpoch());
    offered.placement().getReplicasList().stream()
        .filter(replica -> offered.getState(replica) == ReplicaState.DEFECTIVE)
        .forEach(replica -> restore.addDamagedReplicaIds(replica.getReplicaId()));
    return log.propose(CatalogCommand.newBuilder().setRestorePlacement(restore));
  }

  private CompletableFuture<Inspection> inspectPlacement(ExtentLocation location, long length) {
    Placement placement = location.getPlacement();
    return Futures.collectAll(
            placement.getReplicasList().stream()
                .map(replica -> inspectReplica(location, replica, length))
                .toList())
        .thenApply(states -> new Inspection(placement, states));
  }

  private CompletableFuture<ReplicaState> inspectReplica(
      ExtentLocation location, Replica replica, long length) {
    if (view.getSnapshot().isRemoved(replica.getNodeId())) {
      return completedFuture(ReplicaState.DEFECTIVE);
    }
    long requiredLength = Placements.getRequiredLength(location.getPlacement(), replica, length);
    ReplicaKey key = Placements.createKey(location.getExtentId(), replica.getReplicaId());
    // Nothing would keep such a replica if its disk returned after the restore.
    boolean needsItsDisk =
        view.getSnapshot().featureVersion() >= FeatureVersion.V5
            && !ExtentIds.predatesResume(
                replica.getReplicaId(), log.getLocalState().getNextNumber());
    var request =
        InspectReplicasRequest.newBuilder().addKeys(key).setReportsDiskFault(needsItsDisk);
    return rpc.call(
            replica.getNodeId(), StorageMethods.INSPECT, request.build(), INSPECTION_OPTIONS)
        .thenApply(
            response -> {
              if (response.getReplicasList().stream()
                  .anyMatch(info -> !info.getCorrupt() && info.getLength() >= requiredLength)) {
                return ReplicaState.INTACT;
              }
              return response.getHasDiskFault() ? ReplicaState.UNKNOWN : ReplicaState.DEFECTIVE;
            })
        .exceptionally(_ -> ReplicaState.UNKNOWN);
  }
}

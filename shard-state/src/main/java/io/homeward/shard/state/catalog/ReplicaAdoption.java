package io.homeward.shard.state.catalog;

import io.homeward.protocol.extents.AdoptReplica;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.InterimReplicaIds;
import io.homeward.storage.Placements;
import io.homeward.storage.ReplicaInspection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Adds an interim replica to the placement of a pending extent. A rejection retires the replica
 * (I7), so each reason for it is permanent: no later or repeated offer can succeed.
 */
final class ReplicaAdoption {
  private final CatalogTransaction transaction;
  private final AdoptReplica offer;
  private final Replica replica;

  ReplicaAdoption(CatalogTransaction transaction, AdoptReplica offer) {
    this.transaction = transaction;
    this.offer = offer;
    replica =
        InterimReplicaIds.createReplica(
            offer.getNodeId(), offer.getReplica().getKey().getReplicaId());
  }

  void apply() {
    long extentId = offer.getReplica().getKey().getExtentId();
    ExtentRow.Builder row =
        transaction.getReader().findExtent(extentId).map(ExtentRow::toBuilder).orElse(null);
    if (row != null && RelocationCommands.isPlaced(row, replica.getReplicaId())) {
      return;
    }
    if (row == null
        || transaction.isHome(row)
        || !InterimReplicaIds.belongsTo(replica.getReplicaId(), row.getLocation())
        || row.getAdoptedReplicaIdsList().contains(replica.getReplicaId())) {
      transaction.reject();
    } else {
      transaction.updateExtent(extentId, this::adoptReplica);
    }
  }

  private void adoptReplica(ExtentRow.Builder row) {
    Placement placement = ExtentRows.getPlacement(row);
    List<Replica> replicas = new ArrayList<>(placement.getReplicasList());
    List<Long> damagedIds = new ArrayList<>(row.getDamagedReplicaIdsList());
    Replica.Builder adopted = replica.toBuilder();
    if (!row.getSealed()) {
      adopted.setPrefixLength(
          offer.getReplica().getLength()
              * Placements.getRequiredReplicaCount(placement.getLayout()));
    } else if (ReplicaInspection.isComplete(
        offer.getReplica(), row.getLocation(), row.getLength())) {
      findReplacedReplica(row)
          .ifPresent(
              replaced -> {
                replicas.remove(replaced);
                damagedIds.removeIf(id -> id == replaced.getReplicaId());
              });
    } else {
      damagedIds.add(replica.getReplicaId());
    }
    replicas.add(adopted.build());
    ExtentLocation.Builder location = row.getLocationBuilder();
    location.setEpoch(location.getEpoch() + 1);
    location.getPlacementBuilder().clearReplicas().addAllReplicas(replicas);
    row.addAdoptedReplicaIds(replica.getReplicaId())
        .clearDamagedReplicaIds()
        .addAllDamagedReplicaIds(damagedIds)
        .clearLost()
        .clearUnreadable();
    updateLeases(row);
  }

  /**
   * Returns the failed replica for which the adopted one substitutes. There is none if the row
   * would then count two replicas on one node.
   */
  private Optional<Replica> findReplacedReplica(ExtentRow.Builder row) {
    List<Replica> replicas = ExtentRows.getPlacement(row).getReplicasList();
    if (replicas.stream()
        .anyMatch(each -> each.getNodeId() == replica.getNodeId() && !isDamaged(row, each))) {
      return Optional.empty();
    }
    return replicas.stream()
        .filter(each -> each.getCodeIndex() == replica.getCodeIndex())
        .filter(
            each ->
                isDamaged(row, each)
                    || offer.getUnavailableReplicaIdsList().contains(each.getReplicaId()))
        .min(Comparator.comparing(each -> each.getNodeId() != replica.getNodeId()));
  }

  private static boolean isDamaged(ExtentRow.Builder row, Replica replica) {
    return row.getDamagedReplicaIdsList().contains(replica.getReplicaId());
  }

  /** A copy home goes on, as beside a repair. A repair is planned again, for the new placement. */
  private static void updateLeases(ExtentRow.Builder row) {
    if (row.getLease().getTargetRegion().equals(ExtentRows.getRegion(row))) {
      row.clearLease();
    } else if (row.hasLease()) {
      row.getLeaseBuilder().setRepairCount(row.getLease().getRepairCount() + 1);
    }
    if (row.hasDisplacedLease()) {
      row.getDisplacedLeaseBuilder().setRepairCount(row.getDisplacedLease().getRepairCount() + 1);
    }
  }
}

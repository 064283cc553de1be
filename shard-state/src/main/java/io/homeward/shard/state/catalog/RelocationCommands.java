package io.homeward.shard.state.catalog;

import io.homeward.protocol.extents.AdvanceStream;
import io.homeward.protocol.extents.CompleteTask;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.GrantLease;
import io.homeward.protocol.extents.LeaseRef;
import io.homeward.protocol.extents.RestorePlacement;
import io.homeward.protocol.extents.TaskKind;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.api.ExtentRows;
import io.homeward.storage.Placements;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The commands that change where an extent is stored. Only a restore changes which bytes are live.
 */
final class RelocationCommands {
  private final CatalogTransaction transaction;

  RelocationCommands(CatalogTransaction transaction) {
    this.transaction = transaction;
  }

  /** Records the targets' replica ids, before anything is written to them. */
  void grantLease(GrantLease grant) {
    boolean isStream = grant.getLease().getKind() == TaskKind.TASK_KIND_STREAM;
    boolean needsOpenExtent =
        isStream || grant.getLease().getKind() == TaskKind.TASK_KIND_COPY_PREFIX;
    updateIf(
        grant.getExtentId(),
        row ->
            row.getLocation().getEpoch() == grant.getEpoch()
                && !row.hasLease()
                && (!row.hasDisplacedLease()
                    || grant.getLease().getKind() == TaskKind.TASK_KIND_REBUILD)
                && !(grant.getLease().getRepairsHomePrefix() && row.hasDisplacedLease())
                && !(isStream && row.getLocation().hasHomePrefix())
                && (needsOpenExtent ? !row.getSealed() : ExtentRows.hasLiveBytes(row)),
        row -> {
          TaskLease.Builder lease = grant.getLease().toBuilder();
          lease
              .setLeaseId(transaction.getIds().allocateNumber())
              .setCutoffMillis(transaction.getNowMillis());
          for (Replica.Builder target : lease.getTargetsBuilderList()) {
            target.setReplicaId(transaction.getIds().allocateNumber());
          }
          row.setLease(lease);
        });
  }

  /** Ends the lease, which retires its targets. */
  void revokeLease(LeaseRef lease) {
    updateIfLeased(lease, (_, _) -> true, RelocationCommands::endLease);
  }

  private static void endLease(ExtentRow.Builder row, TaskLease lease) {
    if (lease.equals(row.getLease())) {
      row.clearLease();
    } else {
      row.clearDisplacedLease();
    }
  }

  /** Lets repairs run beside a copy home. The copy's swap ends a repair that is still running. */
  void displaceLease(LeaseRef lease) {
    updateIf(
        lease.getExtentId(),
        row ->
            holdsLease(row, lease)
                && row.getSealed()
                && !row.getLease().getTargetRegion().equals(ExtentRows.getRegion(row)),
        row -> row.setDisplacedLease(row.getLease()).clearLease());
  }

  /** Extends the home prefix by whole stripes. It outlasts the lease, until the extent is home. */
  void advanceStream(AdvanceStream advance) {
    updateIfLeased(
        advance.getLease(),
        (_, lease) ->
            lease.getKind() == TaskKind.TASK_KIND_STREAM
                && advance.getLength() % Placements.getStripeSize(lease.getLayout()) == 0,
        (row, lease) -> {
          if (advance.getLength() > Placements.getHomePrefixLength(row.getLocation())) {
            HomePrefixes.extendPrefix(row, lease, advance.getLength());
          }
        });
  }

  /** Swaps the placement, by compare-and-set on the lease and the epoch. */
  void completeTask(CompleteTask complete) {
    updateIfLeased(
        complete.getLease(),
        (row, lease) ->
            ExtentRows.getSourceEpoch(row, lease) == complete.getEpoch()
                && isCompleteCopy(row, lease, complete),
        (row, lease) -> swapPlacement(row, lease, complete));
  }

  private boolean isCompleteCopy(ExtentRow row, TaskLease lease, CompleteTask complete) {
    return switch (lease.getKind()) {
      case TASK_KIND_REWRITE ->
          complete.getPacking().getPackedLength()
              == Placements.sumLengths(transaction.getReader().listRewrittenRanges(row, lease));
      case TASK_KIND_REBUILD -> lease.getTargetsCount() >= lease.getReplacedReplicaIdsCount();
      case TASK_KIND_STREAM ->
          row.getSealed() && complete.getPacking().getPackedLength() >= row.getLength();
      case TASK_KIND_COPY_PREFIX -> complete.getPrefixLength() > 0;
      case TASK_KIND_UNSPECIFIED, UNRECOGNIZED -> false;
    };
  }

  private void swapPlacement(ExtentRow.Builder row, TaskLease lease, CompleteTask complete) {
    if (lease.getKind() == TaskKind.TASK_KIND_STREAM) {
      HomePrefixes.extendPrefix(row, lease, row.getLength());
      HomePrefixes.promotePrefix(transaction, row);
      return;
    }
    if (lease.getRepairsHomePrefix()) {
      Placement previous = row.getLocation().getHomePrefix().getPlacement();
      HomePrefixes.replacePlacement(row.clearLease(), addTargets(previous, lease, complete));
      return;
    }
    ExtentLocation.Builder location = row.clearLease().clearUnreadable().getLocationBuilder();
    location.setEpoch(location.getEpoch() + 1);
    if (lease.getKind() == TaskKind.TASK_KIND_REWRITE) {
      location
          .clearHomePrefix()
          .setRegion(lease.getTargetRegion())
          .setPlacement(ExtentRows.createTargetPlacement(lease).setPacking(complete.getPacking()));
      row.clearNeedsCoding().clearDisplacedLease().clearAdoptedReplicaIds();
      new ReleasedSet(transaction, row).markErased(lease.getCutoffMillis());
    } else {
      location.setPlacement(addTargets(location.getPlacement(), lease, complete));
      if (row.hasDisplacedLease()) {
        row.getDisplacedLeaseBuilder().setRepairCount(row.getDisplacedLease().getRepairCount() + 1);
      }
    }
    List<Long> damagedIds = retainPlaced(row, row.getDamagedReplicaIdsList());
    List<Long> evictedIds = retainPlaced(row, row.getEvictedReplicaIdsList());
    row.clearDamagedReplicaIds().addAllDamagedReplicaIds(damagedIds);
    row.clearEvictedReplicaIds().addAllEvictedReplicaIds(evictedIds);
  }

  private static Placement addTargets(Placement previous, TaskLease lease, CompleteTask complete) {
    Placement.Builder placement = previous.toBuilder().clearReplicas();
    previous.getReplicasList().stream()
        .filter(replica -> !lease.getReplacedReplicaIdsList().contains(replica.getReplicaId()))
        .forEach(placement::addReplicas);
    for (Replica target : lease.getTargetsList()) {
      placement.addReplicas(
          lease.getKind() == TaskKind.TASK_KIND_COPY_PREFIX
              ? target.toBuilder().setPrefixLength(complete.getPrefixLength()).build()
              : target);
    }
    return placement.build();
  }

  /** Repeats a lost swap. The ranges that its placement omits were released by lost commits. */
  void restorePlacement(RestorePlacement restore) {
    ExtentLocation location = restore.getRecord().getLocation();
    List<ByteRange> ranges =
        restore.getRecord().getRangesCount() > 0
            ? restore.getRecord().getRangesList()
            : location.getPlacement().getPacking().getRangesList();
    updateIf(
        location.getExtentId(),
        row -> row.getSealed() && row.getLocation().getEpoch() == restore.getEpoch(),
        row -> {
          long epoch = Math.max(restore.getEpoch(), location.getEpoch()) + 1;
          row.setLocation(location.toBuilder().setEpoch(epoch))
              .clearLease()
              .clearDisplacedLease()
              .clearLost()
              .clearUnreadable()
              .clearEvictedReplicaIds()
              .clearDamagedReplicaIds()
              .addAllDamagedReplicaIds(restore.getDamagedReplicaIdsList());
          row.setNeedsCoding(transaction.needsCoding(row));
          if (!ranges.isEmpty()) {
            releaseOmittedRanges(row, ranges);
          }
        });
  }

  private void releaseOmittedRanges(ExtentRow.Builder row, List<ByteRange> storedRanges) {
    var released = new ReleasedSet(transaction, row);
    long offset = 0;
    for (ByteRange stored : storedRanges) {
      released.add(offset, stored.getOffset(), transaction.getNowMillis());
      offset = Placements.getEndOffset(stored);
    }
    long endOffset = row.getLostOffset() > 0 ? row.getLostOffset() : row.getLength();
    released.add(offset, endOffset, transaction.getNowMillis());
  }

  /** A damaged replica stays in the placement until its replacement is swapped in. */
  void markDamaged(List<ReplicaKey> keys) {
    for (ReplicaKey key : keys) {
      transaction.updateExtent(
          key.getExtentId(),
          row -> {
            if (isPlaced(row, key.getReplicaId())
                && !row.getDamagedReplicaIdsList().contains(key.getReplicaId())) {
              row.addDamagedReplicaIds(key.getReplicaId());
            }
            if (transaction.hasFeatureVersion3()) {
              HomePrefixes.markDamaged(row, key.getReplicaId());
            }
          });
    }
  }

  void markEvicted(List<ReplicaKey> keys) {
    for (ReplicaKey key : keys) {
      transaction.updateExtent(
          key.getExtentId(),
          row -> {
            if (isPlaced(row, key.getReplicaId()) && row.getEvictedReplicaIdsCount() == 0) {
              row.addEvictedReplicaIds(key.getReplicaId());
            }
          });
    }
  }

  /**
   * Ends the extent's tasks. The row stays, so that its objects fail instead of vanishing. With a
   * home prefix, only the bytes after it are lost.
   */
  void markLost(ExtentLocation location) {
    updateIf(
        location.getExtentId(),
        row -> row.getSealed() && row.getLocation().getEpoch() == location.getEpoch(),
        row -> {
          if (row.getLocation().hasHomePrefix()) {
            HomePrefixes.promotePrefix(transaction, row);
          } else {
            row.setLost(true).clearLease().clearDisplacedLease();
          }
        });
  }

  /** Ends the lease of a failed repair, and reports the extent as lost until a repair succeeds. */
  void markUnreadable(LeaseRef lease) {
    updateIf(
        lease.getExtentId(),
        row -> holdsLease(row, lease) && row.getSealed(),
        row -> row.setUnreadable(true).clearLease());
  }

  private void updateIf(
      long extentId, Predicate<ExtentRow> precondition, Consumer<ExtentRow.Builder> change) {
    Optional<ExtentRow> row = transaction.getReader().findExtent(extentId);
    if (row.filter(precondition).isPresent()) {
      transaction.updateExtent(extentId, change);
    } else {
      transaction.reject();
    }
  }

  /** Like {@link #updateIf}, for the holder of the row's lease or of its displaced lease. */
  private void updateIfLeased(
      LeaseRef reference,
      BiPredicate<ExtentRow, TaskLease> precondition,
      BiConsumer<ExtentRow.Builder, TaskLease> change) {
    transaction
        .getReader()
        .findExtent(reference.getExtentId())
        .flatMap(
            row ->
                ExtentRows.findLease(row, reference.getLeaseId())
                    .filter(lease -> precondition.test(row, lease)))
        .ifPresentOrElse(
            lease ->
                transaction.updateExtent(reference.getExtentId(), row -> change.accept(row, lease)),
            transaction::reject);
  }

  private static boolean holdsLease(ExtentRow row, LeaseRef lease) {
    return row.hasLease() && row.getLease().getLeaseId() == lease.getLeaseId();
  }

  private static List<Long> retainPlaced(ExtentRow.Builder row, List<Long> replicaIds) {
    return replicaIds.stream().filter(replicaId -> isPlaced(row, replicaId)).toList();
  }

  static boolean isPlaced(ExtentRow.Builder row, long replicaId) {
    return ExtentRows.getPlacement(row).getReplicasList().stream()
        .anyMatch(replica -> replica.getReplicaId() == replicaId);
  }
}

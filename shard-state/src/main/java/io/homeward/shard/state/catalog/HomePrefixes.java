package io.homeward.shard.state.catalog;

import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Packing;
import io.homeward.protocol.storage.Placement;
import io.homeward.shard.api.ExtentRows;
import io.homeward.storage.ByteRanges;
import io.homeward.storage.Placements;
import java.util.List;

/** The changes to the copy of an extent's first bytes that a stream writes at home. */
final class HomePrefixes {
  private HomePrefixes() {}

  /** Records that the targets of {@code lease} have synced {@code length} bytes. */
  static void extendPrefix(ExtentRow.Builder row, TaskLease lease, long length) {
    ExtentLocation prefix =
        row.getLocation().toBuilder()
            .clearHomePrefix()
            .setRegion(lease.getTargetRegion())
            .setPlacement(
                ExtentRows.createTargetPlacement(lease)
                    .setPacking(
                        Packing.newBuilder()
                            .setPackedLength(length)
                            .addRanges(Placements.createRange(0, length))))
            .build();
    row.getLocationBuilder().setHomePrefix(prefix);
  }

  /** Swaps in the repaired {@code placement} of the prefix. */
  static void replacePlacement(ExtentRow.Builder row, Placement placement) {
    long epoch = row.getLocation().getEpoch() + 1;
    row.getLocationBuilder()
        .setEpoch(epoch)
        .getHomePrefixBuilder()
        .setEpoch(epoch)
        .setPlacement(placement);
  }

  /** Has no effect unless {@code replicaId} belongs to the prefix. */
  static void markDamaged(ExtentRow.Builder row, long replicaId) {
    if (ExtentRows.isInHomePrefix(row, replicaId)
        && !row.getDamagedPrefixReplicaIdsList().contains(replicaId)) {
      row.addDamagedPrefixReplicaIds(replicaId);
    }
  }

  /** Removes the damaged ids of replicas that have left the prefix. */
  static void pruneDamagedIds(ExtentRow.Builder row) {
    List<Long> damagedIds = List.copyOf(row.getDamagedPrefixReplicaIdsList());
    row.clearDamagedPrefixReplicaIds();
    damagedIds.forEach(replicaId -> markDamaged(row, replicaId));
  }

  /** Makes the prefix the placement of a sealed extent, which retires the nearby replicas. */
  static void promotePrefix(CatalogTransaction transaction, ExtentRow.Builder row) {
    ExtentLocation location = row.getLocation();
    row.setLocation(location.getHomePrefix().toBuilder().setEpoch(location.getEpoch() + 1))
        .clearLease()
        .clearDisplacedLease()
        .clearUnreadable()
        .clearAdoptedReplicaIds()
        .clearDamagedReplicaIds()
        .addAllDamagedReplicaIds(row.getDamagedPrefixReplicaIdsList())
        .clearEvictedReplicaIds();
    row.setNeedsCoding(transaction.needsCoding(row));
    long prefixLength = Placements.getHomePrefixLength(location);
    if (prefixLength < row.getLength()) {
      row.setLostOffset(prefixLength);
    }
  }

  /** Recounts the released bytes after the prefix. */
  static void countReleasedTailBytes(CatalogReader reader, ExtentRow.Builder row) {
    if (!row.getLocation().hasHomePrefix()) {
      row.clearReleasedTailBytes();
      return;
    }
    long prefixLength = Placements.getHomePrefixLength(row.getLocation());
    row.setReleasedTailBytes(
        row.getReleasedBytes() == 0
            ? 0
            : reader
                .listReleasedRanges(ExtentRows.getId(row), prefixLength, Long.MAX_VALUE)
                .stream()
                .mapToLong(range -> Math.min(range.getLength(), range.endOffset() - prefixLength))
                .sum());
  }

  /** Recounts the live bytes that a promoted prefix lacks. If it has no other, its tasks end. */
  static void countLostBytes(CatalogReader reader, ExtentRow.Builder row) {
    List<ByteRange> live =
        reader.listRetainedRanges(ExtentRows.getId(row), row.getLength(), Long.MAX_VALUE);
    row.setLostBytes(
        Placements.sumLengths(ByteRanges.clip(live, row.getLostOffset(), Long.MAX_VALUE)));
    if (row.getLostBytes() > 0 && row.getLostBytes() == ExtentRows.getLiveBytes(row)) {
      row.setLost(true).clearLease();
    }
  }
}

package io.homeward.shard.state.catalog;

import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ReleasedRangeRow;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.state.catalog.CatalogKeys.Table;
import io.homeward.shard.state.catalog.CatalogReader.ReleasedRange;
import io.homeward.storage.Placements;
import org.jspecify.annotations.Nullable;

/**
 * The grow-only set of an extent's released intervals, and its summary in the extent row.
 *
 * <p>Each interval keeps its own times, and intervals merge only after they have been erased. A
 * later release therefore never postpones the erasure of an earlier one.
 */
final class ReleasedSet {
  /** An extent is compacted early once one in this many of its stored bytes is released. */
  private static final int GARBAGE_RATIO_DIVISOR = 4;

  private final CatalogTransaction transaction;
  private final ExtentRow.Builder row;
  private final long extentId;

  ReleasedSet(CatalogTransaction transaction, ExtentRow.Builder row) {
    this.transaction = transaction;
    this.row = row;
    this.extentId = ExtentRows.getId(row);
  }

  /** Releases the part of {@code [offset, endOffset)} that is not released yet. */
  void add(long offset, long endOffset, long dropAfterMillis) {
    long clippedEnd = row.getSealed() ? Math.min(endOffset, row.getLength()) : endOffset;
    // Invariant: a release does not change the ranges that the running rewrite keeps.
    long dropAfter = Math.max(dropAfterMillis, getCutoffMillis() + 1);
    long position = offset;
    for (ReleasedRange released :
        transaction.getReader().listReleasedRanges(extentId, offset, clippedEnd)) {
      insert(position, released.row().getOffset(), dropAfter);
      position = released.endOffset();
    }
    insert(position, clippedEnd, dropAfter);
  }

  private void insert(long offset, long endOffset, long dropAfterMillis) {
    if (offset >= endOffset) {
      return;
    }
    ReleasedRangeRow range =
        ReleasedRangeRow.newBuilder()
            .setOffset(offset)
            .setDropAfterMillis(dropAfterMillis)
            .setEraseAtMillis(Math.max(dropAfterMillis, transaction.getEraseAtMillis()))
            .build();
    transaction.put(createKey(endOffset), range);
    row.setReleasedBytes(row.getReleasedBytes() + endOffset - offset);
    scheduleErasure(range);
    scheduleEarlyCompaction();
  }

  /**
   * Restarts the grace period of the stored ranges that overlap {@code fragment}. It never ends
   * after their erasure is due.
   */
  void extendGrace(Fragment fragment) {
    if (!Placements.belongsTo(fragment, row.getLocation())) {
      return;
    }
    long dropAfterMillis = 0;
    for (ReleasedRange range :
        transaction
            .getReader()
            .listReleasedRanges(
                extentId, fragment.getOffset(), Placements.getFragmentEnd(fragment))) {
      long extendedMillis =
          Math.min(transaction.getGraceEndMillis(), range.row().getEraseAtMillis());
      // Invariant: a range that is erased, or that the running rewrite omits, stays so.
      if (range.row().getDropAfterMillis() > getCutoffMillis()
          && extendedMillis > range.row().getDropAfterMillis()) {
        transaction.put(
            createKey(range.endOffset()),
            range.row().toBuilder().setDropAfterMillis(extendedMillis).build());
        dropAfterMillis = Math.max(dropAfterMillis, extendedMillis);
      }
    }
    row.setLastDropAfterMillis(Math.max(row.getLastDropAfterMillis(), dropAfterMillis));
    if (row.getCompactAtMillis() > 0 && row.getCompactAtMillis() < dropAfterMillis) {
      // An earlier compaction would have to copy these ranges.
      row.setCompactAtMillis(
          Math.max(row.getCompactAtMillis(), Math.min(dropAfterMillis, getFirstEraseAtMillis())));
    }
  }

  /** The replicas that a writer left may also hold a discarded tail. */
  private long getFirstEraseAtMillis() {
    long tailEraseAtMillis =
        ExtentRows.getPlacement(row).hasPacking()
            ? Long.MAX_VALUE
            : transaction.getEraseAtMillis(row.getSealedAtMillis());
    return transaction.getReader().listReleasedRanges(extentId).stream()
        .map(ReleasedRange::row)
        .filter(range -> range.getDropAfterMillis() > 0)
        .mapToLong(ReleasedRangeRow::getEraseAtMillis)
        .reduce(tailEraseAtMillis, Math::min);
  }

  /** Returns the end of the last range whose grace period has not ended, or 0. */
  long getReadableEndOffset() {
    return transaction.getReader().listReleasedRanges(extentId).stream()
        .filter(range -> range.row().getDropAfterMillis() > transaction.getNowMillis())
        .mapToLong(ReleasedRange::endOffset)
        .max()
        .orElse(0);
  }

  /** Cuts the set off at the length of the extent, which has just been sealed. */
  void clipToLength() {
    long length = row.getLength();
    for (ReleasedRange range :
        transaction.getReader().listReleasedRanges(extentId, length, Long.MAX_VALUE)) {
      transaction.delete(createKey(range.endOffset()));
      if (range.row().getOffset() < length) {
        transaction.put(createKey(length), range.row());
      }
    }
    // Readers of a cut-off range may still be running, so its grace period is kept.
    long lastDropAfterMillis = row.getLastDropAfterMillis();
    recomputeSummary();
    row.setLastDropAfterMillis(lastDropAfterMillis);
  }

  /** Records that the new placement omits the ranges whose grace ended by {@code cutoffMillis}. */
  void markErased(long cutoffMillis) {
    @Nullable ReleasedRange previous = null;
    for (ReleasedRange range : transaction.getReader().listReleasedRanges(extentId)) {
      if (range.row().getDropAfterMillis() <= cutoffMillis) {
        long offset = range.row().getOffset();
        if (previous != null && previous.endOffset() == offset) {
          transaction.delete(createKey(previous.endOffset()));
          offset = previous.row().getOffset();
        }
        ReleasedRangeRow erased = ReleasedRangeRow.newBuilder().setOffset(offset).build();
        if (!erased.equals(range.row())) {
          transaction.put(createKey(range.endOffset()), erased);
        }
        previous = new ReleasedRange(range.endOffset(), erased);
      }
    }
    recomputeSummary();
  }

  /**
   * Moves every time forward to where the settings in force would have put it, but none back. It
   * schedules the erasure of ciphertext too.
   */
  void advanceErasure() {
    long maxDropAfterMillis = transaction.getGraceEndMillis();
    boolean hasStoredRange = false;
    for (ReleasedRange range : transaction.getReader().listReleasedRanges(extentId)) {
      if (range.row().getDropAfterMillis() > 0) {
        ReleasedRangeRow advanced = advanceRange(range.row());
        if (!advanced.equals(range.row())) {
          transaction.put(createKey(range.endOffset()), advanced);
        }
        scheduleCompaction(advanced.getEraseAtMillis());
        maxDropAfterMillis = Math.max(maxDropAfterMillis, advanced.getDropAfterMillis());
        hasStoredRange = true;
      }
    }
    row.setLastDropAfterMillis(Math.min(row.getLastDropAfterMillis(), maxDropAfterMillis));
    if (hasStoredRange) {
      scheduleEarlyCompaction();
    } else if (row.getCompactAtMillis() > 0) {
      scheduleCompaction(transaction.getEraseAtMillis(row.getSealedAtMillis()));
    }
  }

  private ReleasedRangeRow advanceRange(ReleasedRangeRow range) {
    long nowMillis = transaction.getNowMillis();
    // No row records the time of a release. If the grace period was longer then, this is too late
    // by the difference at most.
    long releasedAtMillis =
        Math.min(nowMillis, range.getDropAfterMillis() - transaction.getGracePeriodMillis());
    long dueMillis =
        Math.max(
            releasedAtMillis + transaction.getGracePeriodMillis(),
            transaction.getEraseAtMillis(releasedAtMillis));
    // Invariant: the ranges that a running rewrite keeps do not change, so no grace period is made
    // to end at or before the cutoff of a lease.
    long dropAfterMillis =
        Math.min(range.getDropAfterMillis(), Math.max(dueMillis, getCutoffMillis() + 1));
    return range.toBuilder()
        .setDropAfterMillis(dropAfterMillis)
        .setEraseAtMillis(Math.max(dropAfterMillis, Math.min(range.getEraseAtMillis(), dueMillis)))
        .build();
  }

  private long getCutoffMillis() {
    return Math.max(row.getLease().getCutoffMillis(), row.getDisplacedLease().getCutoffMillis());
  }

  /** Schedules the rewrite of a tail that a storage node has found, and no seal has reported. */
  void scheduleReportedTailErasure() {
    if (transaction.isHome(row) && ExtentRows.mayHaveUnscheduledTail(row.build())) {
      scheduleCompaction(transaction.getEraseAtMillis(row.getSealedAtMillis()));
    }
  }

  void deleteAll() {
    for (ReleasedRange range : transaction.getReader().listReleasedRanges(extentId)) {
      transaction.delete(createKey(range.endOffset()));
    }
  }

  private void recomputeSummary() {
    row.clearReleasedBytes().clearLastDropAfterMillis().clearCompactAtMillis();
    for (ReleasedRange range : transaction.getReader().listReleasedRanges(extentId)) {
      row.setReleasedBytes(row.getReleasedBytes() + range.getLength());
      if (range.row().getDropAfterMillis() > 0) {
        scheduleErasure(range.row());
      }
    }
    scheduleEarlyCompaction();
  }

  private void scheduleErasure(ReleasedRangeRow range) {
    row.setLastDropAfterMillis(Math.max(row.getLastDropAfterMillis(), range.getDropAfterMillis()));
    // Ciphertext is erased with its secret.
    if (!row.getIsEncrypted()) {
      scheduleCompaction(range.getEraseAtMillis());
    }
  }

  /** Schedules the rewrite that removes {@code tailBytes} stored past the sealed length. */
  void scheduleTailErasure(long tailBytes) {
    scheduleCompaction(
        exceedsGarbageRatio(tailBytes)
            ? Math.max(transaction.getNowMillis(), row.getLastDropAfterMillis())
            : transaction.getEraseAtMillis());
  }

  private void scheduleEarlyCompaction() {
    if (exceedsGarbageRatio(0)) {
      scheduleCompaction(row.getLastDropAfterMillis());
    }
  }

  private boolean exceedsGarbageRatio(long tailBytes) {
    long storedBytes = ExtentRows.getStoredBytes(row) + tailBytes;
    long garbageBytes = storedBytes - ExtentRows.getLiveBytes(row);
    return row.getSealed()
        && garbageBytes > 0
        && garbageBytes >= storedBytes / GARBAGE_RATIO_DIVISOR;
  }

  /** Moves the next compaction to {@code dueMillis}, unless it is due earlier. */
  void scheduleCompaction(long dueMillis) {
    if (row.getCompactAtMillis() == 0 || dueMillis < row.getCompactAtMillis()) {
      row.setCompactAtMillis(dueMillis);
    }
  }

  private byte[] createKey(long endOffset) {
    return CatalogKeys.create(Table.RELEASED, extentId, endOffset);
  }
}

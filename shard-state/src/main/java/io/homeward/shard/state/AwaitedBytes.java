package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.AwaitedPage;
import io.homeward.protocol.index.AwaitedPageRequest;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.index.AwaitedTotals;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.storage.Fragment;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The queue of a standby's bytes that are still only in the source's extents, oldest first. A row
 * exists exactly while an object row or a segment row has its number as {@code awaited_number}.
 */
final class AwaitedBytes {
  private static final int MAX_FRAGMENTS_PER_PAGE = 8192;

  private AwaitedBytes() {}

  static void addRow(KeyValueBatch batch, long bucketId, AwaitedRow row) {
    batch.put(createRowKey(bucketId, row.getNumber()), row.toByteArray());
    AwaitedTotals.Builder totals = readTotals(batch, bucketId).toBuilder();
    if (totals.getRowCount() == 0) {
      totals.setFirstNumber(row.getNumber()).setFirstQueuedMillis(row.getQueuedMillis());
    }
    totals
        .setRowCount(totals.getRowCount() + 1)
        .setByteCount(totals.getByteCount() + getLength(row));
    batch.put(createTotalsKey(bucketId), totals.build().toByteArray());
  }

  /** Does nothing if {@code number} is 0. */
  static void deleteRow(KeyValueBatch batch, long bucketId, long number) {
    AwaitedRow row = findRow(batch, bucketId, number);
    if (row != null) {
      deleteRow(batch, bucketId, row);
    }
  }

  static void deleteRow(KeyValueBatch batch, long bucketId, AwaitedRow row) {
    long number = row.getNumber();
    batch.delete(createRowKey(bucketId, number));
    AwaitedTotals.Builder totals = readTotals(batch, bucketId).toBuilder();
    if (totals.getRowCount() == 1) {
      batch.delete(createTotalsKey(bucketId));
      return;
    }
    if (totals.getFirstNumber() == number) {
      try (var cursor = openCursor(batch, bucketId, number + 1)) {
        AwaitedRow first = Rows.parseRow(AwaitedRow.parser(), cursor.getValue());
        totals.setFirstNumber(first.getNumber()).setFirstQueuedMillis(first.getQueuedMillis());
      }
    }
    totals
        .setRowCount(totals.getRowCount() - 1)
        .setByteCount(totals.getByteCount() - getLength(row));
    batch.put(createTotalsKey(bucketId), totals.build().toByteArray());
  }

  static @Nullable AwaitedRow findRow(KeyValueReader store, long bucketId, long number) {
    return number == 0
        ? null
        : Rows.findRow(store, AwaitedRow.parser(), createRowKey(bucketId, number));
  }

  /** Returns none if {@code number} is 0. */
  static List<Fragment> readFragments(KeyValueReader store, long bucketId, long number) {
    AwaitedRow row = findRow(store, bucketId, number);
    return row == null ? List.of() : row.getFragmentsList();
  }

  static AwaitedTotals readTotals(KeyValueReader store, long bucketId) {
    return Objects.requireNonNullElse(
        Rows.findRow(store, AwaitedTotals.parser(), createTotalsKey(bucketId)),
        AwaitedTotals.getDefaultInstance());
  }

  static AwaitedPage readPage(KeyValueReader store, long bucketId, AwaitedPageRequest request) {
    AwaitedTotals totals = readTotals(store, bucketId);
    var page = AwaitedPage.newBuilder().setTotals(totals);
    if (totals.getRowCount() == 0) {
      return page.build();
    }
    // Starting at the first row, the cursor skips the tombstones of earlier ones.
    try (var cursor =
        openCursor(
            store, bucketId, Math.max(totals.getFirstNumber(), request.getAfterNumber() + 1))) {
      int fragmentCount = 0;
      for (;
          cursor.isValid()
              && page.getRowsCount() < request.getMaxRowCount()
              && fragmentCount < MAX_FRAGMENTS_PER_PAGE;
          cursor.next()) {
        AwaitedRow row = Rows.parseRow(AwaitedRow.parser(), cursor.getValue());
        page.addRows(request.getDescribesVersions() ? describeVersion(store, bucketId, row) : row);
        fragmentCount += row.getFragmentsCount();
      }
      return page.setHasMore(cursor.isValid()).build();
    }
  }

  static long getLength(AwaitedRow row) {
    return row.getFragmentsList().stream().mapToLong(Fragment::getLength).sum();
  }

  private static AwaitedRow describeVersion(
      KeyValueReader store, long bucketId, AwaitedRow awaited) {
    KeyRows key = KeyRows.read(store, bucketId, awaited.getKey());
    ObjectRow row = Objects.requireNonNull(key.findByNumber(awaited.getVersion()));
    return awaited.toBuilder()
        .setHasVersionId(row.getInfo().getHasVersionId())
        .setIsNoncurrent(!key.isNewest(row))
        .build();
  }

  private static KeyValueCursor openCursor(KeyValueReader store, long bucketId, long startNumber) {
    return Rows.openPrefixCursor(
        store, RowKeys.createKey(RowKeys.AWAITED, bucketId), createRowKey(bucketId, startNumber));
  }

  private static byte[] createRowKey(long bucketId, long number) {
    return RowKeys.createKey(RowKeys.AWAITED, bucketId, number);
  }

  private static byte[] createTotalsKey(long bucketId) {
    return RowKeys.createKey(RowKeys.AWAITED_TOTALS, bucketId);
  }
}

package io.homeward.shard.state.catalog;

import com.google.common.collect.Sets;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.UsageRow;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.state.catalog.CatalogKeys.Table;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The task, index entries and counter contributions that are a function of one extent row. They are
 * rewritten in the same step as the row, so none of them can be lost or outlive it.
 */
final class DerivedRows {
  private static final byte[] EMPTY_VALUE = new byte[0];

  private final Set<byte[]> indexKeys = new TreeSet<>(Arrays::compareUnsigned);
  private final Map<byte[], UsageRow> counters = new TreeMap<>(Arrays::compareUnsigned);

  /** A null {@code row} is one that does not exist. */
  DerivedRows(@Nullable ExtentRow row, String homeRegion) {
    if (row == null) {
      return;
    }
    long extentId = ExtentRows.getId(row);
    if (row.getSessionId() != 0) {
      indexKeys.add(CatalogKeys.create(Table.UNSETTLED, row.getSessionId(), extentId));
    }
    ExtentRows.findTaskDueMillis(row, homeRegion)
        .ifPresent(dueMillis -> indexKeys.add(CatalogKeys.create(Table.TASK, dueMillis, extentId)));
    for (Replica replica : ExtentRows.listReferencedReplicas(row)) {
      indexKeys.add(
          CatalogKeys.create(
              Table.REFERENCE, replica.getNodeId(), extentId, replica.getReplicaId()));
      addUsage(
          CatalogKeys.create(Table.NODE_USAGE, replica.getNodeId()),
          1,
          ExtentRows.getReplicaLength(row));
    }
    String region = ExtentRows.getRegion(row);
    if (ExtentRows.hasReadableBytes(row) && !region.equals(homeRegion)) {
      indexKeys.add(CatalogKeys.create(Table.PENDING, region, row.getSealedAtMillis(), extentId));
      addUsage(
          CatalogKeys.create(Table.REGION_USAGE, region),
          1,
          ExtentRows.getPendingBytes(row, row.getLength()));
    }
    for (ExtentFlag flag : ExtentFlag.values()) {
      if (flag.isSet(row)) {
        indexKeys.add(CatalogKeys.create(Table.FLAGGED, flag.ordinal(), extentId));
        addUsage(CatalogKeys.create(Table.FLAG_COUNT, flag.ordinal()), 1, 0);
      }
    }
  }

  /** Writes the difference from {@code previous} to these rows. */
  void writeChanges(KeyValueBatch batch, DerivedRows previous) {
    Sets.difference(previous.indexKeys, indexKeys).forEach(batch::delete);
    Sets.difference(indexKeys, previous.indexKeys).forEach(key -> batch.put(key, EMPTY_VALUE));
    Map<byte[], UsageRow> deltas = new TreeMap<>(Arrays::compareUnsigned);
    deltas.putAll(counters);
    previous.counters.forEach(
        (key, usage) ->
            deltas.merge(key, createUsage(-usage.getCount(), -usage.getBytes()), DerivedRows::sum));
    deltas.forEach((key, delta) -> applyDelta(batch, key, delta));
  }

  private static void applyDelta(KeyValueBatch batch, byte[] key, UsageRow delta) {
    if (delta.getCount() == 0 && delta.getBytes() == 0) {
      return;
    }
    UsageRow total = sum(new CatalogReader(batch).getUsage(key), delta);
    if (total.getCount() == 0) {
      batch.delete(key);
    } else {
      batch.put(key, total.toByteArray());
    }
  }

  private void addUsage(byte[] key, long count, long bytes) {
    counters.merge(key, createUsage(count, bytes), DerivedRows::sum);
  }

  private static UsageRow sum(UsageRow left, UsageRow right) {
    return createUsage(left.getCount() + right.getCount(), left.getBytes() + right.getBytes());
  }

  private static UsageRow createUsage(long count, long bytes) {
    return UsageRow.newBuilder().setCount(count).setBytes(bytes).build();
  }
}

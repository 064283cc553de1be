package io.homeward.index.shard;

import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.extents.SessionIds;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.ResultRow;
import io.homeward.protocol.index.Write;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows with the result of the latest write in each request slot. Every write checks its slot,
 * so the identities of those writes are also held in memory.
 */
final class WriteResults {
  private static final int MAX_CACHED_SLOT_COUNT = 1 << 16;

  private static final class WriteId {
    int incarnation;
    long sequence;
  }

  private final Map<Long, WriteId> lastWritesBySlot = new HashMap<>();

  void clearCache() {
    lastWritesBySlot.clear();
  }

  /** Returns the slot's row if that belongs to {@code write} or to a later one. */
  @Nullable ResultRow findRowNotBefore(KeyValueBatch batch, Write write) {
    WriteId last = lastWritesBySlot.get(getCacheKey(write));
    if (last != null && compareWrite(write, last.incarnation, last.sequence) > 0) {
      return null;
    }
    ResultRow row = Rows.findRow(batch, ResultRow.parser(), createRowKey(write));
    return row == null || compareWrite(write, row.getIncarnation(), row.getSequence()) > 0
        ? null
        : row;
  }

  void putResult(KeyValueBatch batch, Write write, CommandResult result) {
    if (lastWritesBySlot.size() >= MAX_CACHED_SLOT_COUNT) {
      clearCache();
    }
    WriteId last = lastWritesBySlot.computeIfAbsent(getCacheKey(write), _ -> new WriteId());
    last.incarnation = SessionIds.getIncarnation(write.getSessionId());
    last.sequence = write.getSequence();
    var row = ResultRow.newBuilder().setIncarnation(last.incarnation).setSequence(last.sequence);
    batch.put(createRowKey(write), row.setResult(result).build().toByteArray());
  }

  /** Returns a positive number if {@code write} is later than the other write of its slot. */
  static int compareWrite(Write write, int otherIncarnation, long otherSequence) {
    int incarnation = SessionIds.getIncarnation(write.getSessionId());
    return incarnation != otherIncarnation
        ? Integer.compare(incarnation, otherIncarnation)
        : Long.compare(write.getSequence(), otherSequence);
  }

  private static long getSlot(Write write) {
    return (long) SessionIds.getSlot(write.getSessionId()) << Integer.SIZE | write.getRequestSlot();
  }

  /** Permutes the slots, because {@link Long#hashCode} would fold their two small halves. */
  private static long getCacheKey(Write write) {
    return getSlot(write) * 0x9E3779B97F4A7C15L;
  }

  private static byte[] createRowKey(Write write) {
    return RowKeys.createKey(RowKeys.RESULT, getSlot(write));
  }
}

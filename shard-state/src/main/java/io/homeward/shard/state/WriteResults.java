package io.homeward.shard.state;

import com.google.common.primitives.Longs;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.ResultRow;
import io.homeward.protocol.index.Write;
import io.homeward.shard.api.SessionIds;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows with the result of the latest write in each request slot. Every write checks its slot,
 * so the identities of those writes are also held in memory.
 */
final class WriteResults {
  /** No client uses more. */
  private static final int MAX_CACHED_SLOT_COUNT = 16_384;

  /** The latest sequence in each request slot of one session, or 0 if it is not known. */
  private static final class SessionSlots {
    final int sessionEpoch;
    long[] sequences = new long[0];

    SessionSlots(int sessionEpoch) {
      this.sessionEpoch = sessionEpoch;
    }
  }

  private final Map<Integer, SessionSlots> sessionsByGatewaySlot = new HashMap<>();

  void clearCache() {
    sessionsByGatewaySlot.clear();
  }

  /** Returns the slot's row if that belongs to {@code write} or to a later one. */
  @Nullable ResultRow findRowNotBefore(KeyValueBatch batch, Write write) {
    SessionSlots session = getSession(write);
    int slot = write.getRequestSlot();
    long lastSequence = slot >= 0 && slot < session.sequences.length ? session.sequences[slot] : 0;
    if (lastSequence > 0 && write.getSequence() > lastSequence) {
      return null;
    }
    return readRowNotBefore(batch, write);
  }

  /** Like {@link #findRowNotBefore}, without the cache. */
  static @Nullable ResultRow readRowNotBefore(KeyValueReader store, Write write) {
    ResultRow row = Rows.findRow(store, ResultRow.parser(), createRowKey(write));
    return row == null || compareWrite(write, row.getSessionEpoch(), row.getSequence()) > 0
        ? null
        : row;
  }

  void putResult(KeyValueBatch batch, Write write, CommandResult result) {
    SessionSlots session = getSession(write);
    int slot = write.getRequestSlot();
    if (slot >= 0 && slot < MAX_CACHED_SLOT_COUNT) {
      session.sequences = Longs.ensureCapacity(session.sequences, slot + 1, slot / 2);
      session.sequences[slot] = write.getSequence();
    }
    var row =
        ResultRow.newBuilder()
            .setSessionEpoch(session.sessionEpoch)
            .setSequence(write.getSequence());
    batch.put(createRowKey(write), row.setResult(result).build().toByteArray());
  }

  /** Returns a positive number if {@code write} is later than the other write of its slot. */
  static int compareWrite(Write write, int otherSessionEpoch, long otherSequence) {
    int sessionEpoch = SessionIds.getSessionEpoch(write.getSessionId());
    return sessionEpoch != otherSessionEpoch
        ? Integer.compare(sessionEpoch, otherSessionEpoch)
        : Long.compare(write.getSequence(), otherSequence);
  }

  private static long getSlot(Write write) {
    return (long) SessionIds.getSlot(write.getSessionId()) << Integer.SIZE | write.getRequestSlot();
  }

  /** The sessions of a gateway slot share their rows, so one session evicts another. */
  private SessionSlots getSession(Write write) {
    int sessionEpoch = SessionIds.getSessionEpoch(write.getSessionId());
    return sessionsByGatewaySlot.compute(
        SessionIds.getSlot(write.getSessionId()),
        (_, known) ->
            known != null && known.sessionEpoch == sessionEpoch
                ? known
                : new SessionSlots(sessionEpoch));
  }

  private static byte[] createRowKey(Write write) {
    return RowKeys.createKey(RowKeys.RESULT, getSlot(write));
  }
}

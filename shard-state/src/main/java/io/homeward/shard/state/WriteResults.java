package io.homeward.shard.state;

import com.google.common.primitives.Longs;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ResultRow;
import io.homeward.protocol.index.UploadRow;
import io.homeward.protocol.index.Write;
import io.homeward.shard.api.SessionIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows with the result of the latest write in each request slot. Every write checks its slot,
 * so the identities of those writes are also held in memory.
 */
final class WriteResults {
  /** No client uses more. */
  private static final int MAX_CACHED_SLOT_COUNT = 16_384;

  private static final CommandResult ERASED_RESULT =
      CommandResult.newBuilder()
          .setStatus(IndexStatus.INDEX_STATUS_UNAVAILABLE)
          .setMessage("The result of the completion has been erased")
          .build();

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
    if (result.hasCompletedObject() && write.getFeatureVersion() >= FeatureVersion.V5) {
      String uploadId = write.getCompleteUpload().getCompletion().getUploadId();
      if (UploadTable.precedesFailover(batch, write.getBucketId(), uploadId)) {
        // That number is another home's. The repetition had no effect, so a client may send it
        // again.
        row.setResult(ERASED_RESULT);
      } else {
        row.setCompletedUploadNumber(UploadTable.parseUploadId(uploadId));
      }
    } else {
      row.setResult(result);
    }
    batch.put(createRowKey(write), row.build().toByteArray());
  }

  static CommandResult readResult(KeyValueReader store, ResultRow row) {
    if (row.getCompletedUploadNumber() == 0) {
      return row.getResult();
    }
    UploadRow upload = UploadTable.findUpload(store, row.getCompletedUploadNumber());
    return upload == null ? ERASED_RESULT : UploadTable.repeatCompletion(store, upload);
  }

  /** Returns the keys of the rows from before feature version 5 that describe an object. */
  static List<byte[]> listCompletionKeys(KeyValueReader store) {
    List<byte[]> rowKeys = new ArrayList<>();
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.RESULT))) {
      for (; cursor.isValid(); cursor.next()) {
        if (Rows.parseRow(ResultRow.parser(), cursor.getValue()).getResult().hasCompletedObject()) {
          rowKeys.add(cursor.getKey());
        }
      }
    }
    return rowKeys;
  }

  static void eraseCompletions(KeyValueBatch batch) {
    for (byte[] rowKey : listCompletionKeys(batch)) {
      ResultRow row = Objects.requireNonNull(Rows.findRow(batch, ResultRow.parser(), rowKey));
      batch.put(rowKey, row.toBuilder().setResult(ERASED_RESULT).build().toByteArray());
    }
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

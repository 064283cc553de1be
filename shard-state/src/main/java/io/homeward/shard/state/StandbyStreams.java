package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.KeyUpdate;
import io.homeward.protocol.index.RowBatch;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.StandbyRow;
import io.homeward.protocol.index.StreamPosition;
import io.homeward.shard.api.StandbyPositions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A standby shard's positions in the streams of the source shards. It accepts a batch only if that
 * leaves no gap and comes from no older snapshot, so a late copy cannot resurrect a version.
 */
public final class StandbyStreams {

  private final StandbyVersions versions;
  private final VersionImports imports;

  StandbyStreams(StandbyVersions versions, VersionImports imports) {
    this.imports = imports;

    this.versions = versions;
  }

  /** Returns the default instance if the shard has no batch of this standby. */
  public static StandbyRow readRow(KeyValueReader store, long bucketId) {
    return Objects.requireNonNullElse(
        Rows.findRow(store, StandbyRow.parser(), createRowKey(bucketId)),
        StandbyRow.getDefaultInstance());
  }

  /** Returns whether the sweep has work that it may do now. */
  public static boolean canSweep(StandbyRow row) {
    return row.getNeedsSweep() && StandbyPositions.isSeeded(row);
  }

  static void deleteRow(KeyValueBatch batch, long bucketId) {
    batch.delete(createRowKey(bucketId));
  }

  CommandResult applyCommand(KeyValueBatch batch, long nowMillis, StandbyCommand command) {
    long bucketId = command.getBucketId();
    var time = new WriteTime(nowMillis, /* tracksDates= */ true);
    StandbyRow.Builder row = readRow(batch, bucketId).toBuilder();
    switch (command.getKindCase()) {
      case BATCH -> {
        StreamPosition position =
            StandbyPositions.getPosition(row, command.getBatch().getSourceShardId());
        String refusal =
            command.getBatch().getFollowsFailover() && MissedFailovers.isMarked(batch, bucketId)
                ? "The standby has missed the failover, so it needs a backfill"
                : findRefusal(row, position, command.getBatch());
        if (refusal != null) {
          return CommandResult.newBuilder()
              .setStatus(IndexStatus.INDEX_STATUS_PRECONDITION_FAILED)
              .setMessage(refusal)
              .setStreamPosition(position)
              .build();
        }
        applyBatch(batch, time, bucketId, row, command.getBatch());
      }
      case SWEEP_ROW_COUNT -> sweepRows(batch, time, bucketId, row, command.getSweepRowCount());
      case CHECKPOINT -> row.setCheckpoint(command.getCheckpoint());
      case REPAIR -> {
        if (command.getRepair().getAttachment() != row.getAttachment()) {
          return CommandResult.newBuilder()
              .setStatus(IndexStatus.INDEX_STATUS_PRECONDITION_FAILED)
              .setMessage("The standby has attachment=" + row.getAttachment())
              .build();
        }
        imports.repairVersions(batch, time, bucketId, command.getRepair());
      }
      case RECOVERY, OBSOLETE_TOMBSTONES, KIND_NOT_SET -> {}
    }
    batch.put(createRowKey(bucketId), row.build().toByteArray());
    return CommandResult.getDefaultInstance();
  }

  private static @Nullable String findRefusal(
      StandbyRow.Builder row, StreamPosition position, RowBatch rows) {
    StreamPosition next = rows.getPosition();
    if (next.getAttachment() < row.getAttachment()) {
      return "The standby has attachment=%d, which is later than %d"
          .formatted(row.getAttachment(), next.getAttachment());
    }
    boolean isSnapshotNotOlder =
        next.getSnapshotCommit().getResumeId() == position.getSnapshotCommit().getResumeId()
            && next.getSnapshotSequence() >= position.getSnapshotSequence();
    if (position.hasSnapshotCommit()
        && !isSnapshotNotOlder
        && !rows.getVerifiedCommit().equals(position.getSnapshotCommit())) {
      return "The standby has rows up to sequence=%d, which the batch's snapshot may lack"
          .formatted(position.getSnapshotSequence());
    }
    boolean hasGap =
        next.getAttachment() == position.getAttachment()
            ? rows.getPreviousSequence() > position.getSequence()
            : !rows.getIsFirst();
    return hasGap
        ? "The standby lacks changes before sequence=%d".formatted(rows.getPreviousSequence())
        : null;
  }

  private void applyBatch(
      KeyValueBatch batch, WriteTime time, long bucketId, StandbyRow.Builder row, RowBatch rows) {
    StreamPosition.Builder next = rows.getPosition().toBuilder();
    StreamPosition position = StandbyPositions.getPosition(row, rows.getSourceShardId());
    if (next.getAttachment() == position.getAttachment()) {
      // A new leader of the source repeats changes, in batches with other boundaries.
      next.setSequence(Math.max(next.getSequence(), position.getSequence()))
          .setIsSeeded(next.getIsSeeded() || position.getIsSeeded());
    }
    if (next.getAttachment() > row.getAttachment()) {
      row.setNeedsSweep(!rows.getFollowsFailover() && !ShardQueries.isEmpty(batch, bucketId))
          .clearSweepCursor()
          .setAttachment(next.getAttachment());
      MissedFailovers.deleteRow(batch, bucketId);
    }
    row.setSourceShardCount(rows.getSourceShardCount())
        .putPositionsBySourceShardId(rows.getSourceShardId(), next.build());

    for (KeyUpdate update : rows.getUpdatesList()) {
      versions.applyUpdate(batch, time, bucketId, next.getAttachment(), update);
    }
  }

  private void sweepRows(
      KeyValueBatch batch, WriteTime time, long bucketId, StandbyRow.Builder row, int maxRowCount) {
    if (!canSweep(row.build())) {
      return;
    }
    BackfillPage page =
        BackfillPage.readVersions(batch, bucketId, row.getSweepCursor(), maxRowCount);
    for (BackfillPage.Entry entry : page.entries()) {
      if (entry.row().getAttachment() != row.getAttachment()) {
        versions.destroyIfStale(
            batch,
            time,
            bucketId,
            row.getAttachment(),
            entry.key(),
            entry.row().getInfo().getVersion());
      }
    }
    row.setSweepCursor(page.nextCursor()).setNeedsSweep(!page.nextCursor().isEmpty());
  }

  private static byte[] createRowKey(long bucketId) {
    return RowKeys.createKey(RowKeys.STANDBY, bucketId);
  }
}

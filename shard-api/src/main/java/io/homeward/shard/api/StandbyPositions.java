package io.homeward.shard.api;

import io.homeward.protocol.index.StandbyCheckpoint;
import io.homeward.protocol.index.StandbyRow;
import io.homeward.protocol.index.StandbyRowOrBuilder;
import io.homeward.protocol.index.StreamPosition;

/** Interprets a standby shard's positions in the streams of the source shards. */
public final class StandbyPositions {
  private StandbyPositions() {}

  /** Returns the default instance before the first batch from {@code sourceShardId}. */
  public static StreamPosition getPosition(StandbyRowOrBuilder row, int sourceShardId) {
    return row.getPositionsBySourceShardIdOrDefault(
        sourceShardId, StreamPosition.getDefaultInstance());
  }

  /** Returns whether the shard has every source shard's backfill for its latest attachment. */
  public static boolean isSeeded(StandbyRow row) {
    long seededCount =
        row.getPositionsBySourceShardIdMap().values().stream()
            .filter(
                position ->
                    position.getAttachment() == row.getAttachment() && position.getIsSeeded())
            .count();
    return seededCount > 0 && seededCount == row.getSourceShardCount();
  }

  /** Returns whether the shard has all changes of {@code checkpoint}, and no stale version. */
  public static boolean hasReached(StandbyRow row, StandbyCheckpoint checkpoint) {
    return row.getAttachment() == checkpoint.getAttachment()
        && isSeeded(row)
        && !row.getNeedsSweep()
        && checkpoint.getSequencesBySourceShardIdMap().entrySet().stream()
            .allMatch(
                source -> getPosition(row, source.getKey()).getSequence() >= source.getValue());
  }
}

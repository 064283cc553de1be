package io.homeward.cluster.view;

import io.homeward.protocol.index.StandbyCheckpoint;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What the shards of both homes say about a standby.
 *
 * @param attachment that of all source shards, or 0
 * @param queuedChangeCount the longest queue of any source shard
 * @param primaryAwaitedBytes empty unless all shards of the primary have answered
 * @param handover present once the primary is closed for its failover, and the standby has all rows
 * @param highestSequence the last change of any source shard that the standby has heard of
 * @param checkpoint present if the standby's rows are complete up to some time
 * @param sequencesBySourceShardId up to which every standby shard has had all versions
 * @param deliveryError why a source shard's last delivery has failed, if it has
 */
public record StandbyProgress(
    StandbyState state,
    long attachment,
    long queuedChangeCount,
    Optional<Long> primaryAwaitedBytes,
    Optional<Handover> handover,
    long highestSequence,
    Optional<StandbyCheckpoint> checkpoint,
    Map<Integer, Long> sequencesBySourceShardId,
    Optional<String> deliveryError) {

  /**
   * Lets versions, sequencers and dates continue upwards in the new primary, which repeats the
   * unfinished backfills of events.
   */
  public record Handover(
      long nextNumber, long deletedDateMillis, Set<Long> backfillingSubscriberIds) {}
}

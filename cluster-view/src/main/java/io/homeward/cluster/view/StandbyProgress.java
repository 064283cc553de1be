package io.homeward.cluster.view;

import java.util.Optional;

/**
 * What the shards of both homes say about a standby.
 *
 * @param attachment that of all source shards, or 0
 * @param queuedChangeCount the longest queue of any source shard
 * @param primaryAwaitedBytes empty unless all shards of the primary have answered
 * @param handover present once the primary is closed for its failover, and the standby has all rows
 */
public record StandbyProgress(
    StandbyState state,
    long attachment,
    long queuedChangeCount,
    Optional<Long> primaryAwaitedBytes,
    Optional<Handover> handover) {

  /** Lets versions, sequencers and dates continue upwards in the new primary. */
  public record Handover(long nextNumber, long deletedDateMillis) {}
}

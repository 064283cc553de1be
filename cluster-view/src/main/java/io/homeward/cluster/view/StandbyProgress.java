package io.homeward.cluster.view;

import io.homeward.protocol.cluster.SourceSnapshot;
import io.homeward.protocol.index.LoggedRole;
import io.homeward.protocol.index.StandbyCheckpoint;
import java.util.List;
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
 * @param highestNumber the highest number of any source shard that either home has reported
 * @param checkpoint present if the standby's rows are complete up to some time
 * @param sequencesBySourceShardId up to which every standby shard has had all versions
 * @param snapshots from which the standby has its versions; empty if some may be from others
 * @param deliveryError why a source shard's last delivery has failed, if it has
 * @param sourceRoles of the primary's shards, without those that release 0.4.0 leads
 * @param hasLoggedAttempt every standby shard has logged the running failover's generation
 */
public record StandbyProgress(
    StandbyState state,
    long attachment,
    long queuedChangeCount,
    Optional<Long> primaryAwaitedBytes,
    Optional<Handover> handover,
    long highestNumber,
    Optional<StandbyCheckpoint> checkpoint,
    Map<Integer, Long> sequencesBySourceShardId,
    List<SourceSnapshot> snapshots,
    Optional<String> deliveryError,
    List<LoggedRole> sourceRoles,
    boolean hasLoggedAttempt) {

  /**
   * Lets versions, sequencers and dates continue upwards in the new primary, which repeats the
   * unfinished backfills of events.
   */
  public record Handover(
      long nextNumber, long deletedDateMillis, Set<Long> backfillingSubscriberIds) {}
}

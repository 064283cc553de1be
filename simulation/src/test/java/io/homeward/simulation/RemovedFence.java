package io.homeward.simulation;

import io.homeward.consensus.EntryContext;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.extents.CompleteTask;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.Expiry;
import io.homeward.protocol.index.ExpiryKind;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.RowBatch;
import io.homeward.protocol.index.ShardTime;
import io.homeward.protocol.index.StandbyRow;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.shard.api.StandbyPositions;
import io.homeward.shard.state.ShardQueries;
import io.homeward.shard.state.StandbyStreams;
import io.homeward.shard.state.catalog.CatalogReader;

/**
 * Disables one safety mechanism, to show that the simulation notices. Most rewrite commands on
 * their way from the log to the state machine, so production code has no switch for them.
 */
enum RemovedFence {
  NONE,
  /** Every write is on time. */
  DEADLINE,
  /** Every copy of a write has a request slot of its own. */
  DEDUPLICATION,
  /** Recovery's fence has no effect. */
  SESSION,
  /** Closing a bucket has no effect. */
  CLOSED_BUCKET,
  /** A worker's completion counts for whichever lease is current. */
  TASK_LEASE,
  /** A bucket's settings have no effect. */
  SETTINGS,
  /** A standby takes a batch from any snapshot. */
  SNAPSHOT_ORDER,
  /** An expiry applies to the key's current version, whichever version it names. */
  EXPIRY_CONDITION,
  /** An acknowledgement trims the whole queue of changes. */
  DELIVERY_CURSOR,
  /** A connection that a gateway has found open stays so. See {@link ClientConnection}. */
  REPEATED_CONNECTION_CHECK,
  /** Leaders ask for no second check, because the feature version is held at 4. */
  WRITE_ORDER,
  /** A resume skips no id. */
  ID_SKIP;

  Command rewriteCommand(KeyValueReader store, EntryContext context, Command command) {
    Command noOperation = Command.newBuilder().setMinimumMapVersion(0).build();
    Command.Builder rewritten = command.toBuilder();
    if (this == DEADLINE && command.hasWrite()) {
      rewritten
          .getWriteBuilder()
          .setDeadline(ShardTime.newBuilder().setTerm(context.term()).setMillis(Long.MAX_VALUE));
    } else if (this == DEDUPLICATION && command.hasWrite()) {
      rewritten.getWriteBuilder().setRequestSlot((int) context.index());
    } else if (this == SESSION && command.hasFenceSessionId()) {
      return noOperation;
    } else if (this == SETTINGS && command.hasSetBucketSettings()) {
      return noOperation;
    } else if (this == SNAPSHOT_ORDER && command.getStandby().hasBatch()) {
      StandbyRow row = StandbyStreams.readRow(store, command.getStandby().getBucketId());
      RowBatch.Builder batch = rewritten.getStandbyBuilder().getBatchBuilder();
      batch.setVerifiedCommit(
          StandbyPositions.getPosition(row, batch.getSourceShardId()).getSnapshotCommit());
    } else if (this == DELIVERY_CURSOR
        && (command.getChangeLog().hasAcknowledgedSequence()
            || command.getChangeLog().hasDeletion())) {
      rewritten.getChangeLogBuilder().setAcknowledgedSequence(Long.MAX_VALUE);
    } else if (this == ID_SKIP && command.hasStartResume()) {
      return noOperation;
    } else if (this == CLOSED_BUCKET && command.hasCloseBucket()) {
      return noOperation;
    } else if (this == EXPIRY_CONDITION && command.hasExpireObjects()) {
      for (Expiry.Builder expiry : rewritten.getExpireObjectsBuilder().getExpiriesBuilderList()) {
        if (expiry.getKind() != ExpiryKind.EXPIRY_KIND_UPLOAD) {
          Query lookup =
              Query.newBuilder()
                  .setBucketId(command.getExpireObjects().getBucketId())
                  .setMapVersion(Long.MAX_VALUE)
                  .setLookup(LookupRequest.newBuilder().setKey(expiry.getKey()))
                  .build();
          ObjectInfo current = ShardQueries.runQuery(store, lookup).getLookup().getInfo();
          // A new version has no tags.
          if (current.getVersion() != expiry.getVersion()) {
            expiry
                .setVersion(current.getVersion())
                .setKind(ExpiryKind.EXPIRY_KIND_CURRENT)
                .clearSupersededMillis()
                .clearTagsFingerprint();
          }
        }
      }
    } else if (this == TASK_LEASE && command.getCatalog().hasCompleteTask()) {
      CompleteTask.Builder completion = rewritten.getCatalogBuilder().getCompleteTaskBuilder();
      new CatalogReader(store)
          .findExtent(completion.getLease().getExtentId())
          .ifPresent(
              row ->
                  completion
                      .setEpoch(row.getLocation().getEpoch())
                      .getLeaseBuilder()
                      .setLeaseId(row.getLease().getLeaseId()));
    }
    return rewritten.build();
  }
}

package io.homeward.shard.state;

import io.homeward.consensus.Terms;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.cluster.Subscriber;
import io.homeward.protocol.index.BucketIds;
import io.homeward.protocol.index.CopyState;
import io.homeward.protocol.index.ExportedVersions;
import io.homeward.protocol.index.LoggedRole;
import io.homeward.protocol.index.MissedFailoverRow;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.SourceShardState;
import io.homeward.protocol.index.SourceStateRequest;
import io.homeward.protocol.index.StandbyQuery;
import io.homeward.protocol.index.StandbyQueryResult;
import io.homeward.protocol.index.StandbyRow;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.VersionCopy;
import io.homeward.protocol.index.VersionDigest;
import io.homeward.protocol.index.VersionDigests;
import io.homeward.protocol.index.VersionRange;
import io.homeward.protocol.index.VersionRanges;
import io.homeward.shard.api.StandbyPositions;

/** The queries of a standby's shards and of their source shards. */
final class StandbyQueries {
  private static final int SCAN_PAGE_ROW_COUNT = 1000;

  private StandbyQueries() {}

  static StandbyQueryResult runQuery(KeyValueReader store, StandbyQuery query) {
    long bucketId = query.getBucketId();
    var result = StandbyQueryResult.newBuilder();
    switch (query.getKindCase()) {
      case STANDBY_STATE ->
          result
              .getStandbyStateBuilder()
              .setRow(StandbyStreams.readRow(store, bucketId))
              .setAwaited(AwaitedBytes.readTotals(store, bucketId))
              .setRole(readRole(store, bucketId));
      case SOURCE_STATE ->
          result.setSourceState(readSourceState(store, bucketId, query.getSourceState()));
      case AWAITED_PAGE ->
          result.setAwaitedPage(AwaitedBytes.readPage(store, bucketId, query.getAwaitedPage()));
      case SCAN_CURSOR -> result.setDigests(scanDigests(store, query));
      case FIND_DIGESTS -> result.setDigests(findDigests(store, query));
      case EXPORT_VERSIONS ->
          result.setExported(exportVersions(store, bucketId, query.getExportVersions()));
      case COPY_STATE -> result.setCopyState(readCopyState(store, bucketId));
      case INCOMPLETE_COPIES -> result.setIncompleteCopies(listIncompleteCopies(store));
      case KIND_NOT_SET -> throw new IllegalArgumentException("The query needs a newer release");
    }
    return result.build();
  }

  private static LoggedRole.Builder readRole(KeyValueReader store, long bucketId) {
    BucketSettings settings = BucketSettingsTable.readSettings(store, bucketId);
    LoggedRole.Builder role =
        LoggedRole.newBuilder()
            .setGeneration(settings.getGeneration())
            .setIsStandby(settings.getIsStandby())
            .setIsSuspended(Suspensions.isSuspended(settings))
            .setHasForcedResume(
                Terms.followsForcedResume(Fences.readHeader(store).getResumeNumber()));
    MissedFailoverRow missed = MissedFailovers.findRow(store, bucketId);
    return missed == null ? role : role.setMissedFailover(missed);
  }

  private static CopyState.Builder readCopyState(KeyValueReader store, long bucketId) {
    StandbyRow streams = StandbyStreams.readRow(store, bucketId);
    return CopyState.newBuilder()
        .setRole(readRole(store, bucketId))
        .setHasRows(!ShardQueries.isEmpty(store, bucketId))
        .setIsClosed(Fences.isStoredBucketClosed(store, bucketId))
        .setHasStream(streams.getAttachment() != 0)
        .setIsSeeding(streams.getAttachment() != 0 && !StandbyPositions.isSeeded(streams))
        .setAwaitedByteCount(AwaitedBytes.readTotals(store, bucketId).getByteCount())
        .setNextNumber(NumberAllocator.readNextNumber(store));
  }

  private static BucketIds.Builder listIncompleteCopies(KeyValueReader store) {
    var ids = BucketIds.newBuilder();
    for (byte table : new byte[] {RowKeys.MISSED_FAILOVER, RowKeys.AWAITED_TOTALS}) {
      try (var cursor = store.openPrefixCursor(RowKeys.createKey(table))) {
        for (; cursor.isValid(); cursor.next()) {
          ids.addIds(RowKeys.getFirstNumber(cursor.getKey()));
        }
      }
    }
    return ids;
  }

  private static SourceShardState readSourceState(
      KeyValueReader store, long bucketId, SourceStateRequest request) {
    StandbyBucket standby = BucketSettingsTable.readSettings(store, bucketId).getStandby();
    SourceShardState.Builder state =
        SourceShardState.newBuilder()
            .setAwaitedByteCount(AwaitedBytes.readTotals(store, bucketId).getByteCount())
            .setFailoverAttempt(standby.getFailoverAttempt())
            .setNextNumber(NumberAllocator.readNextNumber(store))
            .setDeletedDateMillis(ModificationDates.readBucketMillis(store, bucketId))
            .setIsDiverged(standby.hasAbandonment())
            .setRole(readRole(store, bucketId));
    ChangeQueues.listSubscriptions(store, bucketId).stream()
        .filter(each -> each.getSubscriber().hasEvents())
        .forEach(each -> describeBackfill(each, state));
    ChangeQueues.findSubscription(store, new SubscriptionId(bucketId, request.getSubscriberId()))
        .ifPresent(
            subscription ->
                state
                    .setSubscription(subscription)
                    .setOldestChangeMillis(
                        ChangeQueues.findRowMillis(
                                store, subscription, subscription.getAcknowledgedSequence())
                            .orElse(0L))
                    .setIsDiverged(
                        request.getPositionsList().stream()
                            .anyMatch(new StandbySnapshot(store, subscription)::isDiverged)));
    return state.build();
  }

  private static void describeBackfill(Subscription subscription, SourceShardState.Builder state) {
    Subscriber subscriber = subscription.getSubscriber();
    if (!subscription.getBackfillCursor().isEmpty()) {
      state.addBackfillingSubscriberIds(subscriber.getId());
    } else if (subscriber.getRequestsBackfill()
        && !subscription.getIsRemoved()
        && ChangeQueues.isAttached(subscription)
        && subscription.getAcknowledgedSequence() >= subscription.getBackfillSequence()) {
      state.putBackfilledAttachmentsBySubscriberId(subscriber.getId(), subscriber.getAttachment());
    }
  }

  private static VersionDigests scanDigests(KeyValueReader store, StandbyQuery query) {
    BackfillPage page =
        BackfillPage.readVersions(
            store, query.getBucketId(), query.getScanCursor(), SCAN_PAGE_ROW_COUNT);
    var digests = VersionDigests.newBuilder().setNextCursor(page.nextCursor());
    for (BackfillPage.Entry entry : page.entries()) {
      VersionDigest.Builder version =
          digests
              .addVersionsBuilder()
              .setKey(entry.key())
              .setVersion(entry.row().getInfo().getVersion())
              .setDigest(VersionCopies.computeDigest(store, entry.row()));
      if (query.getDescribesVersions()) {
        version.setInfo(entry.row().getInfo().toBuilder().clearMetadata());
      }
    }
    return digests.build();
  }

  private static VersionDigests findDigests(KeyValueReader store, StandbyQuery query) {
    var digests = VersionDigests.newBuilder();
    long bucketId = query.getBucketId();
    BucketSettings settings = BucketSettingsTable.readSettings(store, bucketId);
    for (VersionDigest version : query.getFindDigests().getVersionsList()) {
      VersionDigest.Builder found =
          digests.addVersionsBuilder().setKey(version.getKey()).setVersion(version.getVersion());
      KeyRows key = KeyRows.read(store, bucketId, version.getKey());
      ObjectRow row = key.findByNumber(version.getVersion());
      if (row != null && !VersionCopies.lacksParts(store, row)) {
        found.setDigest(VersionCopies.computeDigest(store, row));
      } else if (query.getDescribesVersions()) {
        found
            .setHasNewerNullVersion(
                key.hasNullVersionAbove(version.getVersion())
                    || DeletionTombstones.hasTombstone(
                        store,
                        bucketId,
                        settings,
                        version.getKey(),
                        DeletionTombstones.NULL_VERSION))
            .setIsDeleted(
                DeletionTombstones.hasTombstone(
                    store, bucketId, settings, version.getKey(), version.getVersion()));
      }
    }
    return digests.build();
  }

  private static ExportedVersions exportVersions(
      KeyValueReader store, long bucketId, VersionRanges request) {
    var exported = ExportedVersions.newBuilder();
    int remainingBytes = VersionCopies.MAX_PAGE_BYTES;
    for (VersionRange range : request.getRangesList()) {
      if (remainingBytes <= 0) {
        exported.addRemaining(range);
        continue;
      }
      ObjectRow row =
          KeyRows.read(store, bucketId, range.getKey()).findByNumber(range.getVersion());
      if (row == null || VersionCopies.lacksParts(store, row)) {
        continue;
      }
      VersionCopy.Builder copy =
          exported
              .addUpdatesBuilder()
              .setKey(range.getKey())
              .addVersionsBuilder()
              .setRow(VersionCopies.exportRow(store, bucketId, row).toByteString())
              .setFirstPartIndex(range.getFirstPartIndex());
      remainingBytes -= range.getSerializedSize() + copy.getRow().size();
      remainingBytes -= VersionCopies.addParts(store, bucketId, row, copy, remainingBytes);
      if (VersionCopies.getEndPartIndex(copy) < VersionCopies.countParts(row)) {
        exported.addRemaining(
            range.toBuilder().setFirstPartIndex(VersionCopies.getEndPartIndex(copy)));
      }
    }
    return exported.build();
  }
}

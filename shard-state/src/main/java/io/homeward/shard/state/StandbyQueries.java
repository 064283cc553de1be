package io.homeward.shard.state;

import com.google.protobuf.ByteString;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.SourceShardState;
import io.homeward.protocol.index.SourceStateRequest;
import io.homeward.protocol.index.StandbyQuery;
import io.homeward.protocol.index.StandbyQueryResult;
import io.homeward.protocol.index.VersionDigest;
import io.homeward.protocol.index.VersionDigests;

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
              .setAwaited(AwaitedBytes.readTotals(store, bucketId));
      case SOURCE_STATE ->
          result.setSourceState(readSourceState(store, bucketId, query.getSourceState()));
      case AWAITED_PAGE ->
          result.setAwaitedPage(AwaitedBytes.readPage(store, bucketId, query.getAwaitedPage()));
      case SCAN_CURSOR -> result.setDigests(scanDigests(store, bucketId, query.getScanCursor()));
      case FIND_DIGESTS -> result.setDigests(findDigests(store, bucketId, query.getFindDigests()));
      case KIND_NOT_SET -> throw new IllegalArgumentException("The query needs a newer release");
    }
    return result.build();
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
            .setIsDiverged(standby.hasAbandonment());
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

  private static VersionDigests scanDigests(
      KeyValueReader store, long bucketId, ByteString cursor) {
    BackfillPage page = BackfillPage.readVersions(store, bucketId, cursor, SCAN_PAGE_ROW_COUNT);
    var digests = VersionDigests.newBuilder().setNextCursor(page.nextCursor());
    for (BackfillPage.Entry entry : page.entries()) {
      digests
          .addVersionsBuilder()
          .setKey(entry.key())
          .setVersion(entry.row().getInfo().getVersion())
          .setDigest(VersionCopies.computeDigest(store, entry.row()));
    }
    return digests.build();
  }

  private static VersionDigests findDigests(
      KeyValueReader store, long bucketId, VersionDigests request) {
    var digests = VersionDigests.newBuilder();
    for (VersionDigest version : request.getVersionsList()) {
      VersionDigest.Builder found = version.toBuilder().clearDigest();
      ObjectRow row =
          KeyRows.read(store, bucketId, version.getKey()).findByNumber(version.getVersion());
      digests.addVersions(
          row == null ? found : found.setDigest(VersionCopies.computeDigest(store, row)));
    }
    return digests.build();
  }
}

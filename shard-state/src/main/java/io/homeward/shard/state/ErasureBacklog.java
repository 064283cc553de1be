package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.erasure.ErasureBlocker;
import io.homeward.protocol.erasure.ErasureQuery;
import io.homeward.protocol.erasure.ErasureResult;
import io.homeward.protocol.index.ExpiryProgress;
import io.homeward.protocol.index.Subscription;
import io.homeward.shard.state.catalog.CatalogReader;
import java.util.Arrays;

/** Finds the rows that still name a deleted key or its ranges, apart from upload records. */
final class ErasureBacklog {
  /** A table byte and a bucket id. */
  private static final int KEYLESS_CURSOR_BYTES = 1 + Long.BYTES;

  private final KeyValueReader store;
  private final long endNumber;
  private final ErasureResult.Builder result = ErasureResult.newBuilder();

  private ErasureBacklog(KeyValueReader store, long endNumber) {
    this.store = store;
    this.endNumber = endNumber;
  }

  static ErasureResult readBacklog(KeyValueReader store, ErasureQuery query) {
    long beforeNumber = query.getBacklogBeforeNumber();
    long endNumber = beforeNumber == 0 ? NumberAllocator.readNextNumber(store) : beforeNumber;
    var backlog = new ErasureBacklog(store, endNumber);
    ChangeQueues.listSubscriptions(store).forEach(backlog::checkSubscription);
    backlog.checkCursor("the count of the usage", UsageCounters.readCursor(store));
    backlog.checkExpiries();
    query.getDeletedBucketIdsList().forEach(backlog::checkPurge);
    backlog.checkReleases();
    return backlog
        .result
        .setNextNumber(endNumber)
        .setHasHadPlaintext(new CatalogReader(store).hasHadPlaintext())
        .build();
  }

  private void checkSubscription(Subscription subscription) {
    boolean isStandby = subscription.getSubscriber().hasStandbyBucketId();
    String name =
        isStandby
            ? "the standby of bucketId=%d".formatted(subscription.getBucketId())
            : "notification target %x of bucket=%s"
                .formatted(
                    subscription.getSubscriber().getId(),
                    subscription.getSubscriber().getEvents().getBucketName());
    ChangeQueues.readChanges(store, subscription, subscription.getTrimmedSequence(), 1).stream()
        .filter(row -> row.getSequence() < endNumber)
        .forEach(
            row ->
                result.addNameBlockers(
                    createBlocker("changes wait for " + name, row.getSequence())));
    checkCursor("the backfill of " + name, subscription.getBackfillCursor().toByteArray());
  }

  /** {@code rowKey} is where a scan of a table with keys continues. */
  private void checkCursor(String scanName, byte[] rowKey) {
    if (rowKey.length > KEYLESS_CURSOR_BYTES && store.get(rowKey) == null) {
      result.addNameBlockers(
          createBlocker(scanName + " has paused at a deleted key", Arrays.hashCode(rowKey)));
    }
  }

  private void checkExpiries() {
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.EXPIRY_PROGRESS))) {
      for (; cursor.isValid(); cursor.next()) {
        ExpiryProgress progress = Rows.parseRow(ExpiryProgress.parser(), cursor.getValue());
        checkCursor("a lifecycle scan", progress.getCursor().toByteArray());
      }
    }
  }

  private void checkPurge(long bucketId) {
    for (byte table : new byte[] {RowKeys.VERSION, RowKeys.OBJECT}) {
      try (var cursor = store.openPrefixCursor(RowKeys.createKey(table, bucketId))) {
        if (cursor.isValid()) {
          result.addNameBlockers(
              createBlocker(
                  "the deleted bucketId=%d still has rows".formatted(bucketId),
                  Arrays.hashCode(cursor.getKey())));
          return;
        }
      }
    }
  }

  private void checkReleases() {
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.RELEASE))) {
      while (cursor.isValid()) {
        long shardId = RowKeys.getFirstNumber(cursor.getKey());
        long sequence = RowKeys.getSecondNumber(cursor.getKey());
        if (sequence < endNumber) {
          result.addReleaseBlockers(createBlocker("releases wait for shard " + shardId, sequence));
        }
        cursor.seek(RowKeys.createKey(RowKeys.RELEASE, shardId + 1));
      }
    }
  }

  private static ErasureBlocker createBlocker(String description, long progress) {
    return ErasureBlocker.newBuilder().setDescription(description).setProgress(progress).build();
  }
}

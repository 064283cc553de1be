package io.homeward.cluster.bucket;

import static io.homeward.cluster.map.MapEntries.require;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.DeletedBucket;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Bounds the map's records of deleted buckets, and apart from them those of removed standbys. Only
 * its record makes a home purge a standby, so that stays until the purge has ended.
 */
final class DeletionRecords {
  static final int MAX_RECORD_COUNT = 1024;

  /** As many as the cluster has buckets. */
  private static final int MAX_UNPURGED_COUNT = 10_000;

  private DeletionRecords() {}

  static void addRecord(ClusterMap.Builder map, DeletedBucket added) {
    List<DeletedBucket> records = map.getDeletedBucketsList();
    require(
        !awaitsPurge(added)
            || records.stream().filter(DeletionRecords::awaitsPurge).count() < MAX_UNPURGED_COUNT,
        Reason.LIMIT_EXCEEDED,
        "%d removed standbys have yet to be purged".formatted(MAX_UNPURGED_COUNT));
    int[] evictableIndexes =
        IntStream.range(0, records.size())
            .filter(
                index ->
                    records.get(index).getWasStandby() == added.getWasStandby()
                        && !awaitsPurge(records.get(index)))
            .toArray();
    for (int rank = evictableIndexes.length - MAX_RECORD_COUNT; rank >= 0; rank--) {
      int index = evictableIndexes[rank];
      map.setEvictedDateMillis(
          Math.max(map.getEvictedDateMillis(), map.getDeletedBuckets(index).getLatestDateMillis()));
      map.removeDeletedBuckets(index);
    }
    map.addDeletedBuckets(added);
  }

  static boolean awaitsPurge(DeletedBucket removed) {
    return removed.getWasStandby() && !removed.getIsPurged();
  }
}

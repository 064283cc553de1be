package io.homeward.cluster.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import io.homeward.cluster.map.MapResumes;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.Standbys;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.DeletedBucket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Records the deletion of buckets that an index node's stored map still has, and of which the
 * current map has no record. The node may come from a cold copy with their rows, and a shard purges
 * only a bucket with a record. A map that has every change of the stored one, but lacks one of its
 * buckets, proves the deletion.
 */
public final class DeletionRecorder {
  private final ClusterView view;
  private final MapUpdater updater;

  /** Null once it has been compared with the map of the leader. */
  private volatile @Nullable ClusterMap storedMap;

  /** Construct it before the node adopts another map than the one on its disk. */
  public DeletionRecorder(ClusterView view, MapUpdater updater) {
    this.view = view;
    this.updater = updater;
    storedMap = view.getSnapshot().getMap();
  }

  /** Does nothing after its first success. */
  public CompletableFuture<?> recordDeletions() {
    ClusterMap stored = storedMap;
    if (stored == null || view.getSnapshot().getVersion() == stored.getVersion()) {
      return completedFuture(null);
    }
    CompletableFuture<?> recorded =
        view.refresh()
            .thenCompose(
                newest ->
                    lacksRecord(newest.getMap(), stored)
                        ? updater.updateMap(map -> addRecords(map, stored))
                        : completedFuture(null));
    return recorded.thenRun(() -> storedMap = null);
  }

  private static boolean lacksRecord(ClusterMap map, ClusterMap stored) {
    Set<Long> recordedIds =
        map.getDeletedBucketsList().stream().map(DeletedBucket::getId).collect(toSet());
    return listDeletedBuckets(map, stored).stream()
        .anyMatch(bucket -> !recordedIds.contains(bucket.getId()));
  }

  private static List<Bucket> listDeletedBuckets(ClusterMap map, ClusterMap stored) {
    if (!MapResumes.descendsFrom(map, stored)) {
      return List.of();
    }
    // After a failover, the stored map's bucket is the standby.
    Set<Long> liveIds =
        map.getBucketsList().stream()
            .flatMap(Standbys::streamCopies)
            .map(Bucket::getId)
            .collect(toSet());
    return stored.getBucketsList().stream()
        .flatMap(Standbys::streamCopies)
        .filter(bucket -> !liveIds.contains(bucket.getId()))
        .limit(DeletionRecords.MAX_RECORD_COUNT)
        .toList();
  }

  private static ClusterMap.Builder addRecords(ClusterMap.Builder map, ClusterMap stored) {
    // The builder already has the next version, which may be that of an abandoned stored map.
    ClusterMap current = map.build().toBuilder().setVersion(map.getVersion() - 1).build();
    List<Bucket> deleted = listDeletedBuckets(current, stored);
    // Existing records move to the end too, so that no new one evicts them.
    Set<Long> deletedIds = deleted.stream().map(Bucket::getId).collect(toSet());
    map.clearDeletedBuckets();
    current.getDeletedBucketsList().stream()
        .filter(record -> !deletedIds.contains(record.getId()))
        .forEach(map::addDeletedBuckets);
    for (Bucket bucket : deleted) {
      DeletedBucket existing =
          current.getDeletedBucketsList().stream()
              .filter(record -> record.getId() == bucket.getId())
              .findFirst()
              .orElse(null);
      if (existing != null) {
        DeletionRecords.addRecord(map, existing);
      } else if (livesElsewhere(current, bucket)) {
        StandbyService.recordRemoval(
            map, bucket, bucket.getId(), bucket.getHomeRegion(), /* acceptsLoss= */ false);
      } else {
        DeletionRecords.addRecord(
            map,
            DeletedBucket.newBuilder()
                .setId(bucket.getId())
                .setHomeRegion(bucket.getHomeRegion())
                .setAttempt(map.getVersion())
                .build());
      }
    }
    return map;
  }

  private static boolean livesElsewhere(ClusterMap map, Bucket copy) {
    return map.getBucketsList().stream()
        .anyMatch(
            bucket ->
                bucket.getName().equals(copy.getName())
                    && Standbys.isSameBucket(bucket.getId(), copy.getId()));
  }
}

package io.homeward.cluster.bucket;

import static io.homeward.cluster.map.MapEntries.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.BackgroundTasks;
import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.ShardControl;
import io.homeward.cluster.view.StandbyProgress;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.common.UnexpectedFailures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.DeletedBucket;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.index.LoggedRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Makes the map agree with the shards about the copies of buckets that have changed their home. The
 * map may survive a restore of the shards, and then name a primary that their disks lack. It runs
 * on the map's leader, from feature version 5.
 */
public final class CopyReconciler {
  private static final int MAX_UPGRADES_PER_ROUND = 16;
  private static final int MAX_RUNNING_COMPARISON_COUNT = 2;

  private final MapUpdater updater;
  private final ShardControl shardControl;
  private final BackgroundTasks tasks = new BackgroundTasks();
  private final Semaphore comparisonPermits = new Semaphore(MAX_RUNNING_COMPARISON_COUNT);

  public CopyReconciler(MapUpdater updater, ShardControl shardControl) {
    this.updater = updater;
    this.shardControl = shardControl;
  }

  public void runRound(ClusterSnapshot snapshot) {
    if (snapshot.featureVersion() < FeatureVersion.V5) {
      return;
    }
    snapshot.getBuckets().stream()
        .filter(
            bucket -> Standbys.isPromoted(bucket) || snapshot.isRegionLost(bucket.getHomeRegion()))
        .filter(bucket -> StandbyFailover.getAttempt(bucket) == 0)
        .collect(Collectors.groupingBy(Bucket::getHomeRegion))
        .forEach((region, buckets) -> checkHome(snapshot, region, buckets));
    for (DeletedBucket removed : snapshot.getMap().getDeletedBucketsList()) {
      if (DeletionRecords.awaitsPurge(removed)) {
        tasks.startUnlessRunning(
            "record the purge of bucketId=" + removed.getId(),
            () -> recordPurge(snapshot, removed));
      }
    }
  }

  private void checkHome(ClusterSnapshot snapshot, String region, List<Bucket> buckets) {
    if (snapshot.isRegionLost(region)) {
      List<DeletedBucket> removals =
          snapshot.getMap().getDeletedBucketsList().stream()
              .filter(DeletedBucket::getWasStandby)
              .toList();
      buckets.stream()
          .filter(bucket -> !Standbys.hasStandby(bucket))
          .filter(bucket -> removals.stream().anyMatch(each -> Standbys.isFormerCopy(each, bucket)))
          .forEach(bucket -> startReconciliation(snapshot, bucket));
      return;
    }
    tasks.startUnlessRunning(
        "list the incomplete buckets of region=" + region,
        () ->
            Futures.collectAll(
                    snapshot.getShards(region).stream()
                        .map(shard -> shardControl.listIncompleteCopies(shard.getId()))
                        .toList())
                .thenAccept(
                    lists -> {
                      Set<Long> ids =
                          lists.stream().flatMap(List::stream).collect(Collectors.toSet());
                      buckets.stream()
                          .filter(bucket -> ids.contains(bucket.getId()))
                          .forEach(bucket -> startReconciliation(snapshot, bucket));
                      startUpgrades(snapshot, buckets);
                      startComparisons(buckets);
                    })
                .whenComplete((_, failure) -> UnexpectedFailures.report(failure))
                .exceptionally(_ -> null));
  }

  /** Release 0.4.0 gave its failovers no generation. One that all shards have logged will do. */
  private void startUpgrades(ClusterSnapshot snapshot, List<Bucket> buckets) {
    buckets.stream()
        .filter(Standbys::hasUnrecordedFailover)
        .limit(MAX_UPGRADES_PER_ROUND)
        .forEach(
            bucket ->
                tasks.startUnlessRunning(
                    "record the last failover of bucket=" + bucket.getName(),
                    () -> recordFailoverGeneration(snapshot, bucket)));
  }

  private CompletableFuture<?> recordFailoverGeneration(ClusterSnapshot snapshot, Bucket bucket) {
    return inspectCopy(snapshot, bucket.getId(), bucket.getHomeRegion())
        .thenCompose(
            primary -> {
              if (primary.isSuspended()) {
                // No client has used it, so its shards may mark it as after any missed failover.
                return changeIfUnchanged(
                    bucket,
                    (map, changed) ->
                        changed.getSettingsBuilder().setFailoverGeneration(map.getVersion()));
              }
              requireSettings(
                  primary, primary.hasLoggedUnlessSuspended(bucket.getSettings().getGeneration()));
              // Only a primary that may have been restored waits for its former homes.
              return (primary.hasForcedResume()
                      ? inspectFormerCopies(snapshot, bucket)
                      : completedFuture(List.<BucketCopy>of()))
                  .thenCompose(
                      former ->
                          changeIfUnchanged(
                              bucket, new UnrecordedFailover(bucket, primary, former)::applyTo));
            });
  }

  private CompletableFuture<List<BucketCopy>> inspectFormerCopies(
      ClusterSnapshot snapshot, Bucket bucket) {
    return Futures.collectAll(
        snapshot.getMap().getDeletedBucketsList().stream()
            .filter(removed -> Standbys.isFormerCopy(removed, bucket))
            .map(removed -> inspectCopy(snapshot, removed.getId(), removed.getHomeRegion()))
            .toList());
  }

  private void startComparisons(List<Bucket> buckets) {
    for (Bucket bucket : buckets) {
      StandbyBucket standby = bucket.getSettings().getStandby();
      if (standby.getNeedsComparison() && !standby.hasAbandonment()) {
        tasks.startUnlessRunning(
            "compare bucket=%s with its standby".formatted(bucket.getName()),
            () ->
                shardControl
                    .inspectStandby(bucket)
                    .thenCompose(progress -> compareStandby(bucket, progress)));
      }
    }
  }

  private CompletableFuture<?> compareStandby(Bucket bucket, StandbyProgress progress) {
    if (progress.state() != StandbyState.REPAIRING || !comparisonPermits.tryAcquire()) {
      return completedFuture(null);
    }
    boolean mayHaveLostCommits =
        progress.sourceRoles().stream().anyMatch(LoggedRole::getHasForcedResume);
    return shardControl
        .compareStandby(bucket)
        .whenComplete((_, _) -> comparisonPermits.release())
        .thenCompose(
            differences ->
                changeIfUnchanged(
                    bucket,
                    (map, changed) ->
                        UnrecordedFailover.applyComparison(
                            map, changed, differences, mayHaveLostCommits)));
  }

  private void startReconciliation(ClusterSnapshot snapshot, Bucket bucket) {
    tasks.startUnlessRunning(
        "compare the copies of bucket=" + bucket.getName(),
        () ->
            inspectLiveCopy(snapshot, bucket)
                .thenCompose(primary -> reconcileCopies(snapshot, bucket, primary)));
  }

  private CompletableFuture<?> reconcileCopies(
      ClusterSnapshot snapshot, Bucket bucket, BucketCopy primary) {
    boolean isRolledBack = primary.hasMissedFailover();
    if (!isRolledBack && Standbys.hasStandby(bucket)) {
      return completedFuture(null);
    }
    List<CompletableFuture<BucketCopy>> inspections = new ArrayList<>();
    if (Standbys.hasStandby(bucket)) {
      inspections.add(inspectLiveCopy(snapshot, Standbys.getStandby(bucket)));
    }
    snapshot.getMap().getDeletedBucketsList().stream()
        .filter(removed -> Standbys.isFormerCopy(removed, bucket))
        .filter(removed -> isRolledBack || !removed.getIsLossAccepted())
        .forEach(
            removed ->
                inspections.add(inspectCopy(snapshot, removed.getId(), removed.getHomeRegion())));
    return Futures.collectAll(inspections)
        .thenCompose(
            others ->
                CopyRoles.assignRoles(bucket, primary, others)
                    .map(
                        roles ->
                            changeIfUnchanged(bucket, roles::applyTo).thenRun(roles::logChange))
                    .orElseGet(() -> completedFuture(null)));
  }

  private CompletableFuture<?> recordPurge(ClusterSnapshot snapshot, DeletedBucket removed) {
    return inspectCopy(snapshot, removed.getId(), removed.getHomeRegion())
        .thenApply(
            copy ->
                copy.shards().stream().allMatch(each -> each.getIsClosed() && !each.getHasRows()))
        .exceptionally(_ -> false)
        .thenCompose(
            isPurged ->
                isPurged
                    ? updater.updateMap(map -> markPurged(map, removed))
                    : completedFuture(null));
  }

  private static ClusterMap.Builder markPurged(ClusterMap.Builder map, DeletedBucket removed) {
    int index = map.getDeletedBucketsList().indexOf(removed);
    return index < 0 ? map : map.setDeletedBuckets(index, removed.toBuilder().setIsPurged(true));
  }

  /** Only a shard with the map's settings knows whether it has missed a failover. */
  private CompletableFuture<BucketCopy> inspectLiveCopy(ClusterSnapshot snapshot, Bucket bucket) {
    return inspectCopy(snapshot, bucket.getId(), bucket.getHomeRegion())
        .thenApply(
            copy -> {
              requireSettings(copy, copy.hasLogged(bucket.getSettings().getGeneration()));
              return copy;
            });
  }

  private static void requireSettings(BucketCopy copy, boolean hasLogged) {
    require(
        hasLogged,
        Reason.UNAVAILABLE,
        "region=%s has yet to log its settings".formatted(copy.region()));
  }

  private CompletableFuture<BucketCopy> inspectCopy(
      ClusterSnapshot snapshot, long id, String region) {
    return Futures.collectAll(
            snapshot.getShards(region).stream()
                .map(shard -> shardControl.inspectCopy(shard.getId(), id))
                .toList())
        .thenApply(shards -> new BucketCopy(id, region, shards));
  }

  private CompletableFuture<ClusterMap.Builder> changeIfUnchanged(
      Bucket inspected, BiConsumer<ClusterMap.Builder, Bucket.Builder> change) {
    return updater.updateMap(
        map -> {
          int index = BucketService.getBucketIndex(map, inspected.getName());
          require(
              map.getBuckets(index).equals(inspected) && !inspected.hasDeletion(),
              Reason.UNAVAILABLE,
              "The bucket has changed meanwhile, or is being deleted");
          Bucket.Builder bucket = inspected.toBuilder();
          change.accept(map, bucket);
          bucket.getSettingsBuilder().setGeneration(map.getVersion());
          return map.setBuckets(index, bucket);
        });
  }
}

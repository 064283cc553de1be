package io.homeward.cluster.bucket;

import static io.homeward.cluster.map.MapEntries.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.ShardControl;
import io.homeward.cluster.view.StandbyProgress.Handover;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketOrBuilder;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.cluster.Subscriber;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Swaps a bucket and its standby without losing a write, in durable, numbered attempts. An attempt
 * closes the primary's shards, waits until the standby has all their rows, and then ends in the
 * map: with the swap, or with the primary's reopening. Any request may advance it, even two at
 * once, and the map's leader finishes one that has stalled. The standby opens only with the swap's
 * settings, so the two homes never serve the bucket at once.
 */
public final class StandbyFailover {
  /** Clients wait meanwhile, and their deadline must leave time for the reopening. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** About two batches, which a standby that keeps up takes within that timeout. */
  private static final long MAX_QUEUED_CHANGE_COUNT = 2048;

  private final ClusterView view;
  private final MapUpdater updater;
  private final ShardControl shardControl;
  private final Scheduler scheduler;

  public StandbyFailover(
      ClusterView view, MapUpdater updater, ShardControl shardControl, Scheduler scheduler) {
    this.view = view;
    this.updater = updater;
    this.shardControl = shardControl;
    this.scheduler = scheduler;
  }

  /**
   * Makes the copy {@code targetId} of the bucket its primary, unless it is that already, and
   * completes once all its shards serve. After {@code UNAVAILABLE} it may be repeated.
   *
   * @param isMove removes the former primary once all bytes have arrived
   */
  public CompletableFuture<Bucket> failOver(String name, long targetId, boolean isMove) {
    return view.refresh()
        .thenCompose(
            snapshot -> {
              Bucket bucket = getBucket(snapshot.getMap(), name, targetId);
              return bucket.getId() == targetId
                  ? completedFuture(bucket)
                  : checkReadiness(bucket)
                      .thenCompose(_ -> beginAttempt(name, targetId, isMove))
                      .thenCompose(this::finishAttempt);
            })
        .thenCompose(
            bucket -> {
              require(
                  bucket.getId() == targetId,
                  Reason.UNAVAILABLE,
                  "The standby of bucket=%s did not catch up in time, so region=%s still serves it"
                      .formatted(name, bucket.getHomeRegion()));
              return sendSettings(bucket).thenApply(_ -> bucket);
            });
  }

  /** Ends the attempt of {@code bucket}, if it has one, and returns the bucket as it is then. */
  public CompletableFuture<Bucket> finishAttempt(Bucket bucket) {
    if (getAttempt(bucket) == 0) {
      return completedFuture(bucket);
    }
    var handover = new CompletableFuture<Optional<Handover>>();
    scheduler.execute(
        () -> {
          scheduler.schedule(HANDOVER_TIMEOUT, () -> handover.complete(Optional.empty()));
          sendSettings(bucket).whenComplete((_, _) -> pollHandover(bucket, handover));
        });
    return handover
        .thenCompose(outcome -> updater.updateMap(map -> endAttempt(map, bucket, outcome)))
        .thenApply(
            ended -> {
              // The shards' leaders would otherwise wait until the map reaches them.
              Standbys.streamCopies(ended).forEach(this::sendSettings);
              return ended;
            });
  }

  /** No client waits for a standby that cannot take over. */
  private CompletableFuture<Void> checkReadiness(Bucket bucket) {
    return shardControl
        .inspectStandby(bucket)
        .thenAccept(
            progress -> {
              require(
                  progress.state() == StandbyState.FOLLOWING,
                  progress.state() == StandbyState.FROZEN
                      ? Reason.INVALID_ARGUMENT
                      : Reason.UNAVAILABLE,
                  "The standby of bucket=%s has state=%s, and must be FOLLOWING"
                      .formatted(bucket.getName(), progress.state()));
              require(
                  progress.queuedChangeCount() <= MAX_QUEUED_CHANGE_COUNT,
                  Reason.UNAVAILABLE,
                  "The standby of bucket=%s is too far behind".formatted(bucket.getName()));
            });
  }

  /** Joins an attempt that runs. */
  private CompletableFuture<Bucket> beginAttempt(String name, long targetId, boolean isMove) {
    return updater.updateMap(
        map -> {
          Bucket.Builder bucket = getBucket(map.build(), name, targetId).toBuilder();
          if (bucket.getId() != targetId && getAttempt(bucket) == 0) {
            bucket
                .getSettingsBuilder()
                .setGeneration(map.getVersion())
                .getStandbyBuilder()
                .setFailoverAttempt(map.getVersion())
                .setIsLeaving(false)
                .setIsMoveTarget(isMove);
            map.setBuckets(BucketService.getBucketIndex(map, name), bucket);
          }
          return bucket.build();
        });
  }

  private void pollHandover(Bucket bucket, CompletableFuture<Optional<Handover>> handover) {
    if (!handover.isDone()) {
      Futures.completeOn(scheduler, shardControl.inspectStandby(bucket))
          .thenAccept(
              progress -> {
                if (progress.handover().isPresent()) {
                  handover.complete(progress.handover());
                } else {
                  scheduler.schedule(POLL_INTERVAL, () -> pollHandover(bucket, handover));
                }
              });
    }
  }

  private Bucket endAttempt(ClusterMap.Builder map, Bucket closed, Optional<Handover> handover) {
    int index = BucketService.getBucketIndex(map, closed.getName());
    Bucket.Builder bucket = map.getBuckets(index).toBuilder();
    if (getAttempt(bucket) != getAttempt(closed)) {
      // Another node has ended it, so the primary may have reopened since the handover.
      return bucket.build();
    }
    if (handover.isPresent()) {
      swapHomes(bucket, handover.get(), map.getVersion());
    } else {
      bucket
          .getSettingsBuilder()
          .setGeneration(map.getVersion())
          .getStandbyBuilder()
          .clearFailoverAttempt()
          .clearIsMoveTarget();
    }
    return map.setBuckets(index, bucket).getBuckets(index);
  }

  private void swapHomes(Bucket.Builder bucket, Handover handover, long mapVersion) {
    BucketSettings.Builder settings = bucket.getSettingsBuilder();
    StandbyBucket promoted = settings.getStandby();
    settings
        .setMinimumNumber(handover.nextNumber())
        .setStandby(
            StandbyBucket.newBuilder()
                .setId(bucket.getId())
                .setHomeRegion(bucket.getHomeRegion())
                .setIsLeaving(promoted.getIsMoveTarget()));
    StandbyService.attachStandby(settings, mapVersion);
    // Both homes have the same rows, and the other subscribers have had their events.
    settings.getSubscribersBuilderList().forEach(Subscriber.Builder::clearRequestsBackfill);
    bucket.setId(promoted.getId()).setHomeRegion(promoted.getHomeRegion());
    // The standby has not seen the versions that were replaced between two batches.
    long maxDateMillis =
        scheduler.getEpochMillis() + BucketService.MAX_INHERITED_DATE_LEAD.toMillis();
    bucket.setMinimumDateMillis(
        Math.max(
            bucket.getMinimumDateMillis(), Math.min(handover.deletedDateMillis(), maxDateMillis)));
  }

  private CompletableFuture<?> sendSettings(Bucket bucket) {
    return Futures.collectAll(
        view.getSnapshot().getShards(bucket.getHomeRegion()).stream()
            .map(
                shard ->
                    shardControl.setBucketSettings(
                        shard.getId(), bucket.getId(), bucket.getSettings()))
            .toList());
  }

  private static Bucket getBucket(ClusterMap map, String name, long targetId) {
    Bucket bucket = map.getBuckets(BucketService.getBucketIndex(map, name));
    require(
        Standbys.streamCopies(bucket).anyMatch(copy -> copy.getId() == targetId),
        Reason.NOT_FOUND,
        "The standby of bucket=%s was removed".formatted(name));
    return bucket;
  }

  static long getAttempt(BucketOrBuilder bucket) {
    return bucket.getSettings().getStandby().getFailoverAttempt();
  }
}

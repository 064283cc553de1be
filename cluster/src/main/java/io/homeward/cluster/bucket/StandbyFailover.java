package io.homeward.cluster.bucket;

import static io.homeward.cluster.map.MapEntries.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.map.LeaseProtocol;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.notification.NotificationTargets;
import io.homeward.cluster.view.BucketLease;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.HomeNumbers;
import io.homeward.cluster.view.ShardControl;
import io.homeward.cluster.view.StandbyProgress;
import io.homeward.cluster.view.StandbyProgress.Handover;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Abandonment;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketOrBuilder;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.ClusterMapOrBuilder;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.cluster.Subscriber;
import io.homeward.protocol.index.StandbyCheckpoint;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Swaps a bucket and its standby without losing a write, in durable, numbered attempts. An attempt
 * closes the primary's shards, waits until the standby has all their rows, and then ends in the
 * map: with the swap, or with the primary's reopening. Any request may advance it, even two at
 * once, and the map's leader finishes one that has stalled. The standby opens only with the swap's
 * settings, so the two homes never serve the bucket at once. A forced attempt does without the
 * primary once its {@link BucketLease} has expired.
 */
public final class StandbyFailover {
  /** Clients wait meanwhile, and their deadline must leave time for the reopening. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofMillis(1500);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration FENCE_POLL_INTERVAL = Duration.ofMillis(200);

  /**
   * How long a forced attempt waits for the standby after the leases have expired. A node in the
   * standby's region, whose own wait began a little later, may finish it meanwhile.
   */
  private static final Duration STANDBY_TIMEOUT = Duration.ofSeconds(15);

  /** About one batch, which a standby that keeps up takes within that timeout. */
  private static final long MAX_QUEUED_CHANGE_COUNT = 2048;

  /** Exceeds the numbers that the primary's home can have used since the map's leader asked it. */
  private static final long LOST_NUMBER_COUNT = 1L << 51;

  /** Leaves room for a thousand resumes below the largest version number. */
  private static final long MAX_MINIMUM_NUMBER = Long.MAX_VALUE - (1L << 58);

  /** S3 refuses a request from a clock that is further ahead. */
  private static final Duration MAX_DATE_LEAD = Duration.ofMinutes(15);

  private final ClusterView view;
  private final MapUpdater updater;
  private final LeaseProtocol leases;
  private final ShardControl shardControl;
  private final Scheduler scheduler;

  public StandbyFailover(
      ClusterView view,
      MapUpdater updater,
      LeaseProtocol leases,
      ShardControl shardControl,
      Scheduler scheduler) {
    this.leases = leases;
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
                      .thenCompose(
                          _ ->
                              beginAttempt(
                                  name, targetId, standby -> standby.setIsMoveTarget(isMove)))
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

  /**
   * Begins an attempt that swaps the homes even if the primary does not answer, unless one runs or
   * {@code targetId} is the primary. The map's leader, or the leader of the standby's first shard,
   * finishes it once every lease has expired.
   */
  public CompletableFuture<Bucket> forceFailover(String name, long targetId) {
    return view.refresh()
        .thenCompose(
            snapshot -> {
              Bucket bucket = getBucket(snapshot.getMap(), name, targetId);
              return bucket.getId() == targetId || getAttempt(bucket) != 0
                  ? completedFuture(bucket)
                  : shardControl
                      .inspectStandby(bucket)
                      .thenAccept(progress -> checkForcedFailover(bucket, progress))
                      .thenCompose(
                          _ ->
                              beginAttempt(
                                  name, targetId, standby -> standby.setIsFailoverForced(true)));
            });
  }

  /** Ends the attempt of {@code bucket}, if it has one, and returns the bucket as it is then. */
  public CompletableFuture<Bucket> finishAttempt(Bucket bucket) {
    if (getAttempt(bucket) == 0) {
      return completedFuture(bucket);
    }
    StandbyBucket standby = bucket.getSettings().getStandby();
    boolean isForced = standby.getIsFailoverForced();
    // A removed region may still run, so only a primary without a lease is taken for stopped.
    boolean awaitsLeases =
        isForced
            && (standby.getLeaseAttachment() != 0
                || !view.getSnapshot().isRegionLost(bucket.getHomeRegion()));
    var handover = new CompletableFuture<Optional<Handover>>();
    scheduler.execute(
        () -> {
          if (awaitsLeases) {
            awaitLeaseExpiry(bucket, handover);
          } else {
            scheduler.schedule(HANDOVER_TIMEOUT, () -> handover.complete(Optional.empty()));
          }
          // The first inspection asks the standby's shards while these travel.
          Standbys.streamCopies(bucket).forEach(this::sendSettings);
          pollHandover(bucket, handover);
        });
    return handover
        .thenCompose(
            outcome ->
                outcome.isEmpty() && isForced
                    ? awaitStandby(bucket, scheduler.getNanoTime() + STANDBY_TIMEOUT.toNanos())
                        .thenCompose(
                            progress ->
                                endAttempt(
                                    bucket,
                                    (map, current) -> abandonPrimary(map, current, progress)))
                    : endAttempt(
                        bucket,
                        (map, current) ->
                            outcome.ifPresentOrElse(
                                found -> handOver(map, current, found),
                                () -> reopenPrimary(current))))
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
                  progress.deliveryError().isEmpty()
                      || !Set.of(StandbyState.FOLLOWING, StandbyState.STALLED)
                          .contains(progress.state()),
                  Reason.UNAVAILABLE,
                  "The standby of bucket=%s takes no changes: %s"
                      .formatted(bucket.getName(), progress.deliveryError().orElse("")));
              require(
                  progress.state() == StandbyState.FOLLOWING,
                  progress.state() == StandbyState.FROZEN
                      ? Reason.INVALID_ARGUMENT
                      : Reason.UNAVAILABLE,
                  "The standby of bucket=%s has state=%s, so only --accept-data-loss lets it take over"
                      .formatted(bucket.getName(), progress.state()));
              require(
                  progress.queuedChangeCount() <= MAX_QUEUED_CHANGE_COUNT,
                  Reason.UNAVAILABLE,
                  "The standby of bucket=%s is too far behind".formatted(bucket.getName()));
            })
        // The standby's own search has covered its lost commits.
        .thenCompose(
            _ ->
                shardControl.findByteGaps(
                    Standbys.getStandby(bucket), /* mayHaveLostCommits= */ false))
        .thenCompose(
            gaps ->
                gaps.isPresent() ? completedFuture(gaps) : shardControl.findObsoleteSource(bucket))
        .thenAccept(
            gaps ->
                require(
                    gaps.isEmpty(),
                    Reason.UNAVAILABLE,
                    "The standby of bucket=%s may lack bytes, so only --accept-data-loss lets it take over: %s"
                        .formatted(bucket.getName(), gaps.orElse(""))));
  }

  /** Joins an attempt that runs. */
  private CompletableFuture<Bucket> beginAttempt(
      String name, long targetId, Consumer<StandbyBucket.Builder> setKind) {
    return updater.updateMap(
        map -> {
          Bucket.Builder bucket = getBucket(map.build(), name, targetId).toBuilder();
          if (bucket.getId() != targetId && getAttempt(bucket) == 0) {
            setKind.accept(
                bucket
                    .getSettingsBuilder()
                    .setGeneration(map.getVersion())
                    .setIsFailingOver(map.getFeatureVersion() >= FeatureVersion.V5)
                    .getStandbyBuilder()
                    .setFailoverAttempt(map.getVersion())
                    .clearIsLeaving());
            map.setBuckets(BucketService.getBucketIndex(map, name), bucket);
          }
          return bucket.build();
        });
  }

  /** No lease without the attempt begins once a quorum of the map's voters has saved it. */
  private void awaitLeaseExpiry(Bucket bucket, CompletableFuture<Optional<Handover>> handover) {
    if (!handover.isDone()) {
      leases
          .isSavedByQuorum(getAttempt(bucket))
          .thenAccept(
              isSaved -> {
                if (isSaved) {
                  scheduler.schedule(
                      BucketLease.EXPIRY_WAIT, () -> handover.complete(Optional.empty()));
                } else {
                  scheduler.schedule(FENCE_POLL_INTERVAL, () -> awaitLeaseExpiry(bucket, handover));
                }
              });
    }
  }

  private void pollHandover(Bucket bucket, CompletableFuture<Optional<Handover>> handover) {
    if (hasEnded(bucket)) {
      // Another node has ended the attempt.
      handover.complete(Optional.empty());
    }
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

  /**
   * Repeats the inspection until the standby has logged the attempt, that ends or the deadline
   * passes.
   */
  private CompletableFuture<StandbyProgress> awaitStandby(Bucket bucket, long deadlineNanos) {
    return shardControl
        .inspectStandby(bucket)
        .thenCompose(
            progress ->
                progress.hasLoggedAttempt()
                        || hasEnded(bucket)
                        || scheduler.getNanoTime() - deadlineNanos >= 0
                    ? completedFuture(progress)
                    : Futures.sleep(scheduler, FENCE_POLL_INTERVAL)
                        .thenCompose(_ -> awaitStandby(bucket, deadlineNanos)));
  }

  private boolean hasEnded(Bucket closed) {
    return view.getSnapshot()
        .findBucket(closed.getId())
        .filter(current -> getAttempt(current) == getAttempt(closed))
        .isEmpty();
  }

  /** A checkpoint also proves that every shard of the primary has logged its need for a lease. */
  private void checkForcedFailover(Bucket bucket, StandbyProgress progress) {
    require(
        progress.state() != StandbyState.UNREACHABLE,
        Reason.UNAVAILABLE,
        "The standby of bucket=%s does not answer".formatted(bucket.getName()));
    require(
        canReplacePrimary(bucket, progress),
        Reason.INVALID_ARGUMENT,
        "The standby of bucket=%s %s, so it can take over only after `homeward region remove-lost %s`"
            .formatted(
                bucket.getName(),
                progress.checkpoint().isEmpty()
                    ? "is not fully seeded"
                    : "has no lease on its primary, which needs index nodes in three regions",
                bucket.getHomeRegion()));
    require(
        computeMinimumNumber(view.getSnapshot().getMap(), bucket, progress.highestNumber())
            .isPresent(),
        Reason.LIMIT_EXCEEDED,
        "Forced failovers have used up the version numbers of region=%s"
            .formatted(bucket.getHomeRegion()));
  }

  /** Returns a number above all that the primary can have used, unless none is left. */
  static OptionalLong computeMinimumNumber(
      ClusterMapOrBuilder map, BucketOrBuilder bucket, long highestNumber) {
    long reachedNumber =
        Longs.max(
            highestNumber,
            bucket.getSettings().getMinimumNumber(),
            HomeNumbers.getReachedNumber(map, bucket.getHomeRegion()));
    return reachedNumber <= MAX_MINIMUM_NUMBER - LOST_NUMBER_COUNT
        ? OptionalLong.of(reachedNumber + LOST_NUMBER_COUNT)
        : OptionalLong.empty();
  }

  private boolean canReplacePrimary(BucketOrBuilder bucket, StandbyProgress progress) {
    long leaseAttachment = bucket.getSettings().getStandby().getLeaseAttachment();
    return progress.hasLoggedAttempt()
        && (view.getSnapshot().isRegionLost(bucket.getHomeRegion())
            || (leaseAttachment != 0
                && progress
                    .checkpoint()
                    .filter(checkpoint -> checkpoint.getAttachment() >= leaseAttachment)
                    .isPresent()));
  }

  private CompletableFuture<Bucket> endAttempt(
      Bucket closed, BiConsumer<ClusterMap.Builder, Bucket.Builder> end) {
    return updater.updateMapOptimistically(
        map -> {
          int index = BucketService.getBucketIndex(map, closed.getName());
          Bucket.Builder bucket = map.getBuckets(index).toBuilder();
          // If another node has ended it, the primary may have reopened since the handover.
          if (getAttempt(bucket) == getAttempt(closed)) {
            end.accept(map, bucket);
            bucket.getSettingsBuilder().setGeneration(map.getVersion()).clearIsFailingOver();
          }
          return map.setBuckets(index, bucket).getBuckets(index);
        });
  }

  private static void reopenPrimary(Bucket.Builder bucket) {
    bucket
        .getSettingsBuilder()
        .getStandbyBuilder()
        .clearFailoverAttempt()
        .clearIsMoveTarget()
        .clearIsFailoverForced();
  }

  private void handOver(ClusterMap.Builder map, Bucket.Builder bucket, Handover handover) {
    boolean isMove = bucket.getSettings().getStandby().getIsMoveTarget();
    swapHomes(map, bucket, handover).setIsLeaving(isMove);
    StandbyService.attachStandby(bucket.getSettingsBuilder(), map);
    // Both homes have the same rows.
    bucket.getSettingsBuilder().getSubscribersBuilderList().getLast().clearRequestsBackfill();
  }

  private void abandonPrimary(
      ClusterMap.Builder map, Bucket.Builder bucket, StandbyProgress progress) {
    OptionalLong nextNumber = computeMinimumNumber(map, bucket, progress.highestNumber());
    if (!canReplacePrimary(bucket, progress) || nextNumber.isEmpty()) {
      reopenPrimary(bucket);
      return;
    }
    var abandonment = Abandonment.newBuilder();
    // The positions of such a standby may cover rows that it lacks.
    if (!Standbys.awaitsComparison(map, bucket.build())) {
      abandonment
          .putAllSequencesBySourceShardId(progress.sequencesBySourceShardId())
          .setCompleteMillis(
              progress.checkpoint().map(StandbyCheckpoint::getTimeMillis).orElse(0L));
    }
    bucket.getSettings().getSubscribersList().stream()
        .filter(Subscriber::hasStandbyBucketId)
        .forEach(abandonment::setSubscriber);
    if (map.getFeatureVersion() >= FeatureVersion.V5) {
      abandonment.addAllSnapshots(progress.snapshots()).setHasDisjointNumbers(true);
    }
    Set<Long> backfillingIds =
        findUnfinishedBackfills(
            bucket.getSettings(),
            progress.checkpoint().orElse(StandbyCheckpoint.getDefaultInstance()));
    swapHomes(
            map,
            bucket,
            new Handover(nextNumber.getAsLong(), scheduler.getEpochMillis(), backfillingIds))
        .setAbandonment(abandonment);
    Standbys.removeSubscriber(bucket.getSettingsBuilder());
  }

  /** Returns the subscribers with a backfill that {@code checkpoint} does not show as delivered. */
  private static Set<Long> findUnfinishedBackfills(
      BucketSettings settings, StandbyCheckpoint checkpoint) {
    return settings.getSubscribersList().stream()
        .filter(Subscriber::hasEvents)
        .filter(
            each ->
                checkpoint.getBackfillingSubscriberIdsList().contains(each.getId())
                    || (each.getRequestsBackfill()
                        && checkpoint.getBackfilledAttachmentsBySubscriberIdOrDefault(
                                each.getId(), 0)
                            != each.getAttachment()))
        .map(Subscriber::getId)
        .collect(Collectors.toSet());
  }

  /** Returns the former primary. */
  private StandbyBucket.Builder swapHomes(
      ClusterMap.Builder map, Bucket.Builder bucket, Handover handover) {
    StandbyBucket promoted = bucket.getSettings().getStandby();
    BucketSettings.Builder settings = bucket.getSettingsBuilder();
    // Without a record, the former home's next bucket would start above this one's new numbers.
    HomeNumbers.recordNumber(map, bucket.getHomeRegion(), 0);
    HomeNumbers.recordNumber(map, promoted.getHomeRegion(), handover.nextNumber());
    if (map.getFeatureVersion() >= FeatureVersion.V5) {
      settings.setFailoverGeneration(promoted.getFailoverAttempt());
    }
    settings
        .setMinimumNumber(handover.nextNumber())
        .setStandby(
            StandbyBucket.newBuilder()
                .setId(bucket.getId())
                .setHomeRegion(bucket.getHomeRegion())
                .setSharesMasterKeys(promoted.getSharesMasterKeys()));
    if (view.getSnapshot().featureVersion() >= FeatureVersion.V5) {
      NotificationTargets.recordFormerHome(settings, bucket.getHomeRegion());
    }
    // The other subscribers have had the events of the existing objects.
    settings
        .getSubscribersBuilderList()
        .forEach(
            each ->
                each.setRequestsBackfill(
                    handover.backfillingSubscriberIds().contains(each.getId())));
    // The standby has not seen the versions that were replaced between two batches.
    long maxDateMillis = scheduler.getEpochMillis() + MAX_DATE_LEAD.toMillis();
    if (handover.deletedDateMillis() > maxDateMillis) {
      bucket.setPredecessorDateMillis(
          Math.max(bucket.getPredecessorDateMillis(), handover.deletedDateMillis()));
    }
    bucket
        .setId(promoted.getId())
        .setHomeRegion(promoted.getHomeRegion())
        .setMinimumDateMillis(
            Math.max(
                bucket.getMinimumDateMillis(),
                Math.min(handover.deletedDateMillis(), maxDateMillis)));
    return settings.getStandbyBuilder();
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

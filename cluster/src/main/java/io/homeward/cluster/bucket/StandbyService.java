package io.homeward.cluster.bucket;

import static io.homeward.cluster.map.MapEntries.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.MapSpread;
import io.homeward.cluster.view.ShardControl;
import io.homeward.cluster.view.StandbyProgress;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Units;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketOrBuilder;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.Subscriber;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds and removes the standbys of buckets. Each operation is one change of the map, which the
 * leaders of both homes' shards then follow. Any thread may call it, and futures fail with a {@link
 * ClusterException}.
 */
public final class StandbyService {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyService.class);

  private final ClusterView view;
  private final MapUpdater updater;
  private final ShardControl shardControl;
  private final RandomGenerator random;

  public StandbyService(
      ClusterView view, MapUpdater updater, ShardControl shardControl, RandomGenerator random) {
    this.view = view;
    this.updater = updater;
    this.shardControl = shardControl;
    this.random = random;
  }

  /** Starts seeding a standby in {@code region}, unless the bucket has one there. */
  public CompletableFuture<Bucket> addStandby(String name, String region) {
    return changeBucket(
        name,
        (map, bucket) -> {
          if (Standbys.hasStandby(bucket)) {
            String currentRegion = bucket.getSettings().getStandby().getHomeRegion();
            require(
                currentRegion.equals(region),
                Reason.ALREADY_EXISTS,
                "bucket=%s already has a standby in region=%s".formatted(name, currentRegion));
            // The former home of a bucket that has moved stays as its standby.
            bucket.getSettingsBuilder().getStandbyBuilder().clearIsLeaving();
            return;
          }
          checkNewStandby(new ClusterSnapshot(map.build()), bucket.build(), region);
          bucket
              .getSettingsBuilder()
              .getStandbyBuilder()
              .setId(Standbys.createStandbyId(bucket.getId(), random))
              .setHomeRegion(region);
          attachStandby(bucket.getSettingsBuilder(), map);
        });
  }

  /**
   * Deletes the standby with all its rows and bytes.
   *
   * @param acceptsLoss is needed unless the primary is known to have all that the standby has
   */
  public CompletableFuture<Bucket> removeStandby(String name, boolean acceptsLoss) {
    return findPrimary(name)
        .thenCompose(
            primary ->
                acceptsLoss
                    ? deleteStandby(primary)
                    : shardControl
                        .inspectStandby(primary)
                        .thenAccept(progress -> checkRemoval(primary, progress))
                        .thenCompose(_ -> deleteStandby(primary)));
  }

  /**
   * Repeats the backfill, which makes the standby's rows equal to the primary's and copies only the
   * bytes that it lacks.
   *
   * @param acceptsLoss also discards the versions whose commits the primary has lost
   */
  public CompletableFuture<Bucket> resyncStandby(String name, boolean acceptsLoss) {
    return findPrimary(name)
        .thenCompose(
            primary ->
                checkResync(primary, acceptsLoss)
                    .thenCompose(
                        _ ->
                            changeIfUnchanged(
                                primary,
                                (map, bucket) -> {
                                  attachStandby(bucket.getSettingsBuilder(), map);
                                  if (acceptsLoss) {
                                    bucket
                                        .getSettingsBuilder()
                                        .getStandbyBuilder()
                                        .clearAbandonment()
                                        .setConsentedAttachment(map.getVersion());
                                  }
                                })));
  }

  /**
   * Seeds a detached standby again, and removes the former home of a bucket that has moved. The
   * map's leader calls it repeatedly, for each bucket with a standby.
   */
  public CompletableFuture<?> maintainStandby(Bucket primary) {
    long attachment = Standbys.getAttachment(primary.getSettings());
    return shardControl
        .inspectStandby(primary)
        .thenCompose(
            progress -> {
              if (primary.getSettings().getStandby().getIsLeaving()
                  && progress.state() == StandbyState.FOLLOWING
                  && progress.primaryAwaitedBytes().equals(Optional.of(0L))) {
                LOG.info(
                    "All bytes of bucket={} have moved to region={}",
                    primary.getName(),
                    primary.getHomeRegion());
                return deleteStandby(primary);
              }
              if (progress.state() != StandbyState.DETACHED
                  || progress.attachment() != attachment) {
                return completedFuture(primary);
              }
              LOG.warn(
                  "The standby of bucket={} lacks changes, and gets another backfill",
                  primary.getName());
              return changeIfUnchanged(
                  primary, (map, bucket) -> attachStandby(bucket.getSettingsBuilder(), map));
            });
  }

  private CompletableFuture<Bucket> findPrimary(String name) {
    return view.refresh()
        .thenApply(
            snapshot -> {
              Bucket primary =
                  snapshot.getBuckets().get(BucketService.getBucketIndex(snapshot.getMap(), name));
              requireStandby(primary);
              return primary;
            });
  }

  /** A former primary frees the ranges that it has held once it follows the new one. */
  private CompletableFuture<Void> checkResync(Bucket primary, boolean acceptsLoss) {
    if (!primary.getSettings().getStandby().hasAbandonment()) {
      return completedFuture(null);
    }
    require(
        acceptsLoss,
        Reason.INVALID_ARGUMENT,
        "The former primary of bucket=%s may have writes that the new one lacks; `homeward bucket standby lost-writes` lists them. Confirm with --accept-data-loss"
            .formatted(primary.getName()));
    return shardControl
        .inspectStandby(primary)
        .thenAccept(
            progress ->
                require(
                    progress.primaryAwaitedBytes().equals(Optional.of(0L)),
                    Reason.UNAVAILABLE,
                    "bucket=%s may still await bytes from its former primary. Wait for them, or delete the objects that `homeward lost-keys` lists"
                        .formatted(primary.getName())));
  }

  private static void checkRemoval(Bucket primary, StandbyProgress progress) {
    String name = primary.getName();
    String risk =
        progress.state() == StandbyState.FROZEN
                || primary.getSettings().getStandby().hasAbandonment()
            ? "it may have writes that the primary lacks"
            : progress
                .primaryAwaitedBytes()
                .map(
                    byteCount ->
                        byteCount == 0
                            ? ""
                            : "the primary still awaits %s from it"
                                .formatted(Units.formatSize(byteCount)))
                .orElse("the primary does not answer");
    require(
        risk.isEmpty(),
        Reason.INVALID_ARGUMENT,
        "The standby of bucket=%s may hold the only copy of some objects, because %s. Wait, or confirm with --accept-data-loss"
            .formatted(name, risk));
  }

  private CompletableFuture<Bucket> deleteStandby(Bucket inspected) {
    return changeIfUnchanged(
        inspected,
        (map, bucket) -> {
          BucketSettings.Builder settings = bucket.getSettingsBuilder();
          BucketDeleter.evictOldestRecordIfFull(map);
          map.addDeletedBucketsBuilder()
              .setId(settings.getStandby().getId())
              .setHomeRegion(settings.getStandby().getHomeRegion())
              .setAttempt(map.getVersion())
              .setWasStandby(true);
          removeSubscriber(settings.clearStandby()).setGeneration(map.getVersion());
        });
  }

  /** Any failover since {@code inspected} has changed the attachment, or is still running. */
  private CompletableFuture<Bucket> changeIfUnchanged(
      Bucket inspected, BiConsumer<ClusterMap.Builder, Bucket.Builder> change) {
    return changeBucket(
        inspected.getName(),
        (map, bucket) -> {
          requireStandby(bucket);
          require(
              Standbys.getAttachment(bucket.getSettings())
                      == Standbys.getAttachment(inspected.getSettings())
                  && bucket.getSettings().getStandby().equals(inspected.getSettings().getStandby()),
              Reason.UNAVAILABLE,
              "The standby of bucket=%s has changed meanwhile; repeat the request"
                  .formatted(bucket.getName()));
          change.accept(map, bucket);
        });
  }

  private static void checkNewStandby(ClusterSnapshot snapshot, Bucket bucket, String region) {
    require(
        snapshot.featureVersion() >= FeatureVersion.V4,
        Reason.INVALID_ARGUMENT,
        "A standby needs feature version 4; upgrade every node first");
    List<String> otherHomes =
        snapshot.getHomeRegionNames().stream()
            .filter(home -> !home.equals(bucket.getHomeRegion()))
            .toList();
    require(
        otherHomes.contains(region),
        Reason.INVALID_ARGUMENT,
        "region=%s cannot hold the standby of bucket=%s, whose home is %s; the other regions with an index are %s"
            .formatted(region, bucket.getName(), bucket.getHomeRegion(), otherHomes));
    require(
        !snapshot.getActiveNodes(region, Role.ROLE_GATEWAY).isEmpty(),
        Reason.INVALID_ARGUMENT,
        "region=%s has no gateway, which would copy the standby's bytes".formatted(region));
    require(
        !snapshot.isRegionLost(bucket.getHomeRegion()),
        Reason.INVALID_ARGUMENT,
        "bucket=%s was lost with its home region=%s"
            .formatted(bucket.getName(), bucket.getHomeRegion()));
    require(
        !bucket.hasDeletion(),
        Reason.UNAVAILABLE,
        "bucket=%s is being deleted".formatted(bucket.getName()));
  }

  private static void requireStandby(BucketOrBuilder bucket) {
    require(
        StandbyFailover.getAttempt(bucket) == 0,
        Reason.UNAVAILABLE,
        "bucket=%s is failing over".formatted(bucket.getName()));
    require(
        Standbys.hasStandby(bucket),
        Reason.NOT_FOUND,
        "bucket=%s has no standby".formatted(bucket.getName()));
  }

  /** A map version as the attachment rises, also across a resume of the map. */
  static void attachStandby(BucketSettings.Builder settings, ClusterMap.Builder map) {
    long mapVersion = map.getVersion();
    // Otherwise the loss of the map's region would stop a primary that nothing can replace.
    if (settings.getStandby().getLeaseAttachment() == 0
        && MapSpread.isEnabled(new ClusterSnapshot(map.build()))) {
      settings.getStandbyBuilder().setLeaseAttachment(mapVersion);
    }
    long standbyId = settings.getStandby().getId();
    removeSubscriber(settings)
        .setGeneration(mapVersion)
        .addSubscribersBuilder()
        .setId(standbyId)
        .setStandbyBucketId(standbyId)
        .setAttachment(mapVersion)
        .setRequestsBackfill(true);
  }

  static BucketSettings.Builder removeSubscriber(BucketSettings.Builder settings) {
    List<Subscriber> others =
        settings.getSubscribersList().stream().filter(each -> !each.hasStandbyBucketId()).toList();
    return settings.clearSubscribers().addAllSubscribers(others);
  }

  private CompletableFuture<Bucket> changeBucket(
      String name, BiConsumer<ClusterMap.Builder, Bucket.Builder> change) {
    return updater.updateMap(
        map -> {
          int index = BucketService.getBucketIndex(map, name);
          Bucket.Builder bucket = map.getBuckets(index).toBuilder();
          change.accept(map, bucket);
          return map.setBuckets(index, bucket).getBuckets(index);
        });
  }
}

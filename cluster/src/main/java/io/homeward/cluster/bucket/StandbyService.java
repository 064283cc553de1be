package io.homeward.cluster.bucket;

import static io.homeward.cluster.map.MapEntries.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.HomeNumbers;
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
import io.homeward.protocol.cluster.DeletedBucket;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.index.LoggedRole;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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

  /** A proof that has failed may have scanned a whole home. */
  private static final int PROOF_RETRY_ROUND_COUNT = 10;

  private final ClusterView view;
  private final MapUpdater updater;
  private final ShardControl shardControl;
  private final RandomGenerator random;
  private final Map<Long, Integer> skippedRoundCountsByStandbyId = new ConcurrentHashMap<>();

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
          createStandby(map, bucket, region, random);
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
                    ? deleteStandby(primary, /* acceptsLoss= */ true)
                    : shardControl
                        .inspectStandby(primary)
                        .thenCompose(progress -> findRemovalRisk(primary, progress))
                        .thenCompose(
                            risk -> {
                              require(
                                  risk.isEmpty(),
                                  Reason.INVALID_ARGUMENT,
                                  "The standby of bucket=%s may hold the only copy of some objects, because %s. Wait, or confirm with --accept-data-loss"
                                      .formatted(name, risk.orElse("")));
                              return deleteStandby(primary, /* acceptsLoss= */ false);
                            }));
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
                                (map, bucket) -> restartSeeding(map, bucket, acceptsLoss))));
  }

  /**
   * Ends a lease once fewer than three homes are left, seeds a detached standby again, removes the
   * former home of a bucket that has moved, and records leaps of the primary's numbers. The map's
   * leader calls it repeatedly, for each bucket with a standby.
   */
  public CompletableFuture<?> maintainStandby(Bucket primary) {
    if (hasObsoleteLease(view.getSnapshot(), primary)) {
      return changeIfUnchanged(
          primary,
          (map, bucket) -> {
            if (hasObsoleteLease(new ClusterSnapshot(map.build()), bucket)) {
              bucket
                  .getSettingsBuilder()
                  .setGeneration(map.getVersion())
                  .getStandbyBuilder()
                  .clearLeaseAttachment();
            }
          });
    }
    return shardControl
        .inspectStandby(primary)
        .thenCompose(
            progress ->
                recordNumber(primary.getHomeRegion(), progress.highestNumber())
                    .thenCompose(_ -> advanceStandby(primary, progress)));
  }

  private CompletableFuture<?> advanceStandby(Bucket primary, StandbyProgress progress) {
    if (primary.getSettings().getStandby().getIsLeaving()
        && progress.state() == StandbyState.FOLLOWING
        && progress.primaryAwaitedBytes().equals(Optional.of(0L))) {
      return finishMove(primary, progress);
    }
    if (progress.state() != StandbyState.DETACHED
        || progress.attachment() != Standbys.getAttachment(primary.getSettings())) {
      return completedFuture(primary);
    }
    LOG.warn(
        "The standby of bucket={} lacks changes, and gets another backfill", primary.getName());
    return changeIfUnchanged(
        primary, (map, bucket) -> attachStandby(bucket.getSettingsBuilder(), map));
  }

  private CompletableFuture<Bucket> finishMove(Bucket primary, StandbyProgress progress) {
    long standbyId = primary.getSettings().getStandby().getId();
    if (skippedRoundCountsByStandbyId.computeIfPresent(
            standbyId, (_, count) -> count < PROOF_RETRY_ROUND_COUNT ? count + 1 : null)
        != null) {
      return completedFuture(primary);
    }
    return findRemovalRisk(primary, progress)
        .thenCompose(
            risk -> {
              if (risk.isPresent()) {
                LOG.warn(
                    "The former home of bucket={} keeps its copy, because {}",
                    primary.getName(),
                    risk.get());
                skippedRoundCountsByStandbyId.put(standbyId, 0);
                return completedFuture(primary);
              }
              LOG.info(
                  "All bytes of bucket={} have moved to region={}",
                  primary.getName(),
                  primary.getHomeRegion());
              return deleteStandby(primary, /* acceptsLoss= */ false);
            });
  }

  /** A standby hears of its primary's numbers only with a change, so it misses most resumes. */
  private CompletableFuture<?> recordNumber(String region, long number) {
    ClusterSnapshot snapshot = view.getSnapshot();
    if (snapshot.featureVersion() < FeatureVersion.V5
        || number - HomeNumbers.getReachedNumber(snapshot.getMap(), region)
            < HomeNumbers.MIN_SKIP) {
      return completedFuture(null);
    }
    return updater.updateMap(
        map -> {
          HomeNumbers.recordNumber(map, region, number);
          return map;
        });
  }

  static void createStandby(
      ClusterMap.Builder map, Bucket.Builder bucket, String region, RandomGenerator random) {
    bucket
        .getSettingsBuilder()
        .setStandby(
            StandbyBucket.newBuilder()
                .setId(Standbys.createStandbyId(bucket.getId(), random))
                .setHomeRegion(region)
                .setSharesMasterKeys(map.getFeatureVersion() >= FeatureVersion.V5));
    attachStandby(bucket.getSettingsBuilder(), map);
  }

  private void restartSeeding(ClusterMap.Builder map, Bucket.Builder bucket, boolean acceptsLoss) {
    StandbyBucket standby = bucket.getSettings().getStandby();
    if (mayReuseNumbers(standby)) {
      // It would keep the bytes of a write of its own that has the number of one in the primary.
      recordRemoval(map, bucket, standby.getId(), standby.getHomeRegion(), acceptsLoss);
      createStandby(map, bucket, standby.getHomeRegion(), random);
      return;
    }
    attachStandby(bucket.getSettingsBuilder(), map);
    if (acceptsLoss) {
      bucket
          .getSettingsBuilder()
          .getStandbyBuilder()
          .clearAbandonment()
          .setConsentedAttachment(map.getVersion());
    }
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

  /**
   * A former primary frees the ranges that it has held once it follows the new one. So does a
   * primary that meets another attachment only after a forced failover.
   */
  private CompletableFuture<Void> checkResync(Bucket primary, boolean acceptsLoss) {
    boolean isAbandoned = primary.getSettings().getStandby().hasAbandonment();
    require(
        acceptsLoss || !isAbandoned,
        Reason.INVALID_ARGUMENT,
        "The former primary of bucket=%s may have writes that the new one lacks; `homeward bucket standby lost-writes` lists them. Confirm with --accept-data-loss"
            .formatted(primary.getName()));
    return shardControl
        .inspectStandby(primary)
        .thenCompose(
            progress -> {
              Optional<String> doubt = findDoubtAboutRows(primary, progress);
              require(
                  doubt.isEmpty(),
                  Reason.UNAVAILABLE,
                  "The standby of bucket=%s keeps its rows, because %s"
                      .formatted(primary.getName(), doubt.orElse("")));
              require(
                  !isAbandoned || progress.primaryAwaitedBytes().equals(Optional.of(0L)),
                  Reason.UNAVAILABLE,
                  "bucket=%s may still await bytes from its former primary. Wait for them, or delete the objects that `homeward lost-keys` lists"
                      .formatted(primary.getName()));
              return mayReuseNumbers(primary.getSettings().getStandby())
                  ? shardControl.findByteGaps(primary, /* mayHaveLostCommits= */ true)
                  : completedFuture(Optional.<String>empty());
            })
        .thenAccept(
            gaps ->
                require(
                    gaps.isEmpty(),
                    Reason.UNAVAILABLE,
                    "This resync deletes the former primary, but bucket=%s may lack bytes: %s. Wait, or delete the objects that `homeward lost-keys` lists"
                        .formatted(primary.getName(), gaps.orElse(""))));
  }

  /**
   * Returns whether {@code standby} is a former primary since a failover below feature version 5.
   */
  private static boolean mayReuseNumbers(StandbyBucket standby) {
    return standby.hasAbandonment() && !standby.getAbandonment().getHasDisjointNumbers();
  }

  private Optional<String> findDoubtAboutRows(Bucket primary, StandbyProgress progress) {
    if (progress.primaryAwaitedBytes().isEmpty()) {
      return Optional.of("the primary does not answer");
    }
    if (progress.state() != StandbyState.FROZEN
        && progress.sourceRoles().stream().anyMatch(LoggedRole::getHasForcedResume)
        && Standbys.awaitsComparison(view.getSnapshot().getMap(), primary)) {
      return Optional.of("the comparison of both copies after the upgrade has not ended");
    }
    return progress.sourceRoles().stream().allMatch(role -> Standbys.isConfirmed(role, primary))
        ? Optional.empty()
        : Optional.of("the primary's shards lack its last failover");
  }

  /** An empty result proves that the primary has all rows and bytes that the standby has. */
  private CompletableFuture<Optional<String>> findRemovalRisk(
      Bucket primary, StandbyProgress progress) {
    if (progress.state() == StandbyState.FROZEN
        || primary.getSettings().getStandby().hasAbandonment()) {
      return completedFuture(Optional.of("it may have writes that the primary lacks"));
    }
    Optional<String> doubt = findDoubtAboutRows(primary, progress);
    if (doubt.isPresent()) {
      return completedFuture(doubt);
    }
    boolean mayHaveLostCommits =
        progress.sourceRoles().stream().anyMatch(LoggedRole::getHasForcedResume);
    if (mayHaveLostCommits
        && (progress.state() == StandbyState.UNREACHABLE
            || progress.attachment() != Standbys.getAttachment(primary.getSettings()))) {
      return completedFuture(
          Optional.of("it cannot be compared with the primary, which may have lost commits"));
    }
    long awaitedByteCount = progress.primaryAwaitedBytes().orElseThrow();
    if (awaitedByteCount > 0) {
      return completedFuture(
          Optional.of(
              "the primary still awaits %s from it".formatted(Units.formatSize(awaitedByteCount))));
    }
    // A resync after a forced failover keeps the parts that never reached the primary.
    boolean mayLackParts = primary.getSettings().getStandby().getConsentedAttachment() != 0;
    return shardControl
        .findByteGaps(primary, mayHaveLostCommits || mayLackParts)
        .thenApply(gaps -> gaps.map("the primary may lack bytes: %s"::formatted));
  }

  private CompletableFuture<Bucket> deleteStandby(Bucket inspected, boolean acceptsLoss) {
    return changeIfUnchanged(
        inspected,
        (map, bucket) -> {
          BucketSettings.Builder settings = bucket.getSettingsBuilder();
          StandbyBucket standby = settings.getStandby();
          recordRemoval(map, bucket, standby.getId(), standby.getHomeRegion(), acceptsLoss);
          Standbys.removeSubscriber(settings.clearStandby()).setGeneration(map.getVersion());
        });
  }

  /** Has {@code region} purge the copy {@code copyId} of {@code bucket}. */
  static void recordRemoval(
      ClusterMap.Builder map,
      BucketOrBuilder bucket,
      long copyId,
      String region,
      boolean acceptsLoss) {
    DeletionRecords.addRecord(
        map,
        DeletedBucket.newBuilder()
            .setId(copyId)
            .setHomeRegion(region)
            .setNameHash(bucket.getName().hashCode())
            .setAttempt(map.getVersion())
            .setWasStandby(true)
            .setIsLossAccepted(acceptsLoss && map.getFeatureVersion() >= FeatureVersion.V5)
            .build());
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

  /** Otherwise the loss of the region with most of the map's voters would stop the primary. */
  private static boolean allowsLease(ClusterSnapshot snapshot) {
    return MapSpread.isPossible(snapshot, _ -> true);
  }

  /** A removed home may still run, so the failover of its buckets must wait for their leases. */
  private static boolean hasObsoleteLease(ClusterSnapshot snapshot, BucketOrBuilder primary) {
    return primary.getSettings().getStandby().getLeaseAttachment() != 0
        && !allowsLease(snapshot)
        && !snapshot.isRegionLost(primary.getHomeRegion());
  }

  /** A map version as the attachment rises, also across a resume of the map. */
  static void attachStandby(BucketSettings.Builder settings, ClusterMap.Builder map) {
    long mapVersion = map.getVersion();
    if (settings.getStandby().getLeaseAttachment() == 0
        && allowsLease(new ClusterSnapshot(map.build()))) {
      settings.getStandbyBuilder().setLeaseAttachment(mapVersion);
    }
    long standbyId = settings.getStandby().getId();
    Standbys.removeSubscriber(settings)
        .setGeneration(mapVersion)
        .addSubscribersBuilder()
        .setId(standbyId)
        .setStandbyBucketId(standbyId)
        .setAttachment(mapVersion)
        .setRequestsBackfill(true);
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

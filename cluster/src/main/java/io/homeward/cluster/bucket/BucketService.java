package io.homeward.cluster.bucket;

import static io.homeward.cluster.map.MapEntries.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.access.AccessEnforcer;
import io.homeward.cluster.map.MapEntries;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.notification.NotificationTargets;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.Revocations;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.ClusterMapOrBuilder;
import io.homeward.protocol.cluster.DeletedBucket;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.object.Tag;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Creates and configures buckets. */
public final class BucketService implements BucketClient {
  private static final int MAX_BUCKET_COUNT = 10_000;

  /** Keeps a key from having one Last-Modified in a deleted bucket and in its successor. */
  private static final Duration RECREATION_DELAY = Duration.ofSeconds(1);

  /** A date further ahead comes from a wrong clock, and would misdate every new object. */
  static final Duration MAX_INHERITED_DATE_LEAD = Duration.ofSeconds(5);

  private record Creation(@Nullable Bucket bucket, long deletedBucketId) {}

  private final ClusterView view;
  private final MapUpdater updater;
  private final BucketDeleter deleter;
  private final AccessEnforcer enforcer;
  private final Scheduler scheduler;
  private final RandomGenerator random;

  public BucketService(
      ClusterView view,
      MapUpdater updater,
      BucketDeleter deleter,
      AccessEnforcer enforcer,
      Scheduler scheduler,
      RandomGenerator random) {
    this.view = view;
    this.updater = updater;
    this.deleter = deleter;
    this.enforcer = enforcer;
    this.scheduler = scheduler;
    this.random = random;
  }

  @Override
  public BucketClient withPrecondition(Consumer<ClusterMapOrBuilder> precondition) {
    return withUpdater(updater.withPrecondition(precondition));
  }

  @Override
  public <T> CompletableFuture<T> runWithin(
      Duration timeout, Function<BucketClient, CompletableFuture<T>> request) {
    return updater.runWithin(timeout, limited -> request.apply(withUpdater(limited)));
  }

  private BucketService withUpdater(MapUpdater newUpdater) {
    return new BucketService(view, newUpdater, deleter, enforcer, scheduler, random);
  }

  @Override
  public CompletableFuture<Bucket> createBucket(String name, String homeRegion, List<Tag> tags) {
    return addBucket(name, homeRegion, tags, /* awaitedBucketId= */ 0);
  }

  /** Waits once for each deleted bucket of this name, other than {@code awaitedBucketId}. */
  private CompletableFuture<Bucket> addBucket(
      String name, String homeRegion, List<Tag> tags, long awaitedBucketId) {
    return updater
        .updateMap(map -> tryAddBucket(map, name, homeRegion, tags, awaitedBucketId))
        .thenCompose(
            creation ->
                creation.bucket() != null
                    ? completedFuture(creation.bucket())
                    : Futures.sleep(scheduler, RECREATION_DELAY)
                        .thenCompose(
                            _ -> addBucket(name, homeRegion, tags, creation.deletedBucketId())));
  }

  private Creation tryAddBucket(
      ClusterMap.Builder map,
      String name,
      String homeRegion,
      List<Tag> tags,
      long awaitedBucketId) {
    var snapshot = new ClusterSnapshot(map.build());
    String home = homeRegion.isEmpty() ? map.getDefaultHomeRegion() : homeRegion;
    require(
        snapshot.getHomeRegionNames().contains(home)
            && snapshot.findRegion(home).orElseThrow().getState()
                == RegionState.REGION_STATE_ACTIVE,
        Reason.INVALID_ARGUMENT,
        "region=%s cannot be a bucket's home; the regions with an index are %s"
            .formatted(home, snapshot.getHomeRegionNames()));
    require(
        snapshot.findBucket(name).isEmpty(),
        Reason.ALREADY_EXISTS,
        "bucket=%s already exists".formatted(name));
    require(
        map.getBucketsCount() < MAX_BUCKET_COUNT,
        Reason.LIMIT_EXCEEDED,
        "A cluster holds at most %d buckets".formatted(MAX_BUCKET_COUNT));
    List<DeletedBucket> predecessors =
        map.getDeletedBucketsList().stream()
            .filter(deleted -> deleted.getNameHash() == name.hashCode())
            .toList();
    long deletedBucketId =
        predecessors.isEmpty() ? awaitedBucketId : predecessors.getLast().getId();
    if (deletedBucketId != awaitedBucketId) {
      return new Creation(null, deletedBucketId);
    }
    // A counter could repeat an id after a forced resume of the map group.
    Bucket bucket =
        Bucket.newBuilder()
            .setId(random.nextLong(1L << Integer.SIZE, Long.MAX_VALUE))
            .setName(name)
            .setHomeRegion(home)
            .setCreatedAtMillis(scheduler.getEpochMillis())
            .setMinimumDateMillis(selectMinimumDate(map, predecessors))
            .setPredecessorDateMillis(streamDeletedDates(map, predecessors).max().orElse(0))
            .build();
    map.addBuckets(bucket);
    if (!tags.isEmpty()) {
      applySettingsChange(map, name, settings -> settings.addAllTags(tags));
    }
    return new Creation(map.getBuckets(getBucketIndex(map, name)), deletedBucketId);
  }

  @Override
  public CompletableFuture<Void> deleteBucket(String name) {
    return deleter.deleteBucket(name, updater);
  }

  @Override
  public CompletableFuture<Void> setShipHomeFirst(String name, boolean isEnabled) {
    return updater
        .updateMap(
            map -> {
              changeBucket(map, name, bucket -> bucket.setShipHomeFirst(isEnabled));
              if (!isEnabled) {
                return List.<Shard>of();
              }
              // A gateway with an older map would acknowledge any key's upload from nearby disks.
              Revocations.withdrawAllPrincipals(map);
              return listShards(map, name);
            })
        .thenCompose(
            shards ->
                isEnabled ? confirmChange(shards, "ship-home-first", name) : completedFuture(null));
  }

  @Override
  public CompletableFuture<Bucket> confirmDocuments(String name) {
    return fenceOlderDocuments(view.getSnapshot(), name);
  }

  @Override
  public CompletableFuture<Void> setCors(String name, String corsXml) {
    return updater
        .updateMap(
            map -> {
              changeBucket(map, name, bucket -> bucket.setCorsXml(corsXml));
              return withdrawDocuments(map, name);
            })
        .thenCompose(shards -> confirmChange(shards, "CORS document", name));
  }

  @Override
  public CompletableFuture<Void> setPolicy(String name, String policyJson) {
    return updater
        .updateMap(
            map -> {
              // Every supported policy is public.
              require(
                  policyJson.isEmpty()
                      || !map.getBuckets(getBucketIndex(map, name))
                          .getSettings()
                          .getPublicAccessBlock()
                          .getBlockPublicPolicy(),
                  Reason.ACCESS_DENIED,
                  "bucket=%s has BlockPublicPolicy, so it accepts no public policy"
                      .formatted(name));
              changeBucket(
                  map, name, bucket -> bucket.setPolicyJson(policyJson).clearPolicyResumeVersion());
              return withdrawDocuments(map, name);
            })
        .thenCompose(shards -> confirmChange(shards, "policy", name));
  }

  @Override
  public CompletableFuture<Void> changeSettings(
      String name, Consumer<BucketSettings.Builder> change) {
    return updater
        .updateMap(
            map -> {
              applySettingsChange(map, name, change);
              return withdrawDocuments(map, name);
            })
        .thenCompose(
            shards ->
                confirmChange(shards, "configuration", name)
                    .thenCompose(
                        _ -> confirmSavedSettings(shards.getFirst().getHomeRegion(), name)));
  }

  private static void applySettingsChange(
      ClusterMap.Builder map, String name, Consumer<BucketSettings.Builder> change) {
    changeBucket(
        map,
        name,
        bucket -> {
          BucketSettings original = bucket.getSettings();
          change.accept(bucket.getSettingsBuilder());
          NotificationTargets.followRules(map, bucket);
          SettingsLimits.checkGrowth(map, original, bucket.getSettings());
          bucket.getSettingsBuilder().setGeneration(map.getVersion());
          return bucket;
        });
  }

  /**
   * A home that resumes while the map's leader is unreachable logs the settings from its own
   * copies.
   */
  private CompletableFuture<Void> confirmSavedSettings(String homeRegion, String name) {
    List<Node> indexNodes =
        view.getSnapshot().getIndexNodes().stream()
            .filter(node -> node.getRegion().equals(homeRegion))
            .toList();
    return enforcer
        .confirmSavedByMajority(indexNodes)
        .thenAccept(
            laggingNodes ->
                require(
                    laggingNodes.isEmpty(),
                    Reason.UNAVAILABLE,
                    "%s did not save the new configuration of bucket=%s; repeat the request"
                        .formatted(laggingNodes.stream().map(Node::getName).toList(), name)));
  }

  /** Returns the shards that must confirm the change. */
  private static List<Shard> withdrawDocuments(ClusterMap.Builder map, String name) {
    Bucket bucket = map.getBuckets(getBucketIndex(map, name));
    Revocations.revokePrincipal(map, Revocations.getPrincipalId(bucket));
    return listShards(map, name);
  }

  private static List<Shard> listShards(ClusterMap.Builder map, String name) {
    Bucket bucket = map.getBuckets(getBucketIndex(map, name));
    return new ClusterSnapshot(map.build()).getShards(bucket.getHomeRegion());
  }

  private CompletableFuture<Void> confirmChange(
      List<Shard> shards, String documentName, String name) {
    return enforcer
        .confirmRevocation(shards, List.of())
        .thenAccept(
            unconfirmed ->
                require(
                    unconfirmed.isEmpty(),
                    Reason.UNAVAILABLE,
                    "The previous %s of bucket=%s may still apply, because %s did not answer; repeat the request"
                        .formatted(documentName, name, unconfirmed)));
  }

  /** Without this, a read of an unconfirmed change could be followed by one of its predecessor. */
  private CompletableFuture<Bucket> fenceOlderDocuments(ClusterSnapshot snapshot, String name) {
    Bucket bucket = snapshot.findBucket(name).orElse(null);
    if (bucket == null) {
      return CompletableFuture.failedFuture(
          new ClusterException(Reason.NOT_FOUND, "bucket=%s does not exist".formatted(name)));
    }
    if (snapshot.isAccessEnforced()) {
      return completedFuture(bucket);
    }
    return enforcer
        .raiseShards(snapshot.getShards(bucket.getHomeRegion()), snapshot.getMap())
        .thenApply(
            failedShards -> {
              require(
                  failedShards.isEmpty(),
                  Reason.UNAVAILABLE,
                  "shardIds=%s of bucket=%s did not answer"
                      .formatted(failedShards.stream().map(Shard::getId).toList(), name));
              return bucket;
            });
  }

  private static ClusterMap.Builder changeBucket(
      ClusterMap.Builder map, String name, UnaryOperator<Bucket.Builder> change) {
    int index = getBucketIndex(map, name);
    String homeRegion = map.getBuckets(index).getHomeRegion();
    require(
        !new ClusterSnapshot(map.build()).isRegionLost(homeRegion),
        Reason.UNAVAILABLE,
        "bucket=%s was lost with its home region=%s, and can only be deleted"
            .formatted(name, homeRegion));
    return map.setBuckets(index, change.apply(map.getBuckets(index).toBuilder()));
  }

  static int getBucketIndex(ClusterMapOrBuilder map, String name) {
    return MapEntries.getIndex(
        map.getBucketsList(), bucket -> bucket.getName().equals(name), "bucket=" + name);
  }

  private long selectMinimumDate(ClusterMap.Builder map, List<DeletedBucket> predecessors) {
    long maxDateMillis = scheduler.getEpochMillis() + MAX_INHERITED_DATE_LEAD.toMillis();
    return streamDeletedDates(map, predecessors)
        .filter(dateMillis -> dateMillis <= maxDateMillis)
        .max()
        .orElse(0);
  }

  private static LongStream streamDeletedDates(
      ClusterMap.Builder map, List<DeletedBucket> predecessors) {
    return LongStream.concat(
        LongStream.of(map.getEvictedDateMillis()),
        predecessors.stream().mapToLong(DeletedBucket::getLatestDateMillis));
  }
}

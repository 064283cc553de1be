package io.homeward.cluster;

import static io.homeward.cluster.MapEntries.require;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.access.Withdrawals;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.RegionState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Creates and configures buckets. */
final class BucketService implements BucketClient {
  private static final int MAX_BUCKET_COUNT = 10_000;

  private final ClusterView view;
  private final MapUpdater updater;
  private final BucketDeleter deleter;
  private final AccessEnforcer enforcer;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Runnable precondition;

  BucketService(
      ClusterView view,
      MapUpdater updater,
      BucketDeleter deleter,
      AccessEnforcer enforcer,
      Scheduler scheduler,
      RandomGenerator random) {
    this(view, updater, deleter, enforcer, scheduler, random, () -> {});
  }

  private BucketService(
      ClusterView view,
      MapUpdater updater,
      BucketDeleter deleter,
      AccessEnforcer enforcer,
      Scheduler scheduler,
      RandomGenerator random,
      Runnable precondition) {
    this.precondition = precondition;
    this.view = view;
    this.updater = updater;
    this.deleter = deleter;
    this.enforcer = enforcer;
    this.scheduler = scheduler;
    this.random = random;
  }

  @Override
  public BucketClient withPrecondition(Runnable newPrecondition) {
    return new BucketService(view, updater, deleter, enforcer, scheduler, random, newPrecondition);
  }

  @Override
  public CompletableFuture<Bucket> createBucket(String name, String homeRegion) {
    return updateMap(
        map -> {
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
          // A counter could repeat an id after a forced resume of the map group.
          Bucket bucket =
              Bucket.newBuilder()
                  .setId(random.nextLong(1L << Integer.SIZE, Long.MAX_VALUE))
                  .setName(name)
                  .setHomeRegion(home)
                  .setCreatedAtMillis(scheduler.getEpochMillis())
                  .build();
          map.addBuckets(bucket);
          return bucket;
        });
  }

  @Override
  public CompletableFuture<Void> deleteBucket(String name) {
    return deleter.deleteBucket(name, precondition);
  }

  @Override
  public CompletableFuture<Void> setShipHomeFirst(String name, boolean isEnabled) {
    return updateMap(map -> changeBucket(map, name, bucket -> bucket.setShipHomeFirst(isEnabled)))
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> setCors(String name, String corsXml) {
    return updateMap(map -> changeBucket(map, name, bucket -> bucket.setCorsXml(corsXml)))
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> setPolicy(String name, String policyJson) {
    return updateMap(
            map -> {
              changeBucket(
                  map, name, bucket -> bucket.setPolicyJson(policyJson).clearPolicyResumeVersion());
              Bucket changed = map.getBuckets(getBucketIndex(map, name));
              Withdrawals.withdrawPrincipal(map, Withdrawals.getPrincipalId(changed));
              return changed.getHomeRegion();
            })
        .thenCompose(
            home -> enforcer.confirmWithdrawal(view.getSnapshot().getShards(home), List.of()))
        .thenAccept(
            unconfirmed ->
                require(
                    unconfirmed.isEmpty(),
                    Reason.UNAVAILABLE,
                    "The previous policy of bucket=%s may still apply, because %s did not answer; repeat the request"
                        .formatted(name, unconfirmed)));
  }

  private <T> CompletableFuture<T> updateMap(Function<ClusterMap.Builder, T> change) {
    return updater.updateMap(
        map -> {
          precondition.run();
          return change.apply(map);
        });
  }

  private static ClusterMap.Builder changeBucket(
      ClusterMap.Builder map, String name, UnaryOperator<Bucket.Builder> change) {
    int index = getBucketIndex(map, name);
    return map.setBuckets(index, change.apply(map.getBuckets(index).toBuilder()));
  }

  private static int getBucketIndex(ClusterMap.Builder map, String name) {
    return MapEntries.getIndex(
        map.getBucketsList(), bucket -> bucket.getName().equals(name), "bucket=" + name);
  }
}

package io.homeward.operations;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMessages.BucketName;
import io.homeward.operations.api.UsageInfo;
import io.homeward.operations.api.UsageInfo.UsageList;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.BucketUsage;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.ShardUsage;
import io.homeward.protocol.index.UsageRequest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Sums the usage counters of the shards, each of which it reads linearizably. */
record UsageCollector(OperationsContext context) {
  /** Blocks, and fails if a shard does not answer. */
  UsageInfo getUsage(BucketName name) {
    return BucketQueries.runQuery(context, name.bucket(), this::getUsage);
  }

  private UsageInfo getUsage(ClusterSnapshot snapshot, Bucket bucket) {
    if (snapshot.getShards(bucket.getHomeRegion()).isEmpty()) {
      throw new AdminException(
          AdminException.NOT_FOUND,
          "bucket=%s was lost with its index in region=%s"
              .formatted(bucket.getName(), bucket.getHomeRegion()));
    }
    Query query =
        Query.newBuilder()
            .setBucketId(bucket.getId())
            .setMapVersion(snapshot.getVersion())
            .setUsage(UsageRequest.newBuilder().setBucketId(bucket.getId()))
            .build();
    return sumShards(bucket, queryShards(snapshot, bucket.getHomeRegion(), query).join());
  }

  /** Never fails: the figures of a home that does not answer are null. */
  CompletableFuture<UsageList> listUsages() {
    ClusterSnapshot snapshot = context.getSnapshot();
    Map<String, CompletableFuture<List<ShardUsage>>> answersByHome = new HashMap<>();
    return Futures.collectAll(
            snapshot.getBuckets().stream()
                .sorted(Comparator.comparing(Bucket::getName))
                .map(
                    bucket ->
                        answersByHome
                            .computeIfAbsent(
                                bucket.getHomeRegion(), home -> queryAllBuckets(snapshot, home))
                            .thenApply(shards -> sumShards(bucket, shards)))
                .toList())
        .thenApply(UsageList::new);
  }

  /** Returns an empty list unless every shard answers. */
  private CompletableFuture<List<ShardUsage>> queryAllBuckets(
      ClusterSnapshot snapshot, String homeRegion) {
    Query query = Query.newBuilder().setUsage(UsageRequest.getDefaultInstance()).build();
    return queryShards(snapshot, homeRegion, query).exceptionally(_ -> List.of());
  }

  private CompletableFuture<List<ShardUsage>> queryShards(
      ClusterSnapshot snapshot, String homeRegion, Query query) {
    return context.startCall(
        () ->
            Futures.collectAll(
                snapshot.getShards(homeRegion).stream()
                    .map(shard -> context.router().runQuery(shard.getId(), query.toBuilder()))
                    .map(result -> result.thenApply(QueryResult::getUsage))
                    .toList()));
  }

  static UsageInfo sumShards(Bucket bucket, List<ShardUsage> shards) {
    boolean isCounting = shards.stream().anyMatch(shard -> isCounting(shard, bucket.getId()));
    if (isCounting || shards.isEmpty()) {
      return UsageInfo.createUnknown(bucket.getName(), isCounting);
    }
    List<BucketUsage> usages =
        shards.stream()
            .map(
                shard ->
                    shard.getUsagesByBucketIdOrDefault(
                        bucket.getId(), BucketUsage.getDefaultInstance()))
            .toList();
    return new UsageInfo(
        bucket.getName(),
        sumCounter(usages, BucketUsage::getObjectCount),
        sumCounter(usages, BucketUsage::getVersionCount),
        sumCounter(usages, BucketUsage::getBytes),
        sumCounter(usages, BucketUsage::getDeleteMarkerCount),
        /* isCounting= */ false);
  }

  private static boolean isCounting(ShardUsage shard, long bucketId) {
    return shard.hasFirstUncountedBucketId()
        && Long.compareUnsigned(bucketId, shard.getFirstUncountedBucketId()) >= 0;
  }

  private static long sumCounter(List<BucketUsage> usages, ToLongFunction<BucketUsage> getCounter) {
    return usages.stream().mapToLong(getCounter).sum();
  }
}

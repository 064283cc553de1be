package io.homeward.shard.client.standby;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.StandbyQuery;
import io.homeward.protocol.index.VersionDigest;
import io.homeward.protocol.index.VersionDigests;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.KeyHash;
import io.homeward.shard.client.routing.IndexRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads the versions of a bucket or a standby. Call it on the router's scheduler. */
record VersionQueries(IndexRouter router, boolean describesVersions) {
  /** Returns the next versions of one shard from {@code cursor}, which is empty at the start. */
  CompletableFuture<VersionDigests> scanDigests(Bucket bucket, int shardId, ByteString cursor) {
    return runQuery(shardId, createQuery(bucket).setScanCursor(cursor));
  }

  /** Returns {@code versions}, in order, with the digests that they have in {@code bucket}. */
  CompletableFuture<List<VersionDigest>> findDigests(Bucket bucket, List<VersionDigest> versions) {
    List<VersionDigest> found = new ArrayList<>(versions);
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    groupByShard(
            router,
            bucket,
            IntStream.range(0, versions.size()).boxed().toList(),
            index -> versions.get(index).getKey())
        .forEach(
            (shardId, indexes) -> {
              StandbyQuery.Builder query = createQuery(bucket);
              indexes.forEach(
                  index ->
                      query
                          .getFindDigestsBuilder()
                          .addVersions(versions.get(index).toBuilder().clearDigest().clearInfo()));
              reads.add(
                  runQuery(shardId, query)
                      .thenAccept(
                          digests -> {
                            for (int i = 0; i < indexes.size(); i++) {
                              found.set(indexes.get(i), digests.getVersions(i));
                            }
                          }));
            });
    return Futures.collectAll(reads).thenApply(_ -> found);
  }

  /** Groups {@code items} by the shard that has their key in the home of {@code bucket}. */
  static <T> Map<Integer, List<T>> groupByShard(
      IndexRouter router, Bucket bucket, List<T> items, Function<T, String> getKey) {
    ClusterSnapshot snapshot = router.getClusterView().getSnapshot();
    var reference = new BucketRef(bucket.getId(), bucket.getHomeRegion(), snapshot.getVersion());
    return items.stream()
        .collect(
            Collectors.groupingBy(
                item -> KeyHash.getShardId(snapshot, reference, getKey.apply(item)),
                TreeMap::new,
                Collectors.toList()));
  }

  private StandbyQuery.Builder createQuery(Bucket bucket) {
    return StandbyQuery.newBuilder()
        .setBucketId(bucket.getId())
        .setDescribesVersions(describesVersions);
  }

  private CompletableFuture<VersionDigests> runQuery(int shardId, StandbyQuery.Builder query) {
    return router
        .runQuery(shardId, Query.newBuilder().setStandby(query))
        .thenApply(result -> result.getStandby().getDigests());
  }
}

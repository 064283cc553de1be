package io.homeward.shard.client.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ShardControl;
import io.homeward.cluster.view.StandbyDifferences;
import io.homeward.cluster.view.StandbyProgress;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.RecentRevocations;
import io.homeward.protocol.index.BucketAttempt;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.CopyState;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.SetBucketSettings;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.standby.ByteGapFinder;
import io.homeward.shard.client.standby.DanglingKeySearch;
import io.homeward.shard.client.standby.ObsoleteSources;
import io.homeward.shard.client.standby.StandbyComparison;
import io.homeward.shard.client.standby.StandbyInspector;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Sends the requests of the map's leader through a router. */
record RoutedShardControl(IndexRouter router) implements ShardControl {
  @Override
  public CompletableFuture<Boolean> isBucketEmpty(int shardId, long bucketId) {
    return Futures.startOn(
            router.getScheduler(),
            () -> router.runQuery(shardId, Query.newBuilder().setEmptyBucketId(bucketId)))
        .thenApply(QueryResult::getIsBucketEmpty);
  }

  @Override
  public CompletableFuture<Long> closeBucket(int shardId, long bucketId, long attempt) {
    Command.Builder command = Command.newBuilder().setCloseBucket(createAttempt(bucketId, attempt));
    return Futures.startOn(router.getScheduler(), () -> router.runCommand(shardId, command))
        .thenApply(CommandResult::getModifiedMillis);
  }

  @Override
  public CompletableFuture<Void> reopenBucket(int shardId, long bucketId, long attempt) {
    return submit(shardId, Command.newBuilder().setReopenBucket(createAttempt(bucketId, attempt)));
  }

  @Override
  public CompletableFuture<Void> raiseMinimumMapVersion(
      int shardId, long version, RecentRevocations recent) {
    Command.Builder command = Command.newBuilder().setMinimumMapVersion(version);
    return submit(
        shardId, recent.getEntriesCount() == 0 ? command : command.setRecentRevocations(recent));
  }

  @Override
  public CompletableFuture<Void> setBucketSettings(
      int shardId, long bucketId, BucketSettings settings) {
    return submit(
        shardId,
        Command.newBuilder()
            .setSetBucketSettings(
                SetBucketSettings.newBuilder().setBucketId(bucketId).setSettings(settings)));
  }

  @Override
  public CompletableFuture<StandbyProgress> inspectStandby(Bucket primary) {
    return Futures.startOn(
            router.getScheduler(), () -> new StandbyInspector(router).inspectStandby(primary))
        .thenApply(
            report -> report.summarize(primary.getSettings().getStandby().getFailoverAttempt()));
  }

  @Override
  public CompletableFuture<StandbyDifferences> compareStandby(Bucket primary) {
    return Futures.startOn(
            router.getScheduler(),
            () -> new StandbyComparison(router, primary, /* isFollowing= */ true).compareVersions())
        .thenApply(StandbyComparison.Result::differences);
  }

  @Override
  public CompletableFuture<CopyState> inspectCopy(int shardId, long bucketId) {
    return Futures.startOn(
        router.getScheduler(), () -> new StandbyInspector(router).inspectCopy(shardId, bucketId));
  }

  @Override
  public CompletableFuture<List<Long>> listIncompleteCopies(int shardId) {
    return Futures.startOn(
        router.getScheduler(), () -> new StandbyInspector(router).listIncompleteCopies(shardId));
  }

  @Override
  public CompletableFuture<Optional<String>> findByteGaps(Bucket copy, boolean mayHaveLostCommits) {
    return Futures.startOn(router.getScheduler(), () -> new ByteGapFinder(router).findGaps(copy))
        .thenCompose(
            gaps -> {
              if (!gaps.hasOnlyAwaited()) {
                return completedFuture(Optional.of(gaps.describe()));
              }
              return mayHaveLostCommits
                  ? Futures.startOn(
                      router.getScheduler(), new DanglingKeySearch(router, copy)::findGap)
                  : completedFuture(Optional.empty());
            });
  }

  @Override
  public CompletableFuture<Optional<String>> findObsoleteSource(Bucket primary) {
    var catalog = new ExtentCatalogClient(router, router.getClusterView(), new SplittableRandom());
    return Futures.startOn(
        router.getScheduler(), new ObsoleteSources(router, catalog, primary)::findGap);
  }

  private CompletableFuture<Void> submit(int shardId, Command.Builder command) {
    return Futures.startOn(router.getScheduler(), () -> router.submitCommand(shardId, command));
  }

  private static BucketAttempt createAttempt(long bucketId, long attempt) {
    return BucketAttempt.newBuilder().setBucketId(bucketId).setAttempt(attempt).build();
  }
}

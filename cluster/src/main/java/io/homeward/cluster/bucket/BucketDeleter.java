package io.homeward.cluster.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.access.AccessEnforcer;
import io.homeward.cluster.map.MapEntries;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.ShardControl;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketDeletion;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.DeletedBucket;
import io.homeward.protocol.cluster.Node;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Deletes buckets in durable, numbered attempts. An attempt goes from <i>closing</i> either to the
 * bucket's removal, or to <i>reopening</i> and then its own removal. Any request for the deletion
 * may advance it, even two at once, and the map's leader may abort it: the map records the decision
 * before any shard is reopened, so a bucket is removed only while it is closed and empty in every
 * shard.
 */
public final class BucketDeleter {
  private enum Outcome {
    DELETED,
    NOT_EMPTY,
    ABORTED
  }

  /** {@code latestDateMillis} is the latest Last-Modified that any shard has reported. */
  private record Proposal(Outcome outcome, long latestDateMillis) {
    static final Proposal ABORT = new Proposal(Outcome.ABORTED, 0);
  }

  private final ClusterView view;
  private final MapUpdater updater;
  private final ShardControl shardControl;
  private final AccessEnforcer enforcer;

  public BucketDeleter(
      ClusterView view, MapUpdater updater, ShardControl shardControl, AccessEnforcer enforcer) {
    this.enforcer = enforcer;
    this.view = view;
    this.updater = updater;
    this.shardControl = shardControl;
  }

  /** {@code callerUpdater} begins and decides the attempt. */
  CompletableFuture<Void> deleteBucket(String name, MapUpdater callerUpdater) {
    return view.refresh()
        .thenApply(
            snapshot ->
                snapshot
                    .findBucket(name)
                    .orElseThrow(
                        () ->
                            new ClusterException(
                                Reason.NOT_FOUND, "bucket=%s does not exist".formatted(name))))
        .thenCompose(bucket -> deleteIfEmpty(bucket, callerUpdater))
        .thenAccept(
            outcome -> {
              MapEntries.require(
                  outcome != Outcome.NOT_EMPTY,
                  Reason.BUCKET_NOT_EMPTY,
                  "bucket=%s is not empty".formatted(name));
              MapEntries.require(
                  outcome == Outcome.DELETED,
                  Reason.UNAVAILABLE,
                  "A shard did not answer during the deletion of bucket=" + name);
            });
  }

  /**
   * Reopens a bucket whose attempt has stalled. Its request may have been answered with an error
   * before the shards closed, so a removal could follow writes that began after that answer (I3).
   */
  public CompletableFuture<?> abortAttempt(Bucket bucket) {
    return bucket.getDeletion().getIsReopening()
        ? reopenBucket(bucket)
        : endAttempt(bucket, Proposal.ABORT, updater);
  }

  /** The first check keeps a bucket that is in use from ever being closed. */
  private CompletableFuture<Outcome> deleteIfEmpty(Bucket bucket, MapUpdater callerUpdater) {
    return checkEmptiness(bucket)
        .exceptionally(_ -> Outcome.ABORTED)
        .thenCompose(
            outcome ->
                outcome == Outcome.DELETED
                    ? callerUpdater
                        .updateMap(map -> beginAttempt(map, bucket))
                        .thenCompose(closing -> runAttempt(closing, callerUpdater))
                    : completedFuture(outcome));
  }

  /** Joins an attempt that is closing, and supersedes one that is reopening. */
  private static Bucket beginAttempt(ClusterMap.Builder map, Bucket bucket) {
    int index =
        MapEntries.getIndex(
            map.getBucketsList(),
            candidate -> candidate.getId() == bucket.getId(),
            "bucket=" + bucket.getName());
    Bucket current = map.getBuckets(index);
    // The standby may hold the only copy of a bucket whose home is lost.
    MapEntries.require(
        !Standbys.hasStandby(current),
        Reason.BUCKET_NOT_EMPTY,
        "bucket=%s has a standby; remove that first".formatted(bucket.getName()));
    if (!current.hasDeletion() || current.getDeletion().getIsReopening()) {
      map.setBuckets(
          index,
          current.toBuilder()
              .setDeletion(BucketDeletion.newBuilder().setAttempt(map.getVersion())));
    }
    return map.getBuckets(index);
  }

  private CompletableFuture<Outcome> runAttempt(Bucket bucket, MapUpdater callerUpdater) {
    long attempt = bucket.getDeletion().getAttempt();
    return awaitSavedAttempt(bucket)
        .thenCompose(
            _ ->
                callShards(
                    bucket, shardId -> shardControl.closeBucket(shardId, bucket.getId(), attempt)))
        .thenApply(dates -> dates.stream().reduce(0L, Math::max))
        .thenCompose(
            millis -> checkEmptiness(bucket).thenApply(outcome -> new Proposal(outcome, millis)))
        .exceptionally(_ -> Proposal.ABORT)
        // A reopening needs no caller, whose refusal therefore does not wait for it.
        .thenCompose(
            proposed ->
                endAttempt(
                    bucket,
                    proposed,
                    proposed.outcome() == Outcome.DELETED ? callerUpdater : updater));
  }

  /**
   * A home that loses the closing, and resumes without the map's leader, repeats it from its own
   * map.
   */
  private CompletableFuture<Void> awaitSavedAttempt(Bucket bucket) {
    ClusterSnapshot snapshot = view.getSnapshot();
    if (snapshot.getHomeRegionNames().size() == 1) {
      return completedFuture(null);
    }
    List<Node> indexNodes =
        snapshot.getIndexNodes().stream()
            .filter(node -> node.getRegion().equals(bucket.getHomeRegion()))
            .toList();
    return enforcer
        .confirmSavedByMajority(indexNodes, bucket.getDeletion().getAttempt())
        .thenAccept(
            laggingNodes ->
                MapEntries.require(
                    laggingNodes.isEmpty(),
                    Reason.UNAVAILABLE,
                    "Most index nodes of region=%s have not saved the deletion"
                        .formatted(bucket.getHomeRegion())));
  }

  /** A failed precondition of {@code callerUpdater} leaves the attempt to {@link #abortAttempt}. */
  private CompletableFuture<Outcome> endAttempt(
      Bucket bucket, Proposal proposed, MapUpdater callerUpdater) {
    return callerUpdater
        .updateMap(map -> decideAttempt(map, bucket, proposed))
        .thenCompose(
            outcome ->
                outcome == Outcome.DELETED
                    ? completedFuture(outcome)
                    : reopenBucket(bucket).handle((_, _) -> outcome));
  }

  private static Outcome decideAttempt(ClusterMap.Builder map, Bucket bucket, Proposal proposal) {
    Outcome proposed = proposal.outcome();
    int index = findIndex(map, bucket);
    if (index < 0) {
      return Outcome.DELETED;
    }
    Bucket current = map.getBuckets(index);
    if (!current.getDeletion().equals(bucket.getDeletion())) {
      // Another node has aborted this attempt, so shards may have reopened since the check.
      return proposed == Outcome.DELETED ? Outcome.ABORTED : proposed;
    }
    if (proposed == Outcome.DELETED) {
      map.removeBuckets(index);
      recordDeletion(map, current, proposal.latestDateMillis());
    } else {
      map.setBuckets(
          index,
          current.toBuilder().setDeletion(current.getDeletion().toBuilder().setIsReopening(true)));
    }
    return proposed;
  }

  private static void recordDeletion(ClusterMap.Builder map, Bucket bucket, long latestDateMillis) {
    DeletionRecords.addRecord(
        map,
        DeletedBucket.newBuilder()
            .setId(bucket.getId())
            .setNameHash(bucket.getName().hashCode())
            .setLatestDateMillis(Math.max(latestDateMillis, bucket.getMinimumDateMillis()))
            .setHomeRegion(bucket.getHomeRegion())
            .setAttempt(bucket.getDeletion().getAttempt())
            .build());
  }

  private CompletableFuture<?> reopenBucket(Bucket bucket) {
    long attempt = bucket.getDeletion().getAttempt();
    return callShards(
            bucket, shardId -> shardControl.reopenBucket(shardId, bucket.getId(), attempt))
        .thenCompose(
            _ ->
                updater.updateMap(
                    map -> {
                      int index = findIndex(map, bucket);
                      if (index >= 0
                          && map.getBuckets(index).getDeletion().getAttempt() == attempt) {
                        map.setBuckets(index, map.getBuckets(index).toBuilder().clearDeletion());
                      }
                      return map;
                    }));
  }

  /** Returns the outcome that the bucket's content allows. */
  private CompletableFuture<Outcome> checkEmptiness(Bucket bucket) {
    return callShards(bucket, shardId -> shardControl.isBucketEmpty(shardId, bucket.getId()))
        .thenApply(answers -> answers.contains(false) ? Outcome.NOT_EMPTY : Outcome.DELETED);
  }

  private <T> CompletableFuture<List<T>> callShards(
      Bucket bucket, IntFunction<CompletableFuture<T>> call) {
    return Futures.collectAll(
        view.getSnapshot().getShards(bucket.getHomeRegion()).stream()
            .map(shard -> call.apply(shard.getId()))
            .toList());
  }

  private static int findIndex(ClusterMap.Builder map, Bucket bucket) {
    return map.getBucketsList().stream().map(Bucket::getId).toList().indexOf(bucket.getId());
  }
}

package io.homeward.shard.leader.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.Terms;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.DeletedBucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.BucketAttempt;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.shard.client.standby.StandbyInspector;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.state.ShardQueries;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Repeats the steps of bucket deletions that a resume has lost, from the cluster map. A map that
 * merely lacks a bucket proves nothing, because it may be stale or restored.
 */
final class BucketRecovery {
  private static final int PAGE_SIZE = 1000;
  private static final Duration PROOF_RETRY_DELAY = Duration.ofSeconds(3);

  private final String homeRegion;
  private final ClusterView view;
  private final Scheduler scheduler;
  private final StandbyInspector inspector;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final Function<Command.Builder, CompletableFuture<CommandResult>> propose;
  private final Set<DeletedBucket> purgedBuckets = new HashSet<>();
  private final Map<Long, Long> retryNanosByBucketId = new HashMap<>();

  BucketRecovery(
      Shard shard,
      ShardLoop loop,
      ReplicatedGroup<Command, CommandResult> group,
      Function<Command.Builder, CompletableFuture<CommandResult>> propose) {
    homeRegion = shard.getHomeRegion();
    view = loop.router().getClusterView();
    scheduler = loop.router().getScheduler();
    inspector = new StandbyInspector(loop.router());
    this.group = group;
    this.propose = propose;
  }

  /**
   * Closes and reopens buckets as the map's leader has them, and returns its map. This node's copy
   * would not do: an attempt that died with the map's region would close a live bucket for good.
   */
  CompletableFuture<ClusterSnapshot> repeatAttempts() {
    return reopenBuckets().thenCompose(newest -> closeBuckets(newest).thenApply(_ -> newest));
  }

  /**
   * A standby is removed with its objects, which are then purged like those that a resume brings
   * back.
   */
  boolean hasRemovedStandby() {
    return listDeletedBuckets(view.getSnapshot()).stream().anyMatch(DeletedBucket::getWasStandby);
  }

  /**
   * Closes to writes the buckets that this node's copy shows as closing or deleted, and returns
   * that copy. A deletion proceeds only once most nodes of this home have saved its attempt.
   */
  CompletableFuture<ClusterSnapshot> closeUnconfirmedBuckets() {
    return closeUnconfirmedBuckets(ShardQueries.listClosingAttempts(group.getLocalState()));
  }

  private CompletableFuture<ClusterSnapshot> closeUnconfirmedBuckets(
      List<BucketAttempt> loggedAttempts) {
    ClusterSnapshot snapshot = view.getSnapshot();
    if (snapshot.featureVersion() < FeatureVersion.V5
        || ShardQueries.readHeader(group.getLocalState()).getResumeNumber() == 0) {
      return completedFuture(snapshot);
    }
    Set<BucketAttempt> logged = Set.copyOf(loggedAttempts);
    return Futures.collectAll(
            Stream.concat(
                    streamClosingAttempts(snapshot),
                    listDeletedBuckets(snapshot).stream()
                        .filter(bucket -> !bucket.getWasStandby())
                        .map(bucket -> createAttempt(bucket.getId(), bucket.getAttempt())))
                .filter(attempt -> !logged.contains(attempt))
                .map(attempt -> closeBucket(attempt.toBuilder().setAllowsReads(true).build()))
                .toList())
        .thenApply(_ -> snapshot);
  }

  /** Closes the buckets whose deletion may have found them closed and empty before the resume. */
  private CompletableFuture<?> closeBuckets(ClusterSnapshot snapshot) {
    return Futures.collectAll(streamClosingAttempts(snapshot).map(this::closeBucket).toList());
  }

  private Stream<BucketAttempt> streamClosingAttempts(ClusterSnapshot snapshot) {
    return snapshot.getBuckets().stream()
        .filter(bucket -> bucket.getHomeRegion().equals(homeRegion))
        .filter(bucket -> bucket.hasDeletion() && !bucket.getDeletion().getIsReopening())
        .map(bucket -> createAttempt(bucket.getId(), bucket.getDeletion().getAttempt()));
  }

  /**
   * Reopens the buckets whose deletion has failed, and returns the newest map. It reads the
   * attempts first, so that the map is not older than any of them.
   */
  private CompletableFuture<ClusterSnapshot> reopenBuckets() {
    List<BucketAttempt> attempts = ShardQueries.listClosingAttempts(group.getLocalState());
    return refreshMap()
        .thenCompose(
            newest ->
                Futures.collectAll(
                        attempts.stream()
                            .filter(attempt -> hasFailed(attempt, newest))
                            .map(
                                attempt ->
                                    propose.apply(Command.newBuilder().setReopenBucket(attempt)))
                            .toList())
                    .thenApply(_ -> newest));
  }

  /**
   * Does part of the remaining work, or returns true if this node's map shows none. Only then does
   * it succeed without the map's leader.
   */
  CompletableFuture<Boolean> runStep() {
    return group
        .readInBackground(ReadSize.MANY_ROWS, ShardQueries::listClosingAttempts)
        .thenCompose(attempts -> closeUnconfirmedBuckets(attempts).thenApply(_ -> attempts))
        .thenCompose(
            attempts ->
                attempts.stream().anyMatch(attempt -> hasFailed(attempt, view.getSnapshot()))
                    ? reopenBuckets().thenApply(_ -> false)
                    : purgeNextBucket());
  }

  private CompletableFuture<Boolean> purgeNextBucket() {
    List<DeletedBucket> deleted = listDeletedBuckets(view.getSnapshot());
    purgedBuckets.retainAll(Set.copyOf(deleted));
    List<DeletedBucket> unchecked =
        deleted.stream().filter(bucket -> !purgedBuckets.contains(bucket)).toList();
    if (unchecked.isEmpty()) {
      return completedFuture(true);
    }
    return group
        .readInBackground(
            ReadSize.MANY_ROWS,
            store ->
                unchecked.stream()
                    .filter(bucket -> ShardQueries.isClosedAndEmpty(store, bucket.getId()))
                    .toList())
        .thenCompose(
            purged -> {
              purgedBuckets.addAll(purged);
              long nowNanos = scheduler.getNanoTime();
              retryNanosByBucketId.values().removeIf(retryNanos -> nowNanos - retryNanos >= 0);
              return unchecked.reversed().stream()
                  .filter(bucket -> !purgedBuckets.contains(bucket))
                  .filter(bucket -> !retryNanosByBucketId.containsKey(bucket.getId()))
                  .findFirst()
                  .map(this::purgePageIfDispensable)
                  .orElseGet(() -> completedFuture(null));
            })
        .thenApply(_ -> false);
  }

  /** A copy that must be kept delays no other. */
  private CompletableFuture<Void> purgePageIfDispensable(DeletedBucket bucket) {
    return isDispensable(bucket)
        .thenCompose(
            isDispensable -> {
              if (isDispensable) {
                return purgePage(bucket);
              }
              retryNanosByBucketId.put(
                  bucket.getId(), scheduler.getNanoTime() + PROOF_RETRY_DELAY.toNanos());
              return completedFuture(null);
            });
  }

  /**
   * After a restore, a removed standby may be the only complete copy of a live bucket. So its purge
   * begins only with a proof that the primary has its rows and bytes.
   */
  private CompletableFuture<Boolean> isDispensable(DeletedBucket removed) {
    ClusterSnapshot snapshot = view.getSnapshot();
    Bucket primary =
        snapshot.getBuckets().stream()
            .filter(bucket -> Standbys.isFormerCopy(removed, bucket))
            .findAny()
            .orElse(null);
    if (primary == null || ShardQueries.isClosed(group.getLocalState(), removed.getId())) {
      return completedFuture(true);
    }
    // Only the rise of the feature version can tell whether the primary was restored too.
    if (Standbys.hasUnrecordedFailover(primary)
        && !snapshot.isRegionLost(primary.getHomeRegion())
        && Terms.getForcedResumeCount(group.getLeadership().term()) > 0) {
      return completedFuture(false);
    }
    if (snapshot.featureVersion() < FeatureVersion.V5) {
      return completedFuture(true);
    }
    if (snapshot.isRegionLost(primary.getHomeRegion())) {
      return completedFuture(removed.getIsLossAccepted());
    }
    return Futures.collectAll(
            snapshot.getShards(primary.getHomeRegion()).stream()
                .map(shard -> inspector.inspectCopy(shard.getId(), primary.getId()))
                .toList())
        .thenApply(
            states ->
                states.stream()
                    .allMatch(
                        state ->
                            Standbys.isConfirmed(state.getRole(), primary)
                                && (!Standbys.awaitsBytesAfterRollback(state)
                                    || removed.getIsLossAccepted())))
        .exceptionally(_ -> false);
  }

  private CompletableFuture<ClusterSnapshot> refreshMap() {
    return Futures.completeOn(scheduler, view.refresh());
  }

  /**
   * The map's leader confirms the deletion before each page, because a resume of the map may have
   * abandoned this node's copy and brought the bucket back.
   */
  private CompletableFuture<Void> purgePage(DeletedBucket bucket) {
    return group
        .readInBackground(
            ReadSize.MANY_ROWS, store -> ShardQueries.createPurge(store, bucket.getId(), PAGE_SIZE))
        .thenCompose(
            purge ->
                refreshMap()
                    .thenCompose(
                        newest -> {
                          if (!listDeletedBuckets(newest).contains(bucket)) {
                            return completedFuture(null);
                          }
                          return CompletableFuture.allOf(
                              closeBucket(createAttempt(bucket.getId(), bucket.getAttempt())),
                              propose.apply(Command.newBuilder().setPurgeObjects(purge)));
                        }));
  }

  private CompletableFuture<CommandResult> closeBucket(BucketAttempt attempt) {
    return propose.apply(Command.newBuilder().setCloseBucket(attempt));
  }

  private static BucketAttempt createAttempt(long bucketId, long attempt) {
    return BucketAttempt.newBuilder().setBucketId(bucketId).setAttempt(attempt).build();
  }

  private List<DeletedBucket> listDeletedBuckets(ClusterSnapshot snapshot) {
    return snapshot.getMap().getDeletedBucketsList().stream()
        .filter(bucket -> bucket.getHomeRegion().equals(homeRegion))
        .filter(
            bucket ->
                snapshot.findBucket(bucket.getId()).isEmpty()
                    && Standbys.findPrimary(snapshot, bucket.getId()).isEmpty())
        .toList();
  }

  private static boolean hasFailed(BucketAttempt attempt, ClusterSnapshot snapshot) {
    return snapshot
        .findBucket(attempt.getBucketId())
        .filter(
            bucket ->
                bucket.getDeletion().getIsReopening()
                    || bucket.getDeletion().getAttempt() != attempt.getAttempt())
        .isPresent();
  }
}

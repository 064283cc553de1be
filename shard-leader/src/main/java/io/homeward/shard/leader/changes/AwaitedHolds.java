package io.homeward.shard.leader.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.Terms;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.Subscription;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.client.standby.StandbyInspector;
import io.homeward.shard.state.ShardQueries;
import java.util.concurrent.CompletableFuture;

/**
 * A former primary's queue holds the bytes of replaced versions that its successor may await. A
 * resync removes that queue once they have arrived, but a restore of both homes undoes the arrival.
 */
record AwaitedHolds(IndexRouter router, ReplicatedGroup<?, ?> group) {
  /** Returns whether a trim of {@code subscription} may release bytes that a primary awaits. */
  CompletableFuture<Boolean> mayBeAwaited(Subscription subscription) {
    long bucketId = subscription.getBucketId();
    if (!subscription.getIsRemoved()
        || !subscription.getSubscriber().hasStandbyBucketId()
        || Terms.getForcedResumeCount(group.getLeadership().term()) == 0
        || !ShardQueries.readBucketSettings(group.getLocalState(), bucketId).getIsStandby()) {
      return completedFuture(false);
    }
    CompletableFuture<Boolean> isAwaited =
        Futures.completeOn(router.getScheduler(), router.getClusterView().refresh())
            .thenCompose(
                snapshot ->
                    Standbys.findPrimary(snapshot, bucketId)
                        .map(primary -> awaitsBytesAfterRollback(snapshot, primary))
                        .orElseGet(() -> completedFuture(false)));
    return isAwaited.exceptionally(_ -> true);
  }

  private CompletableFuture<Boolean> awaitsBytesAfterRollback(
      ClusterSnapshot snapshot, Bucket primary) {
    if (snapshot.featureVersion() < FeatureVersion.V5) {
      // Only that version has the query.
      return completedFuture(true);
    }
    var inspector = new StandbyInspector(router);
    return Futures.collectAll(
            snapshot.getShards(primary.getHomeRegion()).stream()
                .map(shard -> inspector.inspectCopy(shard.getId(), primary.getId()))
                .toList())
        .thenApply(states -> states.stream().anyMatch(Standbys::awaitsBytesAfterRollback));
  }
}

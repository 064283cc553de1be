package io.homeward.shard.leader.bucket;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.SetBucketSettings;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.state.ShardQueries;
import io.homeward.shard.state.Suspensions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the bucket settings of the cluster map that a shard lacks. So a change reaches every shard
 * even if its coordinator fails, and returns to a shard that has lost it in a resume.
 */
public final class SettingsFollower {
  private static final Logger LOG = LoggerFactory.getLogger(SettingsFollower.class);

  private SettingsFollower() {}

  public static Cancellable start(
      String homeRegion, IndexRouter router, ReplicatedGroup<Command, CommandResult> group) {
    return new MapDrivenTask(
        router,
        Duration.ZERO,
        snapshot -> logMissingSettings(homeRegion, group, snapshot).thenApply(_ -> false));
  }

  /** Returns {@code snapshot} once the shard has its settings, or later ones. */
  public static CompletableFuture<ClusterSnapshot> logMissingSettings(
      String homeRegion, ReplicatedGroup<Command, CommandResult> group, ClusterSnapshot snapshot) {
    return Futures.collectAll(
            Standbys.streamAllCopies(snapshot)
                .filter(bucket -> bucket.hasSettings() && bucket.getHomeRegion().equals(homeRegion))
                .filter(bucket -> lacksSettings(group.getLocalState(), bucket))
                .map(bucket -> logSettings(group, bucket.getId(), bucket.getSettings()))
                .toList())
        .thenApply(_ -> snapshot);
  }

  private static boolean lacksSettings(KeyValueReader store, Bucket bucket) {
    return ShardQueries.readBucketSettings(store, bucket.getId()).getGeneration()
        < bucket.getSettings().getGeneration();
  }

  /** Logs {@code settings}, unless they would conceal a missed failover. */
  public static CompletableFuture<CommandResult> logSettings(
      ReplicatedGroup<Command, CommandResult> group, long bucketId, BucketSettings settings) {
    KeyValueReader store = group.getLocalState();
    if (!Suspensions.withholdsSettings(store, group.getLeadership().term(), bucketId, settings)) {
      return group.propose(createCommand(bucketId, settings));
    }
    // A suspended copy serves nobody, so the caller may take the settings for enforced.
    return Suspensions.createSettings(store, bucketId)
        .map(
            suspended -> {
              LOG.warn(
                  "bucketId={} has missed a failover, and is unavailable until the map's leader has compared its copies, which needs feature version 5",
                  bucketId);
              return group.propose(createCommand(bucketId, suspended));
            })
        .orElseGet(() -> CompletableFuture.completedFuture(CommandResult.getDefaultInstance()));
  }

  private static Command createCommand(long bucketId, BucketSettings settings) {
    return Command.newBuilder()
        .setSetBucketSettings(
            SetBucketSettings.newBuilder().setBucketId(bucketId).setSettings(settings))
        .build();
  }
}

package io.homeward.shard.leader.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Cancellable;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.state.UsageCounters;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Has a shard count its objects from before feature version 4, a page per command. The position is
 * in the shard's rows, so the next leader continues from it.
 */
public final class UsageBackfill {
  /** Every replica reads a page on the thread that applies writes, so a page is small. */
  private static final int PAGE_ROW_COUNT = 500;

  private static final Duration PAGE_INTERVAL = Duration.ofMillis(20);

  private final ReplicatedGroup<Command, CommandResult> group;

  private UsageBackfill(ReplicatedGroup<Command, CommandResult> group) {
    this.group = group;
  }

  public static Cancellable start(
      IndexRouter router, ReplicatedGroup<Command, CommandResult> group) {
    return new MapDrivenTask(router, PAGE_INTERVAL, new UsageBackfill(group)::countPage);
  }

  /** Returns whether rows may remain. */
  private CompletableFuture<Boolean> countPage(ClusterSnapshot snapshot) {
    if (snapshot.featureVersion() < FeatureVersion.V4
        || UsageCounters.isComplete(group.getLocalState())) {
      return completedFuture(false);
    }
    return group
        .readInBackground(
            ReadSize.MANY_ROWS, store -> UsageCounters.prefetchUncountedRows(store, PAGE_ROW_COUNT))
        .thenCompose(
            _ -> group.propose(Command.newBuilder().setCountUsageRows(PAGE_ROW_COUNT).build()))
        .thenApply(_ -> true);
  }
}
